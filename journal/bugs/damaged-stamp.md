# A damaged `node.stamp` erased a single node

## How it showed
One flipped bit in `node.stamp` made a bare `meridian start` delete five of its six intact role folders, found a new log under the old id, and say that it was ready.

## Cause
A node that could not tell whose folder it had set every role aside, without asking whether anybody could refill it. Each folder that was set aside deleted the one before.
A bare `start` then saw no history, and founded a cluster.

## Fix
Only roles that have peers start empty, and what they set aside [is kept](last-copy-is-deleted.md). A role with no peers keeps its folder, which now
[says whose it is](swapped-shard-folders.md), and the node's stamp is written again. If that role's stamp is damaged too, or a log's folder is missing, the node refuses to start, and changes nothing.
A stamp that the disk cannot read counts as damaged. A bare `start` founds only a new folder.

## Test
[`last_copies.rs`](../../crates/cli/tests/processes/last_copies.rs): `a_single_node_keeps_its_data_when_its_owner_file_is_damaged` and `a_folder_with_a_damaged_owner_file_and_no_data_is_not_founded_again`.

## Cost
None.
