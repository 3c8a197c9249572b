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

## Not fixed yet
The one position just before a restore's entry is still answered in later generations.
