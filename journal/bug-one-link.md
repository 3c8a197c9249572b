# Two healthy regions with one working link commit nothing

## How it showed

With the third region away, two regions that had one working link between their machines committed nothing. Nor did two
whose stripe replicas had no link to each other, though every other link worked.

## Cause

A quorum needs two hubs of each region in direct touch with the leader, and a stripe's batches cross only between that
stripe's replicas. Only gateways can relay.

## Not fixed yet

No fix has been tried. The design is to relay Raft's messages, tapes and pings through a neighbour on each side, with
the state of the links in the pings. A relayed vote must name the boot that it is for, or it could reach a machine that
has been replaced.

## Test

`testing/sim/src/progress/two_regions.rs`: `one_link_joins_the_two_regions` and `no_link_joins_a_stripe_to_its_twin`,
which are expected to fail.

## Cost

None yet. Relaying would add two local hops, and take batches through a hub.
