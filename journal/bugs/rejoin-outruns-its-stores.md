# A rejoining region's stores are fed faster than the pace

## Who found it
[A run on 99 machines](../the-cut-on-the-advised-cluster.md#the-second-run), and a second reader of [the pace](../one-pace-for-a-rejoin.md).

## How it showed
Two of west's index shards fell 50 million entries behind in a merge.

## Cause
The pace meters the other regions' batches by their own time. Once a region has replayed its cut, each second of those also brings three or more of its own backlog. And at the heal, its replicas take what comes unpaced until they hear of the merge.

## Not fixed
Replicas would have to meter the feed by its entries, and keep the last pace through a heal.

## Test
Expected to fail: [`a_rejoining_regions_stores_are_fed_no_faster_than_the_pace`](../../testing/sim/src/progress/catching_up.rs). It holds every second of the merge to the pace, and fails in the first.
With a cut of 60 s the second cause showed too: the index got 4,700 entries in a second, where the pace allowed 3,000. That story takes too long to keep.
