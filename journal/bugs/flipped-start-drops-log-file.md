# One flipped bit dropped a whole log file in silence

## How it showed
With a bit flipped in the first item of the newest log file, a single node lost 50 acked commits, said nothing, and used their positions again.

## Cause
That item holds the salt of the file's checksums. Without it, a file full of synced writes looked like a new one whose first write had been torn.

## Fix
A file has [two start items](torn-last-block.md), and either will do. It gets its name only once its first write has been synced, so a named file with no valid start is damaged,
even if it is empty. Each start item also says how much had been synced, so a truncated file is damaged too.

The last write is no exception. Its last block is repaired from its start item; and if it is longer, a log that falls idle notes that it was synced.
Only if a crash loses that note as well can damage there not be told from a tear. The write is then dropped with a warning, and the replica is an old disk, which its group allows for.
A log with no other replica cannot allow for one, so it syncs the note before it reports the write.

An independent review then deleted a single node's newest log files, as a repair of its file system might. It said that it was ready, without 20 acked writes, and used their positions again.
An empty file is now named after the newest, so that its loss is damage too.

## Test
[`log/tests/mod.rs`](../../crates/storage/src/log/tests/mod.rs): `a_flipped_bit_in_a_start_item_loses_nothing`, `a_newest_file_that_has_lost_its_start_is_not_taken_for_an_unused_one`,
`a_torn_tail_loses_at_most_the_last_write`, `a_flipped_bit_in_the_last_write_of_an_idle_log_is_not_taken_for_a_tear` and `a_missing_newest_file_is_damage`.
[`log/tests/crashes.rs`](../../crates/storage/src/log/tests/crashes.rs): `an_only_copy_never_takes_damage_to_a_reported_write_for_a_tear`.

## Cost
The `log` format is now version 5. A file's first write waits for two renames and one more sync of the folder. The note is one unsynced write of 4 KiB.
With no other replica, a write that crosses from one 4 KiB block to the next takes two syncs.
