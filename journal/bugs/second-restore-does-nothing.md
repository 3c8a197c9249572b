# A second restore said that it had restored, and undid nothing

## How it showed
An independent test of backups. A restored cluster took bad writes, and the same `restore` exited with 0.

## Cause
Any cluster whose log began with that history was taken for one whose restore had been interrupted.

## Fix
Such a run still finishes building. It then reads the latest position, and fails unless that is the restore's own entry.

The backup of an empty cluster had the opposite fault: it passed `--check`, and `restore` refused it. It now restores, to an empty cluster.

## Test
`test_a_restore_is_not_repeated_over_later_writes` and `test_the_backup_of_an_empty_cluster_restores`, in `testing/interop/test_restore.py`.

## Cost
One read.
