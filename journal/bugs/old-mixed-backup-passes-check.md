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

## The first fix
A backup that shows that it may be mixed is called *unverified*, and `--check` and `restore` refuse it. Its last run was 0.2.0's, some shard has no checksum, and some shard was saved on two timelines.
This build notes in `backup.json` that a backup is not such a one, and 0.2.0 drops the note if it runs again. If the cluster is gone, `restore --vouch` takes the operator's word.

| option | why not |
|---|---|
| Refuse every backup of 0.2.0 that spans timelines, until a cluster's checksums confirm it. | It was built, and taken back. It refused most sound backups, the recorded one too, just when their cluster was gone. A flag that everybody must pass protects nobody. |
| Allow positions on the first timeline. | An interrupted run may have given only some shards the lost writes. |
| Let the log's points verify it. | They say nothing of [lost shards](resumed-backup-drops-a-shard.md). |

## Test
`a_check_finds_that_a_shard_with_no_checksum_was_extended_from_another_branch`, in `crates/stores/src/archive/backup/tests.rs`, joins two branches as 0.2.0 did. `testing/interop/test_old_backups.py` has the commands, and a sound backup that needs no word.

## Cost
A sound backup that 0.2.0 began after a trim and a reshard mostly needs a new folder, or `--vouch`.

## What that left
A backup that began before the reshard keeps its own checksum, since a donor sends its lack of one only with a base. That takes a reshard back to the same count. By [the argument above](#why-the-backup-alone-cannot-show-it), it has the bytes of a sound backup that spans a restart.

## The fix
The guesses are deleted. A folder that 0.2.0 has written to is never extended, and is restored only with `--vouch`. That is the first option above, which was taken back while 0.2.0 was the last release. Now each cluster has had a release in which to make a new backup, and a guess that passes a spoiled one costs more than a flag.

| the folder | how it is known |
|---|---|
| 0.2.0 began it | It has no `source.json`. Release 0.3.0 adds none to a finished backup, though it does set `is_verified` there. |
| 0.2.0 made the last run | Its summary lacks `is_verified`. |
| 0.2.0 finished it with other shards | `source.json` has another count than the summary. |

One folder shows nothing: 0.3.0 began it, 0.2.0 extended it after a return to that release, and 0.3.0 then began another run. If that run finished, it had asked the log, and found any join. If it was interrupted, the next run does so. The changelog says to give up any folder that 0.2.0 wrote to.

The tests are `an_old_backup_that_was_extended_from_another_branch_is_refused`, in `crates/stores/src/archive/backup/tests.rs`, and those of `testing/interop/test_old_backups.py`. They replace those named above.

## The last folder
That folder is now refused too. Release 0.3.0 wrote summaries of version 7, and marked one as verified before its run had asked the log. So a summary of that version needs `--vouch`, unless it has `is_settled`, which only a finished run of this build writes. Such a run may extend the folder, since it finds any join.

**Cost.** Every sound backup of 0.3.0, and of 0.4.0 under edition 2, needs one more run or `--vouch`.

**Tests.** `test_a_backup_of_release_0_3_0_needs_one_more_run_or_a_vouch`, in `testing/interop/test_old_backups.py`; and `test_a_backup_restores_with_its_histories`, in `testing/interop/test_old_changes.py`, on a backup that 0.3.0 made.
