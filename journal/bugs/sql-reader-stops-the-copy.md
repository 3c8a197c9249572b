# A SQL role with only `SELECT` could stop the copy

An independent test of PostgreSQL and S3 found it.

**How it showed.** A reader attached `revoke_leases()` to a temporary table, fired it, and kept its transaction open. No shard went on.

**Cause.** The function runs as its owner, anybody may execute it, and it did not ask which table had fired it. The same kind of mistake was in the opening of a shard,
which waited for an advisory lock that any role can take.

**Fix.** The function acts only for the two tables in its own schema. Revoking the right to execute it would not have survived `pg_restore --no-acl`.
Shards now take turns by a lock on `shards`, which needs the right to write. The advisory lock is used only while that table does not exist, so any login can still put off a schema's creation.

**Test.** `a_reader_cannot_act_as_the_owner` and `a_readers_advisory_lock_keeps_no_copy_from_opening`, in `crates/stores/tests/postgres/readers.rs`.

**Cost.** An opening may wait for a vacuum of `shards`.
