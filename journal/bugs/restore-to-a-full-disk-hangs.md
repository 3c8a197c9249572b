# A restore said nothing when its disk filled

## How it showed
An independent test of the operator's tools. The disk filled during `restore --dir`, which neither ended nor said why.

## Cause
That of [restore-waits-for-ever](restore-waits-for-ever.md).

## Fix
The same. Here no shard has another copy, so the command goes on waiting for room, and says so.

## Test
`test_a_cluster_is_founded_and_restored_while_its_database_is_down`, in `testing/interop/test_postgres.py`, covers the naming of copies. No test fills a disk during a restore.

## Cost
Nothing.
