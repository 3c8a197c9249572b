# The slowest merge is too fast for busy regions

## Who found it
[A run on 99 machines](../the-cut-on-the-advised-cluster.md#the-second-run).

## How it showed
A cut of ten minutes healed under the whole peak. The other regions' p99 was 2.4 times its usual, where the aim is 1.5, and some calls timed out.

## Cause
[The pace](../one-pace-for-a-rejoin.md) has a floor of three times the write rate, and the cores had no room for that much.

## Not fixed
A lower floor would keep the region closed for longer still. Indexes, archives and streams would have to yield to the stripes and key-value stores, as for [a slow rejoin](rejoin-is-slow-and-hurts.md).

## Test
Expected to fail: [`a_merge_leaves_the_tail_of_busy_regions_within_half_as_much_again`](../../testing/sim/src/progress/catching_up.rs). The live load takes a third of the others' cores. Their p99 goes from 56 ms to 310. In a trial of the same story it reached 2 s, with the pace at its floor for the first half of the merge.
