# A renamed schema showed half of a transaction

An independent test of the clients and connectors found it.

**How it showed.** A schema was set aside by renaming it, while one shard was behind. Its `entities` then had 9 of a transaction's 20 writes.

**Cause.** Its functions found `progress` and `shards` by the schema's first name. So its rows were cut at its successor's position, and a write to them stopped the successor.

**Fix.** `whole_position()` is bound to its view when it is created, and `revoke_leases()` goes by the schema of the table that fired it. A schema that was renamed before
the upgrade is opened by no node, and keeps its old functions.

**Test.** `a_schema_that_is_renamed_has_nothing_to_do_with_its_successor`, in `crates/stores/tests/postgres/readers.rs`.

**Cost.** The binding [kept older dumps from restoring](old-dump-does-not-restore.md), and is now to `versions`.
