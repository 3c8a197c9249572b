# A spooled feed could have a sound shard in PostgreSQL marked as disputed

## How it showed
A lead from reading the fix of [seeded-sql-shows-lost-writes](seeded-sql-shows-lost-writes.md). It was shown on the store alone.

## Cause
A shard disputes any other whose position lies inside a fold that it applies. But the log may have lost the folds in its spool. The mark closed SQL until the other's node restarted.

## Fix
A shard that is itself disputed, as it is while it applies its spool, judges no other. It has then not looked among those folds, so it offers SQL none of their positions, as after [a seeding](sql-mixes-two-branches.md).

## Test
`a_shard_that_applies_folds_while_it_is_disputed_judges_no_other_by_them`, in `crates/stores/tests/postgres/meddling.rs`.

## Cost
After a seeding, SQL opens once the other shards have reached the end of its spool, and not only its checkpoint.
