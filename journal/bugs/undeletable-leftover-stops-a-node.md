# A folder that cannot be emptied stops its node

## How it showed
An independent test of suspected faults put a read-only subfolder in a shard, and resharded. The node exited, and so did each later start.

## Cause
Errors in deleting a discarded folder were fatal, at a start too.

## Fix
They are logged with the path, and the folder is tried again at the next start. The same role's next folder is renamed to another name, which takes no new folder on a full disk.

## Test
`what_cannot_be_deleted_stops_no_start_and_no_later_deletion`, in `crates/server/src/folder/discarding.rs`.

## Cost
What is left takes space until an operator deletes it.
