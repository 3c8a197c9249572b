# A sudden load waits for its threads

## Who found it
[The study of the first second](../the-first-second.md#what-is-left).

## How it showed
At 0.3 of the peak on one machine, the first second's cold p99 was 30 to 105 ms over the floor, where that of 0.3.0 is about 30.

## Cause
A worker's roles share one thread while it is idle. The balancer moves one role away after each full window of 25 ms, so a load that needs three threads has them after 50 ms at best, and calls queue meanwhile.

## Not fixed
A full thread could give up all its roles at once, or be measured more often. Neither has been timed on processes.

## Test
Expected to fail: [`a_sudden_load_has_all_the_threads_that_it_needs_within_30_ms`](../../crates/server/src/executors/balancer.rs). It counts the balancer's windows. The tail itself goes by the clock, and the first second of `meridian bench` shows it.
