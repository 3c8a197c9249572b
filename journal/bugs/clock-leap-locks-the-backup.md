# A date that was briefly wrong locked a backup for a year

## How it showed
An independent test of backups. A lone node's date was a year ahead for 3 s. After the next backup no position restored, not even one that had before.

## Cause
A restore kept times in order by waiting until the new cluster's clocks had passed the backup's end, whichever position was asked for.

## Fix
A restore goes by the time of the position that it restores. If that is ahead, it has the merger's leader move the empty log's time up to it, and warns. No record changes, since a fold's time is already the greatest so far.

The same order moves the log's timeline past the restore's position. Otherwise no new leader would leap for a year, and a position that was lost meanwhile would be used again. And where the date does not say how far the old log has gone, the restore's own entry now leaps by an hour's positions, and not by one.

`--at-time` is refused where the next entry's time is in the future. That alone missed a leap that the clocks had since passed, so a backup now [keeps the spans that are in doubt](time-stands-still.md#in-backups-and-restored-clusters).

## Test
`test_a_history_that_is_ahead_of_the_clocks_restores_and_its_times_never_fall`, in `testing/interop/test_restore.py`.

## Cost
The new cluster's times stand still until its clocks pass the history's end, as the old one's did.
