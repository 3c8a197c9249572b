# Recovery believed a write whose sync had failed

## How it showed
On a file system without `O_DIRECT`, one `fdatasync` failed, and the node stopped and was restarted. After the next power cut its whole log was set aside as truncated.

## Cause
Linux keeps pages that it failed to write, and marks them clean. Recovery read the write from them, and its own sync wrote nothing. The next file then began after a hole.

## Fix
Recovery syncs the newest file, evicts it from the cache, reads it, and replaces it by a synced copy. Writing it again in place could [tear](torn-last-block.md) a write that had been acked.
If the disk is too full for the copy, and nothing needed repair, it relies on the eviction alone, since a log must open to be trimmed.

## Test
[`log/tests/crashes.rs`](../../crates/storage/src/log/tests/crashes.rs): `any_step_may_fail`, now that the simulated disk drops the pages of a failed sync as Linux does.

## Cost
Each start writes up to one file, about 20 MB, for each log.
