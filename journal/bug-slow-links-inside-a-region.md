# A region whose own links are all slow passes promise 19's bound

## How it showed

With hundreds of milliseconds added to every link inside a region, its calls took longer than 3 s and five round trips
between regions. They did finish.

## Cause

A write crosses the region's own links many times: to the stripe's leader, to its followers, to the sequencer, to its
followers, and back. A sudden slowing also looks like a failure, so elections come first. The bound has no term for any
of that.

## Not fixed yet

No fix has been tried. An ack must cross those links several times, so no design meets a bound that leaves them out.
What could go is the elections, if a group's failure timeout allowed for a link that has only just slowed; but that
would also make every real failover slower.

## Test

`testing/sim/src/progress/two_regions.rs`: `every_link_inside_a_region_is_slow`, which is expected to fail.

## Cost

None yet.
