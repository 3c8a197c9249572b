# One gateway's fast clock let in a mark that beat every right write

## Who found it
An independent test of the faults that the journal admitted.

## How it showed
One machine's date was a year ahead, and a program on it wrote with that time as its `as_of_time`. Its gateway took the write. Every right write of that attribute was then acked, and lost.

## Cause
The gateway compared the time with the later of the log's date and its own clock. It needed its own clock because the log's date stands still in a cut.

## Fix
A gateway's own clock has no say. It goes by the log's date, carried on by its monotonic clock. While that date stands still, the hubs send the date that most of the region's hubs have reached, for a gateway that has started since. A gateway that has neither refuses the write as unavailable.

## What is left
A mark that is a number cannot be checked, since a mistake and a real jump are the same request. Most of a region's hubs may also agree on a wrong date while it is cut off. They then see just what they would after a long cut and a restart.

## Test
[`marks.rs`](../../crates/roles/tests/gateway/marks.rs): `one_gateways_fast_clock_admits_no_time_that_is_far_ahead_of_the_log`, which failed first. `a_time_is_refused_only_if_it_is_far_ahead_of_both_the_log_and_the_regions_hubs` replaces the test that gave the gateway's clock a say.

## Cost
One message from each hub to each gateway in every heartbeat, only while the region is not open or entries are undated. Until edition 4 is written, a gateway that starts over ten minutes into a cut refuses writes with a present `as_of_time`.
