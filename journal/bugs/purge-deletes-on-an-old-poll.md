# A node deleted damaged copies on the word of an earlier poll

## How it showed
A review of the design found it by reading.

## Cause
The command polled the nodes, found every role refilled, and then told them to delete. A sound copy could be lost in between, and the command could be paused there for any time.

## Fix
The purge's endpoint deletes no copy. A node reports a damaged copy that may hold purged values as a leftover, and the steward's one rule for old folders orders it away, on reports that are at most 3 s old.

## Test
[`test_purged_copies.py`](../../testing/interop/test_purged_copies.py): `test_a_node_that_is_rolled_back_cleans_itself_and_is_overdue_until_then` sees such a folder go with no command running. The rule has the steward's tests, and runs in the simulator. No test loses a copy in the old window.

## Cost
A damaged copy goes a second or two later than it did.
