# A copy in PostgreSQL cannot move to another node

## How it showed
An independent test of PostgreSQL and S3 ran `node replace` on a SQL node, which never ended. Nor did a repair that moved a shard between two nodes that divide one copy.

## Cause
A shard's row names its node, and `take_over` refuses any other, since two nodes would count as two safe copies and be one. The heir gets the same URL, and nothing hands the row over.

## Fix
A move between two nodes with the same URL has one step, in which the copy keeps its name and changes its host. So it never counts twice, and nothing is copied.
A node takes a row over from one that, by its configuration, has a database and no longer runs that shard. The fencing token shuts the old node out.
Refusing such moves came first. It ended the hang, but left the node irreplaceable.

## Test
`test_a_node_that_keeps_a_copy_is_replaced`, alive and dead, and `test_a_repair_leaves_a_divided_copy_healthy`, in `testing/interop/test_postgres_upkeep.py`.

## Cost
It is refused until edition 2 is written, since a leader of 0.2.0 would run both copies. SQL stands still while the heir checks the rows. [Two spellings of one schema](other-spelling-stops-sql.md) were a later bug.
