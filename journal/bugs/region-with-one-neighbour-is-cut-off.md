# A region of five that reaches only one other calls itself cut off

## Who found it
An independent test of the core.

## How it showed
South reached only north, which reached all. South refused transactions, while its `regional` writes were being merged through north.

## Cause
A hub counts only the regions that it reaches itself, and wants a majority. Among three, one neighbour makes that.

## Fix
The merger's leadership already moves to the region that reaches all. So a hub now also counts as in touch while it reaches that leader, abroad, and the leader does not call itself cut off.
It then votes, is registered after a restart, and learns the configuration, as any hub does. Among three regions, reaching the leader abroad already made a majority, so nothing changes there.

An earlier idea was to count a region as in touch while its blocks are folded. That would not refuse promptly after a real cut, nor register a restarted hub.

## Test
[`two_regions.rs`](../../testing/sim/src/progress/two_regions.rs): `a_region_of_five_reaches_only_one_other`. It was also run once for all 20 pairs of a region and its neighbour, with and without a restart. Every region kept promise 19's bound, from the moment of the cut.

## Cost
A region whose last neighbour leads, and is then cut off with it, learns that 0.7 s after the neighbour does.

## What is left
A region that reaches neither a majority nor the leader still calls itself cut off. That takes a second region with few links, or a neighbour that cannot lead. The merger's messages would have to cross a third region.
`two_regions_of_five_each_reach_only_another_one` is expected to fail.
