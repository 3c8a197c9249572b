# A node that was replaced on a full disk ran on

## How it showed
An independent test of the operator's tools replaced a node whose disk was full to the last byte. It never stopped, and passed `/servingz`.

## Cause
It was waiting to save an earlier change, and so never heard of its removal.

## Fix
It [goes on hearing changes](abandon-never-frees-a-full-disk.md#a-node-that-waits-to-save-an-earlier-change), and stops at its removal without saving that.

## Test
`a_node_with_no_room_to_save_the_configuration_stops_once_it_is_replaced`, in `crates/cli/tests/processes/nodes.rs`.

## Cost
If it is started again, it runs until another node tells it once more.
