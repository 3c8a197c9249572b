# A node that was rolled back kept purged values, and nothing could tell

## How it showed
An independent test of the admitted faults put one node of three back to its disk from before a purge, and restarted it twice. A log file still had the value a minute later, while `verify` and `erasure status` exited with 0.

## Cause
Only the configuration said how far the cluster was purged. The old log's dead files were recycled, which keeps their bytes.

## Fix
[Each copy says how far it is clean](../clean-copies.md). A log that is short of the last purge cleans itself, and the commands go by the least clean copy.

## Test
[`test_purged_copies.py`](../../testing/interop/test_purged_copies.py): `test_a_node_that_is_rolled_back_cleans_itself_and_is_overdue_until_then`. [`purges.rs`](../../crates/storage/src/log/tests/purges.rs) checks the mark.

## Cost
A new log counts as unclean for its first minute or so, and a silent node for as long as it is silent. `verify` waits for the first.
