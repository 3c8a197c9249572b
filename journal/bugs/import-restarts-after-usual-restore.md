# An import began again in a restored cluster with another id

## How it showed
An independent test of import and the clients restored into a cluster that `init` had made. The unfinished import wrote every row again, with no note, and undid a later write.

## Cause
[The earlier fix](import-restarts-after-restore.md) saw only progress under the cluster's own id.

## Fix
Progress is named for the work and then the cluster. An import does not begin while the same work is unfinished, and not running, in any other cluster.

## Test
`testing/interop/test_transfer.py`, `test_an_import_does_not_begin_again_by_itself_after_a_restore`.

## Cost
An import that was abandoned in one cluster needs `--restart` in an unrelated one.
It does so [until one has finished there](finished-restart-still-blocks.md).
