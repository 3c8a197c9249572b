# A cut-off region can refuse writes long before its disks are full

## How it showed

A log holds at least two million records, and more with more memory. A steady trickle of `regional` writes makes a hundred
batches a second, however small. So on a small node a region that is cut off refuses them after
[four hours or so](memory.md), with its disks nearly empty.

## Cause

The log's index keeps the place of every record in memory, so records count against its budget.

## Not fixed yet

No fix has been tried. Batching less often as the index fills would only put it off, and slow every ack. The design is a
sparse index: one place for each run of a tape's records in a file, from which a read scans forward.

## Test

`testing/sim/src/progress/backlogs.rs`: `a_trickle_of_writes_in_a_cut_off_region_is_limited_only_by_its_disks`, which is
expected to fail. It has room for 500 records.

## Cost

None yet.
