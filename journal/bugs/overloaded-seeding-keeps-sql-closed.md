# A copy in PostgreSQL that is seeded under too much load keeps SQL closed

## How it showed
A lead from reading the fix of [seeded-sql-shows-lost-writes](seeded-sql-shows-lost-writes.md). It was shown on the replica alone, which applied half of what was written.

## Cause
The feed goes through the spool until the store has caught up, and SQL is closed until then, since the log may have lost what was spooled. A copy that was not seeded would only lag.

## Not fixed yet
No fix has been built. The stripe cannot vouch for the copy's own position, since the log is not kept for a spool. It could vouch for the spool's last record, but a spool may hold the folds of two branches,
so every record's hash would have to be checked against its parent first, and again after each restart.

## Test
Expected to fail: `sql_is_shown_a_seeded_copy_that_cannot_keep_up`, in `crates/stores/tests/replica/seeding.rs`.
