# A removed node took its heir's copy in PostgreSQL

## How it showed
A lead from an independent test of PostgreSQL. Started again with no peer in reach, the removed node took the row for good.

## Cause
By its old configuration, the heir is a node that may have handed the copy over. Only a second opening waited to hear from the region.

## Fix
The first opening waits too. Nobody addresses a node that has been removed or replaced.

## Test
`testing/interop/test_postgres_upkeep.py`, `test_a_removed_node_that_hears_nobody_leaves_its_heirs_row_alone`.

## Cost
A node mends its schema, or reports a fault of its database, only once its region knows it and runs.
