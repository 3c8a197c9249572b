# A backup that 0.2.0 made of two branches passes `--check`

## How it showed
An independent test of the fixes to backups. Release 0.2.0 extended a backup [after its cluster had been put back](backup-misses-a-rollback.md). This build checked it, and restored a state that never was.

## Cause
Only a later `backup` finds the join, by asking the cluster.

## Why the backup alone cannot show it
Take a mixed backup: writes A, then the lost writes B, then the new branch's writes C. Now take a cluster that was never put back. It commits A and B, is down until the moment at which the first came back, and is then sent C as blind writes. Its backup is sound, and the two agree in all that a check can work out.

| in the backup | why it is no sign |
|---|---|
| rows | They have a position, a time, an origin, an id and the changes. None has what its transaction read, or the version that it replaced. |
| positions and times | A new timeline's floor comes from the date, in both. |
| folds' numbers | Release 0.2.0 took none that went back. |
| log time | It stands still while the log is down, so it rises by any amount. It also falls in a sound backup, if the cluster was put back and lost only empty folds. |
| the log's hash | It is over folds' stored bytes, which no backup has. |
| the checksums of writes | Each object's is right. The donor's was missing, and a recipient never stores that. |

So a check that refused every mixed backup would refuse sound ones that span a restart. Only the cluster's log can tell, and `backup` asks it.

## Test
`a_check_finds_that_a_shard_with_no_checksum_was_extended_from_another_branch`, in `crates/stores/src/archive/backup/tests.rs`, joins two branches as 0.2.0 did. It is expected to fail.

## A second reading
The argument rules out only an exact check. 0.2.0 does store `is_uncounted` in a backup that began after the reshard. And `--check` and `restore` could call a backup of 0.2.0 that spans timelines unverified, until a cluster confirms it. Neither has been tried.
