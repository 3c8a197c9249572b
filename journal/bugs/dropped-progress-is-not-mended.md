# A dropped view stayed missing

## How it showed
An independent test of the clients and connectors found it. After `DROP VIEW progress`, `entities` failed while `status` was healthy.

## Cause
The schema is mended when a shard opens, and nothing that a shard runs used the views.

## Fix
The fencing token is null while a view is missing. The shard then opens again, as after any other damage.

## Test
`testing/interop/test_postgres_views.py`, `test_a_view_that_is_dropped_comes_back`.

## Cost
Dropping a view makes every shard check its rows. A node whose role cannot create it stops at once, and not at its next start.
