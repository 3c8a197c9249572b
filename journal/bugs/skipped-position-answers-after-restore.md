# A restore through a floor shortened its gap in the next generation

## How it showed
An independent test of the fixes to backups. A backup was restored to just before a timeline's first write. After another backup and restore, the 4,096 skipped positions below that were answered.

## Cause
That history's last mark is a floor, and was taken for the last entry of the tick below it.

## Fix
A mark on a floor says nothing of the tick below.

## Test
`a_history_that_was_restored_through_a_floor_keeps_the_whole_gap_below_it`, in `crates/stores/src/archive/backup/tests.rs`.

## Cost
Nothing.

## The position before a restore's entry
That one was still answered in later generations. It is a floor, and in the date index a restore's entry looks like a timeline whose first transaction was rejected.
So a backup now [lists the restores](time-stands-still.md#in-backups-and-restored-clusters) in its history, and their gaps take in the floor. One that 0.2.0 wrote gets the list at this build's first run.
The test is `test_the_position_before_a_restores_entry_stays_skipped`, in `testing/interop/test_restore.py`.
