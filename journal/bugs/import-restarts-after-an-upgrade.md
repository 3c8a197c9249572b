# An import that 0.2.0 had begun started again in silence

## How it showed
An independent attempt to break the fixes ran it again with this release, which undid later writes.

## Cause
Progress is named differently, so the old file was not found.

## Fix
No import begins while the folder has progress of 0.2.0, whose name does not say what it is for.

## Test
`testing/interop/test_transfer.py`, `test_nor_beside_the_progress_of_an_earlier_release`.

## Cost
Unrelated imports need `--restart` too, until that file is deleted.
