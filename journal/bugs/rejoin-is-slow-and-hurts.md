# A region takes half as long as its cut to open

## Who found it
[A run on 99 machines](../the-cut-on-the-advised-cluster.md#the-second-run), and an independent test of rejoins.

## How it showed
After a cut of ten minutes at the peak, west opened in 392 s, where the aim is 120. On one machine it opened in 29 and 31 s after a cut of 60. It refused many of its own writes meanwhile.

## Cause
Cores are short. An entry of a backlog costs as much as a live one, and the index, archive and stream take half of that from the same cores at the same time, though the opening needs none of them.
On processes the pace also sat at its floor, which alone takes half the cut. West's gets are compared with their time during the cut, when it applied nothing.

## Not fixed
A merge needs two classes of work in every region, with stripes and key-value stores first. Only then can the closed region be left out of the pace: in a trial on processes, that alone made things worse.

## Test
Expected to fail: [`a_region_with_a_busy_core_opens_in_a_fifth_of_the_length_of_its_cut`](../../testing/sim/src/progress/catching_up.rs). West opens about 6 s after a cut of 15 s.
In a trial of the same story it opened in 4.75 s, and in 2.25 with its other three stores held back, so the aim of 3 was within that core's means.
The simulated pace rose to ten, so this does not show the floor. The refusals have [a test of their own](rejoin-refuses-regional-writes.md).
