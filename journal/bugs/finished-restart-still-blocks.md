# An import was refused as unfinished, though `--restart` had finished it

## How it showed
An independent test of the fixes killed an import in one cluster, and finished it in another with `--restart`, as advised. Each later import of that file there was still refused.

## Cause
[The first cluster's progress](import-restarts-after-usual-restore.md) must stay, or its import would begin again in silence. Nothing said that the second cluster had since been given every row.

## Fix
An import that finishes notes the state of the same import's progress in each other cluster. That no longer stops it in this one, unless it changes.

## Test
`test_an_import_does_not_begin_again_by_itself_after_a_restore`, in `testing/interop/test_transfer.py`.

## Cost
A small file, `*.overruled`, stays in the progress folder.
