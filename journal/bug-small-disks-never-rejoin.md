# A region with smaller disks than the others' could not rejoin

## How it showed

It was a known limit. A cut-off region had to take in all that the others had kept for it before it could free a byte. If
its disks were smaller, or two hot stripes shared a node only there, it waited for an operator to give it room.

## Cause

Its own backlog lay in its oldest files, and is folded last. Files were freed only from the front. And it fetched the
others' logs faster than it trimmed them.

## Fix

That of [partition-fills-disks](bug-partition-fills-disks.md): its backlog is moved forward, and it fetches nothing while it is at
88% of its share and has something that it could trim.

## Not fixed yet

Its disks must still hold two of the certifier's windows of the global log, and a message or two, beside its backlog. In the simulator a
third of the others' disks is enough, and a quarter, 4 MB, overflows in about three runs in four. It is worse when the others have backlogs too: the merger
waits 10 s at most for a region that takes in nothing, and then folds as fast as the larger disks allow. A third then overflows as well.

A replica cannot refuse what has been folded, since its log time would stop and it could never trim. The design is for the merger to
wait for a region that says that it is short of room, and so merge at the pace of the smallest disks. That has not been tried.

## Test

`testing/sim/src/progress/backlogs.rs`: `a_region_with_smaller_disks_rejoins`. For the files,
`crates/storage/src/log/tests/compaction.rs`: `a_backlog_at_the_front_does_not_fill_the_disk`. Expected to fail:
`a_region_with_a_quarter_of_the_disks_rejoins` and `a_region_with_smaller_disks_rejoins_beside_two_other_backlogs`.

## Cost

None of its own.
