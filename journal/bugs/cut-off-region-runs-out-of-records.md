# A cut-off region could refuse writes long before its disks were full

## How it showed

A log held at least two million records, and more with more memory. A steady trickle of `regional` writes makes a hundred
batches a second, however small. So on a small node a region that was cut off refused them after
[four hours or so](../memory.md), with its disks nearly empty.

## Cause

The log's index kept the place of every record in memory, so records counted against its budget.

## Fix

[The index](../../crates/storage/src/log/index.rs) is sparse. It has one entry for each run of a tape's consecutive records in a file,
and a read scans the run. A run spans one block at most until the index has a quarter of a million. After that each
further run lets new ones be longer, so the index grows with the square root of the log. By arithmetic, its 64 MiB cover
a terabyte. Records no longer count against the budget, and the setting for their number is gone.

Batching less often as the index filled would only have put it off, and slowed every ack.

## Test

`crates/storage/src/log/tests/runs.rs`: `the_index_of_a_long_trickle_stays_within_its_memory`, with three million records, and
`any_range_is_read_back_while_runs_are_cut_and_moved`. `testing/sim/src/progress/backlogs.rs`:
`a_trickle_of_writes_in_a_cut_off_region_is_limited_only_by_its_disks`, which failed with room for 500 records, and now has no such
limit to set. No cut of four hours was run.

## Cost

Reading one old record scans its run: a block usually, and by arithmetic a megabyte or two in a backlog of 40 GB. Damage to a
neighbour in the run fails that read too. The index's memory is an estimate and not a limit, which a log of several terabytes could pass.
The files' format is unchanged.
