# A node whose logs waited for room ran on after its removal

## How it showed
An independent test of the operator's tools filled a disk under a load of writes, and replaced its node. The command ended, but the old node ran on, and heard of no later change.

## Cause
A node waited for each role that it had lost to close, before it heard anything more. A log cannot close while its last write waits for room.

## Fix
It waits for a second, and then goes on [as a node that cannot save its configuration does](abandon-never-frees-a-full-disk.md): it gives no report and starts no role, but hears of changes, and deletes abandoned shards.
The folder of a role that is closing is no leftover. Cutting the log's write short was rejected: it would have covered only that one way for a role to be slow.

## Test
`a_node_whose_logs_wait_for_room_stops_once_it_is_replaced`, in `crates/cli/tests/processes/full_disks.rs`.

## Cost
None.
