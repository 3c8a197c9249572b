# Nodes exit when an old folder has been deleted by hand

## How it showed
An independent test of suspected faults deleted abandoned shards' folders. Two of three nodes exited when the steward ordered the same.

## Cause
Any error in renaming a leftover folder reached the agent's loop, and ended the node.

## Fix
A folder that is gone counts as deleted. One that cannot be renamed is logged once, stays a leftover, and is tried again at each order. Only a replica that would start on another lane's folder still stops its node.

## Test
`a_folder_that_somebody_has_deleted_counts_as_discarded`, in `crates/server/src/folder/discarding.rs`.

## Cost
A removal waits for a folder that cannot be renamed, and only the node's log says why.
