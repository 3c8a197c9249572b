# On small disks, a merging backlog makes the healthy regions refuse writes

## How it showed

West rejoined with a backlog as large as its budget. On disks of 256 or 512 MiB, the two other regions refused every
plain write for 13 to 17 s.

## Cause

The backlog is shipped and folded with no regard to the receivers' budgets, and the last two of the certifier's windows,
20 s, cannot be trimmed. So a backlog that merges within that time is all on their disks at once.

## Not fixed yet

No fix has been tried. Mirrors should fetch only a window ahead of the folds, as for
[partition-fills-disks](bug-partition-fills-disks.md), and the backlog's credit should yield while a healthy replica is
over `retain_bytes`.

## Test

`testing/sim/src/progress/backlogs.rs`: `a_full_backlog_leaves_the_other_regions_room_for_their_writes`, which is
expected to fail.

## Cost

None yet.
