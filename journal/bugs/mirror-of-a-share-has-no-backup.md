# A sound backup was taken for one that was finished after a reshard

## How it showed
An independent test of the fixes to backups. A cluster whose first writes were one share of another's stream could not be backed up at all.

## Cause
The search for [spoiled backups](resumed-backup-drops-a-shard.md) took narrow buckets in the first shard, beside any write to another, as too unlikely to be chance. A share is picked by bucket.

## Fix
That guess is gone. Narrow buckets count only beside a left-over shard.

## Test
`a_backup_whose_keys_were_picked_for_their_buckets_is_sound`, in `crates/stores/src/archive/backup/tests.rs`.

## Cost
A spoiled backup with no left-over shard was not found, until [a narrower rule](resumed-backup-drops-a-shard.md) took this one's place.
