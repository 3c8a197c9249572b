# Times fell after a restore, and that cluster's backup did not restore

## How it showed
An independent test of backups. A backup with no time was restored into a cluster whose clock was ten minutes slow.

## Cause
The restore compared the clocks with the summary's time, and passed if there was none. The date index was then out of order, which a recipient of a checkpoint refused.

## Fix
The time comes from the date index, and [the new log starts from it](clock-leap-locks-the-backup.md). For histories that have fallen already, a recipient checks only that positions rise, and a restore raises each mark to the greatest before it. Their writes keep the times that they had.

## Test
`a_history_whose_times_fall_is_copied_and_restored`, in `crates/stores/src/archive/backup/tests.rs`; `test_a_history_that_is_ahead_of_the_clocks_restores_and_its_times_never_fall`, in `testing/interop/test_restore.py`.

## Cost
Nothing.
