# An entity of one attribute was too large at an old position

## How it showed

An entity had gained and lost 160,000 attributes. The key-value store read it whole, and the archive answered
`TooLarge`.

## Cause

The archive replays an entity backwards, so it must remember every removed name, and it counted those against the
answer.

## Fix

When that passes the limit, the archive replays the entity forwards instead, and keeps only what is present. If the
entity was once larger than an answer, it takes one range of names at a time, so memory stays bounded. The answer says
that removals were forgotten, as the key-value store's does.

## Test

`crates/stores/src/archive/tests.rs`:
`an_entity_that_has_shed_many_attributes_is_read_whole_whenever_it_is_small_enough`.

## Cost

Such a read goes through the entity's whole history, once for each 16 MiB that it had at its largest. So does a read
that really is too large, before it is refused.
