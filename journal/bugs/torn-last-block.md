# A torn sector lost records that had been acked

## How it showed
When a power cut turned one 4 KiB block of the write in progress into noise, synced records were dropped as a torn tail, on all three replicas of a group at once.

## Cause
Writes are packed, and direct, so each one rewrites the block that holds the end of the ones before.

## Fix
Each write also saves its partial last block in one of two slots at the head of the file, in turn, under the same sync. Whichever block a cut ruins, one copy of every
synced byte is outside the write. Recovery puts the slots' blocks back before it reads. A block that the drive refuses to read is treated as noise.

Beginning each write at a new block would be simpler. But a write of 100 bytes would then take 4 KiB, which the logs' budgets do not count, and a cut-off region's disks would fill many times sooner.

## Test
[`log/tests/crashes.rs`](../../crates/storage/src/log/tests/crashes.rs): `a_power_cut_may_ruin_any_block_that_is_being_written`, which ruins blocks at every step, in recovery too.

## Cost
One more direct write, nearly always of 4 KiB, before each sync; we did not time it. 16 KiB in each file. The `log` format is now version 5.
