# A logical subscriber showed new positions with old rows

## How it showed
An independent test of PostgreSQL dropped `versions` on the primary. The node made it again, outside a publication that named both tables.

## Cause
The subscriber is told nothing of a dropped table, and went on receiving `shards`.

## Fix
A node that makes `versions` beside an existing `shards` truncates it, for subscribers that get every table. It takes `shards` out of the publications that name it, [since adding `versions` was unsafe](republish-drops-a-row-filter.md).

## Test
`testing/interop/test_postgres_subscribers.py`. The node no longer unpublishes anything: [the subscriber checks its own rows](../postgres-subscribers.md).

## Cost
If the node's role does not own such a publication, the copy does not open until `shards` is taken out of it. A publication that leaves out truncations, or a `versions` that somebody else makes again, is not covered.
