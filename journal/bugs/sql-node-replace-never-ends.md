# A copy in PostgreSQL cannot move to another node

## How it showed
An independent test of PostgreSQL and S3 ran `node replace` on a SQL node, which never ended. Nor did a repair that moved a shard between two nodes that divide one copy.

## Cause
A shard's row names its node, and `take_over` refuses any other, since two nodes would count as two safe copies and be one. The heir gets the same URL, and nothing hands the row over.

## Fix
No move begins between two nodes with the same URL. `node replace` is refused and changes nothing, and a repair waits for the node and says so. Two URLs that spell one schema differently are not seen through.

## Not fixed yet
Such a node still cannot be replaced. A move runs both copies until the new one has caught up. Here the old one must stop first, and the row pass to the node that the configuration names.

## Test
Expected to fail: `test_a_node_that_keeps_a_copy_is_replaced`, in `testing/interop/test_postgres_upkeep.py`. `test_a_repair_leaves_a_divided_copy_healthy` passes.
