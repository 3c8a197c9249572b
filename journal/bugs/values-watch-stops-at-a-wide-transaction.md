# A watch with values cannot pass a wide transaction

## How it showed
An independent test of verdicts set one attribute in 1,000 entities of 17 kB. Every watch with `values` ended with `invalid` at that entry, though the documented limit was for one entity.

## Cause
One get read all the entities of an entry, and a get may find 16 MiB.

## Fix
An entry's entities are read in as many gets as they need, and each part is charged for.

**A limit remains, of 64 MiB for one entry,** and the guide now states it. A watch resumes by position, so no page can have a part of an entry, and a transaction can name 16 GB of entities.
To send such an entry without its values would make today's subscribers take its entities for empty. A narrower filter or `marks` passes it.

## Test
`an_entry_has_its_values_though_they_are_more_than_one_read_may_find` and `an_entity_or_an_entry_that_is_past_its_limit_ends_the_watch`, in `crates/roles/tests/gateway/values.rs`.

## Cost
A subscriber may be sent an event of 64 MiB, where the largest was 16.
