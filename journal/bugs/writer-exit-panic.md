# After a disk error, the log blamed a panic

## How it showed
After a failed write to a log, the node's last line was sometimes `the writer outlives its disk`, and not the disk's error.

## Cause
The writer's thread dropped its queue just before it stopped the process, and the role took a closed queue for a broken invariant.

## Fix
A role whose writer has gone waits for the process to stop.

## Test
[`log/tests/mod.rs`](../../crates/storage/src/log/tests/mod.rs): `a_write_after_the_writer_has_failed_does_not_panic`.

## Cost
None.
