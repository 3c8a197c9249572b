# A replica's folder was deleted, though the log had lost what it held

## How it showed
An independent test of the operator's tools suspected it, having seen [the same of stores](put-back-deletes-a-moved-store.md). The first test below showed it: the cluster is put back to before a stripe replica moved, and the new node deletes the only copy of an acked write.

## Cause
The log's configuration does not give that node the role, so the folder is a leftover. Only a store's is compared with the log.

## Fix
A configuration that outranks a node's own, but has no higher number, is of another branch. A node that loses a replica to one renames its folder to `NAME.lost`, before it saves that configuration. It leaves one that a move could still give back.

## Test
`a_replica_that_only_a_lost_change_moved_is_set_aside`, in `crates/cli/tests/processes/configuration.rs`.

## Cost
The folder takes room until the operator deletes it. Only the node's log names it.

## What is left
A version does not say what it descends from. If the log has reached a higher number before the node returns, the node looks like one that was dead and has been repaired, and its folder goes.
Keeping every such folder would fill the disk of each node that returns after a repair. A whole fix reads the last point of the global log from the replica's own log, and reports it as a store's is; and it must also compare the unmerged end of a regional log, which has no such point.

`so_is_one_whose_node_was_down_while_the_log_made_more_changes`, in the same file, is expected to fail.
