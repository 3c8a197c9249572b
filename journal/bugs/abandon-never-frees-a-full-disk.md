# `reshard --abandon` frees nothing on a full disk

## How it showed
An independent test of suspected faults filled a disk during a reshard. The command exited with 0, and the new shards' folders stayed.

## Cause
The steward ordered no deletion until the serving copies were refilled, which one on a full disk is not. And a node with no room to save the new configuration waited for room, and heard no order.

## Fix
The steward [no longer waits](abandon-waits-for-a-dead-copy.md). A node that has no room to save a configuration deletes the shards that it shows as abandoned, by itself.

## Test
`abandoned_shards_are_deleted_though_a_serving_copy_is_silent_or_out_of_room`, in `crates/steward/src/tests/waits.rs`, and `a_node_with_no_room_to_save_the_configuration_deletes_abandoned_shards`, in `crates/cli/tests/processes/resharding.rs`.

## Cost
None.

## A node that waits to save an earlier change
It never heard of the abandonment, since its agent stood still until the save was done. The agent now goes on hearing configurations and orders, and the node tries to save five times a second.
It still gives no report, since that promises a saved version. Reporting both versions was rejected: every rule of a move would have had to choose between them.
`a_node_with_no_room_to_save_an_earlier_change_deletes_abandoned_shards` shows it.
