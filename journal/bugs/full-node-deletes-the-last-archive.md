# A full node deleted an abandoned archive that might be the last copy

## How it showed
An independent review of the code found it.

## Cause
A steward keeps an abandoned archive until each serving shard has a whole copy. A node with no room to save its configuration deleted every abandoned shard by itself, with no such check.

## Fix
It leaves archives alone. The steward now also sends its orders to a node that has stopped reporting, and [that node hears them](abandon-never-frees-a-full-disk.md).

## Test
`a_full_node_deletes_no_abandoned_archive_by_itself`, in `crates/server/src/folder/discarding.rs`, and `a_node_that_cannot_report_is_told_to_delete_an_abandoned_archive_only_beside_a_whole_one`, in `crates/steward/src/tests/waits.rs`.

## Cost
The archive stays until some space is freed if the steward has never had a report from that node, or if the node has restarted on its full disk and is not yet confirmed.
