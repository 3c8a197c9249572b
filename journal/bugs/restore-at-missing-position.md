# A restore took a position that its log did not have

## How it showed
An independent test that followed public reports of other databases. `restore --at` a position that an earlier restore had lost succeeded, without that write. `--at 5` restored an empty database.

## Cause
Only the backup's start and end were checked. Nothing in a backup lists the log's gaps.

## Fix
The gaps are worked out from the date index and the writes, so old backups have them too. A position in one is refused, with its nearest neighbours. The position just before an entry is taken, as it is by a read, unless nothing precedes it.

A gap of under 32,768 positions is not found. That takes a leader that lasted under 8 ms.

## Test
`test_a_position_that_the_log_skipped_or_lost_is_not_restored`, in `testing/interop/test_restore.py`.

## Cost
A restore or a check reads the date index once more, and each object that spans a change of leader.
