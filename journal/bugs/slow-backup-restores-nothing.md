# A slow first backup restored no position

## How it showed
An independent test of backups. A first backup of four shards outlasted the retention, exited with 0 and passed `--check`.

## Cause
Shards are copied three at a time. The last had been trimmed past the end of the first, so no position was in all of them. Only `restore` compared the two.

## Fix
A run extends the early shards to the latest start. If their donors have forgotten that stretch too, it fails. `Backup::open` makes the comparison, so `--check` finds backups that were spoiled earlier. A run opens its shards in the same way before it writes `backup.json`.

## Test
`test_a_first_backup_that_outlasts_the_retention_restores`, in `testing/interop/test_backup_faults.py`.

## Cost
Each run lists its shards' files once more.
