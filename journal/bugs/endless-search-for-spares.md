# A search for a spare link never slowed down

## How it showed

Seven of the simulator's 16 seeds in which a region's clocks race passed its limit of 20 million events.

## Cause

The [fix of one-link](one-link.md) brought it. A replica whose usual links to a region fail pings a role on every machine there, at each heartbeat. It did so for as long as
the region was away or the links kept failing, and to a clock that runs ten times too fast they all keep failing.

## Fix

After 4 s, a search tries each spare that is silent only twice a second. One that answers is pinged at every heartbeat again.

## Test

`crates/replication/tests/router.rs`, `a_long_search_for_a_link_tries_each_spare_only_twice_a_second`; and seeds 3000000000 to 3000000015, unchanged. The longest now has under 19 million events.
`one_link_returns_after_a_long_cut`, in `testing/sim/src/progress/two_regions.rs`, holds such a return to promise 19's bound.

## Cost

When a region that has been out of reach for over 4 s comes back by a spare link alone, that link is found up to 0.4 s later.
In 20 simulated returns at each of four distances, the slowest first verdict took 1.35 s where it took 1.05, at 120 ms; and 10.9 s where it took 10.1, at 2 s. All kept the bound by 1.7 s or more.
