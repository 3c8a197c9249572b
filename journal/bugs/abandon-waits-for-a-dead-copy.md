# Abandoned shards stay while a serving copy is dead

## How it showed
An independent test of suspected faults ran `reshard --abandon` beside two dead nodes. The others kept the new shards' folders.

## Cause
An abandoned set was deleted by the rule for a retired one: only once every serving copy was refilled.

## Fix
A set that never served is deleted at once. An archive is the exception: it stays while some serving shard has no sound copy in the region, since it may then be all that is left.

## Test
`abandoned_shards_are_deleted_though_a_serving_copy_is_silent_or_out_of_room` and `an_abandoned_archive_is_kept_while_it_may_be_all_that_is_left`, in `crates/steward/src/tests/waits.rs`.

## Cost
None.
