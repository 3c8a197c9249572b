# Three full backlogs fill every disk when the network returns

## How it showed

All three regions were cut off from each other, and took `regional` writes until they refused more. On the heal every
log's disk filled to the last byte, and the cluster stayed down until the disks were made larger. No ack was lost.

## Cause

A log refuses writes at 55% of its share of the disk, which leaves room for one backlog and what the others kept. Every
stripe replica then mirrors the two other backlogs, with no regard to its own room. Hubs share those disks, so no fold
is synced, and nothing can be trimmed.

## Not fixed yet

An independent review tried refusing writes at 30%. The cluster then recovered, but a cut-off region could hold little
more than half the backlog, and five regions would still not fit.

The design has two parts. A mirror fetches no more than a window of unfolded records while its log is over budget. And
since a log's files are freed only from the front, where a region's own backlog lies, each region's tape needs files of
its own, or else the backlogs must be merged one at a time.

## Test

`testing/sim/src/progress/backlogs.rs`: `three_backlogs_fit_on_the_disks_that_merge_them`, which is expected to fail.
The simulator's disks have no end, so it checks the logs' size.

## Cost

None yet.
