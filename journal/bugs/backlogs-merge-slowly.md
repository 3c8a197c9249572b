# Three large backlogs keep every region closed for longer than documented

## How it showed

An independent review ran the first reproduction of [partition-fills-disks](partition-fills-disks.md) again. All three regions were cut off from each other for 14 s, and each took 154 MiB of
`regional` writes, on log disks of 256 MiB. Nothing was lost, and the cluster recovered by itself. But it was 81 s after the heal before all three committed a transaction.
[D11](../../testing/audit/promise-list.md) allows four times the cut's length, which is 56 s. In the simulator, a cut of 7 s takes 47 s to merge.

## Cause

It is a cost of that bug's fix. Backlogs that do not fit on the disks together are merged in parts, and each part is kept for two of the certifier's windows, about 22 s, before it is trimmed.
So the time depends on how full the disks are, and not on how long the cut lasted. A region stays closed until its own backlog has been merged, and here every region has one.

## Not fixed

No fix has been tried. Trimming a part sooner would do it, but [could leave a transaction that can never be decided](small-disks-never-rejoin.md#fix).

## Test

Expected to fail: `three_backlogs_are_merged_within_four_times_the_cuts_length`, in `testing/sim/src/progress/backlogs.rs`.
