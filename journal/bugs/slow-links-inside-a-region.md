# A region whose own links are all slow passes promise 19's bound

## How it showed

With hundreds of milliseconds added to every link inside a region, its calls took longer than 3 s and five round trips
between regions. They did finish.

## Cause

A sudden slowing looked like a failure. Each leader heard nothing for one of the new round trips, and stepped down. Its
followers' heartbeats had long resumed by then, so that was the only reason for the election, which then took several slow round
trips. With no election, a leader might still hand over to a replica that had not yet reported its links to be slow too.

## Fix

- Within a region, a leader waits 800 ms longer for answers before it steps down. Followers that do not hear it wait no longer than before.
- It hands over for the sake of latency only once the other has seemed quicker for a round trip to that replica as well.

In the simulator, with each replica on its own machine, the slowest first write after the slowing took:

| added each way | before | after | the bound |
|---|---|---|---|
| 300 ms | 4.0 s | 1.9 s | 3.6 s |
| 450 ms | 5.8 s | 2.8 s | 3.6 s |
| 500 ms | | 3.2 s | 3.6 s |

### Not fixed yet

With no election, a regional ack took six times the added delay, a global ack five, and a verdict three or four. So the
bound is passed from about 570 ms each way, or 1.1 s for a round trip inside a region.

No design meets the bound at every delay. An ack says that two machines of the region have the write, so it needs at least two
crossings, out and back, and those alone pass 3.6 s at 1.8 s each. Between the two figures, crossings could be saved by having followers
report straight to the sequencer, and the sequencer ack straight to the gateway. That would move the limit and not remove it, and every
write would pay for it with more messages, so it was not built.

## Test

`testing/sim/src/progress/two_regions.rs`: `every_link_inside_a_region_is_slow`. What is left is shown by
`every_link_inside_a_region_takes_most_of_a_second`, which is expected to fail.

## Cost

A stripe's or a sequencer's leader that can send but not receive is replaced up to 800 ms later, though [followers that reach each other do not wait so long](slow-disks-and-broken-links.md). One that has crashed, paused or been cut off
both ways is replaced as soon as before.
