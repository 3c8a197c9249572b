# Every erasure looks overdue just after a purge

An independent test of purges and reshards found it.

## How it showed
For about a second after `purge` had exited with 0, `erasure status --within` exited with 1 and gave a `purged_through` of 0. The cluster had a node with only stores.

## Cause
Such a node hears of the purge's end about a second late. Until then it would not look at its copies, and said that it was clean through nothing.

## Fix
A node looks as soon as its sets are purged that far, as it does for the purge itself. The look never used the record of the end. That costs nothing.
Having `purge` wait for every node would have left the same second open to a monitor.

## Test
[`test_a_node_with_only_stores_is_clean_at_once_and_verify_waits_once_it_is_removed`](../../testing/interop/test_purged_copies.py). Without the fix, it fails only if it meets that second.
