# A logical subscriber showed new positions with old rows

## How it showed
An independent test of PostgreSQL dropped `versions` on the primary. The node made it again, outside a publication that named both tables.

## Cause
The subscriber is told nothing of a dropped table, and went on receiving `shards`.

## Fix
A node that makes `versions` beside an existing `shards` adds it to the publications that name that, and truncates it, in one transaction.

## Test
`testing/interop/test_postgres_views.py`, `test_a_logical_subscriber_follows_a_table_that_is_made_again`.

## Cost
If the node's role does not own such a publication, the copy does not open until `shards` is taken out of it. A publication that leaves out truncations, or a `versions` that somebody else makes again, is not covered.
