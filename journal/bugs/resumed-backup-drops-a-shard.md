# A first backup that was resumed after a reshard lacked half its entities

## How it showed
An independent test of backups. Backup, check, restore and `verify` all passed, with 532 of 1,000 entities.

## Cause
The count of shards was only in `backup.json`, which an interrupted first run has not written. The checksum that would have noticed does not exist in a shard that was built from trimmed ones.

## Fix
`source.json` names the cluster, the log and the count, and is written before any shard. An unfinished folder without it is refused. So is a finished one that has a shard behind its summary, which used to be copied afresh, from a later start.

A backup that was spoiled earlier is known by the first row group of each shard. After a split, that has another shard's entities. After a merge, the first shard has only its lower buckets. That alone could be a user's choice of keys, so it also takes a left-over shard. A merge into three shards or more may leave none over.
It is then refused if the narrow buckets are too many for chance (one in a million), the history is trimmed, every other shard has writes as old, and there is no `source.json`. [An earlier guess](mirror-of-a-share-has-no-backup.md) lacked the last three, and refused sound backups.

## Test
`test_an_unfinished_backup_is_not_finished_with_other_shards` and `test_a_backup_that_has_lost_a_shard_is_not_extended`, in `testing/interop/test_backup_faults.py`; `a_backup_that_was_finished_with_other_shards_is_refused` and `a_merge_that_left_no_shard_over_is_found_unless_this_build_began_the_backup`, in `crates/stores/src/archive/backup/tests.rs`.

## Cost
Opening a backup reads one row group of each shard. A first backup that 0.2.0 left unfinished must start over.
A sound, trimmed backup that 0.2.0 began is refused if its oldest keys were picked to fill every shard but the top of the first.

## What no sample finds
One whose first row group has under about 50 entities shows nothing, or more with more shards; nor does one in which no shard shows a trim, or some shard has no write as old.

No check of the bytes can be exact. Let four shards become three, and the first run stop at P. The backup lacks the writes through P to the buckets between a quarter and a third. A cluster of three shards in which the transactions at those positions were rejected has a sound backup with the same rows and marks.
A manifest does not name its buckets, and its checksum covers only its own writes.

So a backup of 0.2.0 is [unverified](old-mixed-backup-passes-check.md#the-first-fix), and is refused, if some shard has no checksum and it has several shards or one left over. Any shard that was first copied after the reshard has none.
`so_is_one_of_a_few_entities` shows it, and so does `test_an_archive_with_no_checksum_verifies_no_old_backup`, in `testing/interop/test_old_backups.py`.

Sampling more is still a guess. Comparing the state with the live archive's proves nothing of the positions that the cluster has since trimmed.

## What that left
If the first run had copied something to every shard that remains, each keeps its checksum, and the backup can have a sound one's bytes.

So the sampling is deleted, and [every folder that 0.2.0 has written to](old-mixed-backup-passes-check.md#the-fix) needs `--vouch`. The test is `an_old_backup_that_was_finished_after_a_merge_of_shards_is_refused`.
