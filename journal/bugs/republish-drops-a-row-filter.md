# A table that was made again was published without its row filter

## How it showed
An independent attempt to break the fixes dropped `versions` under a publication of only `public/` keys. The subscriber then got every entity. It was never released.

## Cause
[The first fix](subscriber-keeps-rows-of-a-dropped-table.md) added the new table to the publication, and the filter had gone with the old one.

## Fix
The node publishes nothing. It takes `shards` out instead, so the subscriber gets no later position.

## Test
`testing/interop/test_postgres_subscribers.py`. The node no longer unpublishes anything: [the subscriber checks its own rows](../postgres-subscribers.md).

## Cost
Such a subscriber must be set up anew.
