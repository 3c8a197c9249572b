# A restore passed over a restored cluster's new erasure

## Who found it
An independent test of the first fixes after 0.4.0.

## How it showed
A cluster was restored from Monday's backup, and a key was erased there once more. Tuesday's backup was then restored with that cluster's list, and kept a value of the key.

## Cause
Any erasure that the backup had made since the histories parted stood for every erasure in the list.

## Fix
It no longer stands for one with a later date, which is refused as doubtful. That one is not simply repeated, since it may be the repeat of an earlier erasure whose date was chosen.

## Test
[`test_erasure_lists.py`](../../testing/interop/test_erasure_lists.py): `test_a_restored_clusters_new_erasure_is_not_passed_over`.

## Cost
Three lines.
