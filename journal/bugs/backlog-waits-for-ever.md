# A dead, idle stripe in a third region kept a rejoined region closed

## How it showed

East rejoined with a small backlog while one of west's stripes was down. Nobody else wrote to that stripe, and east
refused transactions for as long as it stayed down.

## Cause

A backlog is folded only as far as every other open region is ready. West was never ready. But it stayed open, since
nothing that it lacked was ever folded.

## Fix

When the slowest region has stood still for 10 s, behind enough others to make a quorum, the backlog goes by those. A
region that is only slower is still waited for, since to leave it behind would stall it.

## Test

`testing/sim/src/progress/backlogs.rs`: `a_backlog_is_merged_while_a_stripe_of_the_third_region_is_down`.

## Cost

The rejoined region waits those 10 s. The region with the dead stripe then falls behind, as it would at anybody's first
write to that stripe.
