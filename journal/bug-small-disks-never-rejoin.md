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

Its disks must still hold two of the certifier's windows of the whole cluster's writes, beside its backlog.

## Test

`testing/sim/src/progress/backlogs.rs`: `a_region_with_smaller_disks_rejoins`. For the files,
`crates/storage/src/log/tests/compaction.rs`: `a_backlog_at_the_front_does_not_fill_the_disk`.

## Cost

None of its own.
