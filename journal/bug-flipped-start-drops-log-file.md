# One flipped bit dropped a whole log file in silence

## How it showed
With a bit flipped in the first item of the newest log file, a single node lost 50 acked commits, said nothing, and used their positions again.

## Cause
That item holds the salt of the file's checksums. Without it, a file full of synced writes looked like a new one whose first write had been torn.

## Fix
A file has [two start items](bug-torn-last-block.md), and either will do. It gets its name only once its first write has been synced, so a named file with no valid start is damaged,
even if it is empty. Each start item also says how much had been synced, so a truncated file is damaged too.

The last write is no exception. Its last block is repaired from its start item; and if it is longer, a log that falls idle notes that it was synced.
Only if a crash loses that note as well can damage there not be told from a tear. The write is then dropped with a warning.

## Test
[`log/tests/mod.rs`](../crates/storage/src/log/tests/mod.rs): `a_flipped_bit_in_a_start_item_loses_nothing`, `a_newest_file_that_has_lost_its_start_is_not_taken_for_an_unused_one`,
`a_torn_tail_loses_at_most_the_last_write` and `a_flipped_bit_in_the_last_write_of_an_idle_log_is_not_taken_for_a_tear`.

## Cost
The `log` format is now version 5. A file's first write waits for a rename and one more sync of the folder. The note is one unsynced write of 4 KiB.
