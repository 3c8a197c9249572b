# An abandoned archive kept a disk full

## How it showed
An independent test of the operator's tools filled a disk during `reshard --archive`, and ran `reshard --abandon`. The new shards stayed, if that node also had an archive that serves.

## Cause
An abandoned archive may be the last copy, so [a full node](abandon-never-frees-a-full-disk.md) waits for its steward's order. The steward gives that once every serving shard is reported whole, and a node that cannot save its configuration gives no report.
With every disk full there is no steward either.

## Fix
Such a node [asks the serving archives' nodes itself](../../crates/steward/src/abandoned.rs), and they answer whether or not they have room. A copy is whole if it is refilled, or if the log has vouched for it, and offers the rest.

## Test
`a_node_with_no_room_deletes_an_abandoned_archive_beside_the_one_that_it_serves`, in `crates/cli/tests/processes/resharding.rs`, and `a_full_node_keeps_an_abandoned_archive_unless_the_serving_one_was_whole_just_now`, in `crates/steward/src/abandoned.rs`.

## Cost
Two new messages between nodes. Release 0.2.0 would close the connection on them, so they need edition 2. Before that, only the steward gives the order.

If the disk filled before a new shard was stamped, its folder stays. It holds no data, and without a stamp it may be an operator's own.
