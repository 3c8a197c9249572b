# A first backup that was resumed after a reshard lacked half its entities

## How it showed
An independent test of backups. Backup, check, restore and `verify` all passed, with 532 of 1,000 entities.

## Cause
The count of shards was only in `backup.json`, which an interrupted first run has not written. The checksum that would have noticed does not exist in a shard that was built from trimmed ones.

## Fix
`source.json` names the cluster, the log and the count, and is written before any shard. An unfinished folder without it is refused. So is a finished one that has a shard behind its summary, which used to be copied afresh, from a later start.

A backup that was spoiled earlier is known by the first row group of each shard. After a split, that has another shard's entities. After a merge, the first shard has only its lower buckets. That alone could be a user's choice of keys, so it also takes a left-over shard. One case escapes: a merge into three shards or more, after a run that had not come to any higher shard. [A guess at that](mirror-of-a-share-has-no-backup.md) refused sound backups.

## Test
`test_an_unfinished_backup_is_not_finished_with_other_shards` and `test_a_backup_that_has_lost_a_shard_is_not_extended`, in `testing/interop/test_backup_faults.py`; `a_backup_that_was_finished_with_other_shards_is_refused`, in `crates/stores/src/archive/backup/tests.rs`.

## Cost
Opening a backup reads one row group of each shard. A first backup that 0.2.0 left unfinished must start over.
