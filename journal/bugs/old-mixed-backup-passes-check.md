# A backup that 0.2.0 made of two branches passes `--check`

## How it showed
An independent test of the fixes to backups. Release 0.2.0 extended a backup [after its cluster had been put back](backup-misses-a-rollback.md). This build checked it, and restored a state that never was.

## Cause
Only a later `backup` finds the join, by asking the cluster.

## Not fixed yet
A search of the backup alone was weighed. Its objects name their timelines and folds, but 0.2.0 took no fold that went back, and the log's hash cannot be worked out again from writes. So a join looks like any change of leader.
A missing checksum is no sign either: it may have been only the donor's.

## Test
None, since only 0.2.0 can make such a backup.
