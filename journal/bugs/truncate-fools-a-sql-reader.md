# After a truncation, an open SQL snapshot had no entities and no error

An independent test of PostgreSQL and S3 found it.

**How it showed.** A `REPEATABLE READ` transaction read `progress`, somebody truncated `versions`, and `entities` was then empty at a position that had some.

**Cause.** PostgreSQL's `TRUNCATE` empties a table for earlier snapshots too, while they still see the old `shards`.

**Fix.** `whole_position()` compares the table's file in the snapshot's `pg_class` with its present one, and raises a serialization failure if they differ.
Refusing `TRUNCATE` would have broken restores of the database. Existing schemas get the new function when a shard opens them. No row or column changed, and 0.2.0
works with either function, so the format keeps its version, though its golden file has a new hash of `tables.sql`.

**Test.** `a_snapshot_from_before_a_truncation_is_refused`, in `crates/stores/tests/postgres/readers.rs`.

**Cost.** A snapshot from before a `VACUUM FULL` or a `CLUSTER` is refused too, though it would have been right.
