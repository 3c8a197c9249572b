# A restore after a rollback erased later writes

## Who found it
An independent test of the first fixes after 0.4.0.

## How it showed
A cluster was put back to older disks, and its operator repeated the lost erasures, as the guide says. A backup from before the rollback was then restored with the newest list. It left out what had been written after the key's only erasure, and exited with 0.

## Cause
A log keeps its name through a rollback, so the lost branch passed for history that the list shared. The repeat, which has the same date and a later position, then passed for a second erasure.

## Fix
The date of the recorded erasure at a later position is in doubt whatever the source says of its history. Only a backup's own later erasures are exempt. A lineage could have carried its log's gaps instead, but that changes two formats for a case that only a chosen date can bring about.

## Test
[`test_erasure_lists.py`](../../testing/interop/test_erasure_lists.py): `test_a_repeat_after_a_rollback_is_not_taken_for_a_new_erasure`.

## Cost
About 15 lines. A second erasure that was given the first one's date now needs `--vouch-erasures`.
