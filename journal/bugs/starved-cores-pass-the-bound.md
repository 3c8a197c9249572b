# Calls stall past the bound on starved cores

## Who found it
[The last check](../last-check.md) and [the check of the promises](../check-of-the-promises-in-edition-3.md).

## How it showed
Calls stalled for 5 to 22 s on an overloaded machine, where promise 19 allows 3.6. One region's stripes reached terms 42 and 50 with no node killed.

## Cause
Starvation alone is enough, as the simulator now shows. Every machine lost its core for up to 400 ms at a time, with no other fault. A typical transaction took 0.6 to 0.9 s, and the longest 2.2 to 5.5 s.
Leaders that were only waiting for a core were replaced, up to 35 times in a minute for one group, and each election also waits for cores. With up to 150 ms at a time there was one election, and no call took over 0.5 s.

## Not fixed
The silence for which a leader is replaced would have to grow with the delays that its followers see in their own threads.

## Test
Expected to fail: [`no_call_passes_the_bound_while_every_core_is_starved`](../../testing/sim/src/progress/tails.rs). It tries eight seeds, since not every one passes the bound.
