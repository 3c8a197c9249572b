# recheck-gives-up

## How it showed
A transaction had read over 16 MiB, or an entity with over 1 MiB of old tombstones, and nobody had written any of it since. After 2 s it got a false `invalid`, and after 10 s `expired`, however often it was tried.
Old reads with over 4 MiB of conflicts expired too, where they should have been rejected.

## Cause
The gateway re-checked old reads by fetching their values, in the same get as the inputs of the conditions. When that get was too large it dropped both, and the certifier took the missing inputs for oversized ones.

## Fix
A query of its own, `Query::Conflicts`, has the store list what has overtaken the reads. It keeps nothing of what is unchanged, and only as much of the rest as a rejection names, so no entity is too large.
The gateway asks once for what was read many times.

- A list that the re-check cut short stays `truncated`, even if later writes have made it small.
- Inputs that truly are too large are `invalid` whatever the age of the reads. With old reads they used to be `expired`.

## Test
`crates/server/tests/old_reads.rs`. `crates/stores/tests/kv.rs`, `a_recheck_passes_over_any_number_of_removals_from_before_its_read`. The stores' contract suite compares the query with its model.
`crates/certifier/tests/stories.rs`, `a_recheck_that_was_cut_short_gives_a_truncated_list_even_if_its_values_have_shrunk` and `inputs_that_were_too_large_to_attach_are_not_taken_for_an_expiry`.

## Cost
A transaction with both inputs and old reads sends a shard two queries, not one. The store still walks all that was read. `peer` has a new version.
