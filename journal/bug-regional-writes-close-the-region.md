# One client's regional writes can outrun the link, and close its region

## How it showed

With west 300 ms from the others, one client's `regional` writes left everybody in west with no commit for 25 s.

## Cause

Such writes are acked faster than a stripe can ship them. Credit leaves out the links between regions, and a batch that
wants a regional ack is not held back, so every later block waits for it. The region is then behind, and refuses
transactions, while it goes on taking the writes that cause this.

## Not fixed yet

No fix has been tried. While a region is not cut off, the age of a stripe's oldest unshipped batch should count in the
credit for plain writes. It must not count while a backlog is being merged, or a rejoining region would stop taking
them.

## Test

`testing/sim/src/progress/backlogs.rs`: `regional_writes_that_outrun_the_link_hold_up_no_transaction`, which is expected
to fail.

## Cost

None yet.
