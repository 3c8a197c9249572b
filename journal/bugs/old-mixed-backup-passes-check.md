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

## Fix
So a backup that may be mixed is called *unverified* ([`unverified.rs`](../../crates/stores/src/archive/backup/unverified.rs)), and `--check` and `restore` refuse it. That is one whose last run was 0.2.0's, and some shard of which was saved on two timelines.
A run of this build verifies it if every donor's checksum covers what it had. That is noted in `backup.json`, and 0.2.0 drops the note if it runs again. If the cluster is gone, `restore --vouch` takes the operator's word.

| option | why not |
|---|---|
| Refuse only if the backup says `is_uncounted`. | One that began before the reshard does not. |
| Allow positions on the first timeline. | An interrupted run may have given only some shards the lost writes. |
| Let the log's points verify it. | They miss a write that was saved only after a later election, and say nothing of [lost shards](resumed-backup-drops-a-shard.md). |

## Test
`a_check_finds_that_a_shard_with_no_checksum_was_extended_from_another_branch`, in `crates/stores/src/archive/backup/tests.rs`, joins two branches as 0.2.0 did. `testing/interop/test_old_backups.py` has the commands.

## Cost
Most sound backups of 0.2.0 span an election, and so need one more run, or `--vouch`. If the archive has no checksum, the folder is never verified, and a new one is needed.
