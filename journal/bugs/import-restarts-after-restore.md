# An import began again after a restore

## How it showed
An independent test of the clients and connectors found it. An import was killed, and its cluster backed up and restored. The same command then wrote every row again, with no note, and undid a later write.

## Cause
Progress from another log was dropped, as if the cluster were empty. A restore starts a new log that has the rows.

## Fix
The command stops, and names `--restart`. It cannot go on: the backup may lack rows that were acked, and the ids in flight cannot be settled in the new log.
[So it does in a cluster with another id](import-restarts-after-usual-restore.md).

## Test
`testing/interop/test_transfer.py`, `test_an_import_does_not_begin_again_by_itself_after_a_restore`.

## Cost
An unfinished import also needs `--restart` after its cluster was emptied and founded again.
