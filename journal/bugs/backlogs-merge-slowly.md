# Three large backlogs keep every region closed for longer than documented

## How it showed

An independent review ran the first reproduction of [partition-fills-disks](partition-fills-disks.md) again. All three regions were cut off from each other for 14 s, and each took 154 MiB of
`regional` writes, on log disks of 256 MiB. Nothing was lost, and the cluster recovered by itself. But it was 81 s after the heal before all three committed a transaction.
[D11](../../testing/audit/promise-list.md) allows four times the cut's length, which is 56 s. In the simulator, a cut of 7 s takes 47 s to merge.

## Cause

It is a cost of that bug's fix. Backlogs that do not fit on the disks together are merged in parts, and each part is kept for two of the certifier's windows, about 22 s, before it is trimmed.
So the time depends on how full the disks are, and not on how long the cut lasted. A region stays closed until its own backlog has been merged, and here every region has one.

## Fix

The window also moves by weight. So while a backlog has stood still and some voter is short of room, the merger's leader gives each fold **ballast:** weight that no entry has.
It is enough to leave a window of 2 s and four round trips between the open regions, and it stops after three of those, by when it has freed all that it can.

| option | |
|---|---|
| Trim a part sooner | It [could leave a transaction that can never be decided](small-disks-never-rejoin.md#fix). |
| Drop the second window once every hub has synced its verdicts | Not built. It only halves the wait. |
| Make log time leap | Deadlines and ids go by it too, and the clock quorum forbids it. |
| **Ballast** | No rule for verdicts changes, and an old fold has none. |

## Test

`three_backlogs_are_merged_within_four_times_the_cuts_length`, in `testing/sim/src/progress/backlogs.rs`.

## Cost

Such a fold has one more number, and no other does. For those few seconds, an open region's transaction that is held up for over 2 s expires, with no effect.
A backlog that stands still for another reason, while a log is past half of its budget, costs the same once.
Each part still takes about 6 s, so a cut of a few seconds that fills the disks can take over four times its length.
