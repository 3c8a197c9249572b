# On small disks, a merging backlog made the healthy regions refuse writes

## How it showed

West rejoined with a backlog as large as its budget. On disks of 256 or 512 MiB, the two other regions refused every
plain write for 13 to 17 s.

## Cause

The backlog was shipped and folded with no regard to the receivers' budgets, and the last two of the certifier's windows,
20 s, cannot be trimmed. So a backlog that merged within that time was all on their disks at once.

## Fix

As for [partition-fills-disks](partition-fills-disks.md). A healthy region [holds](../../crates/roles/src/intake.rs) a
backlog halfway between the size at which it leaves slow readers behind and that at which it refuses writes, until it
has trimmed some. A sixteenth of the budget or so is let in every 20 s whatever the room, so the merge always ends.

## Test

`testing/sim/src/progress/backlogs.rs`: `a_full_backlog_leaves_the_other_regions_room_for_their_writes`.

## Cost

On such disks the rejoining region stays closed about 22 s longer for each part of its backlog.
