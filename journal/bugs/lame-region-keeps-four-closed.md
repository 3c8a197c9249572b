# One lame region of five kept the other four closed

## Who found it
An independent test of the core.

## How it showed
After a cut, four regions had backlogs. The fifth had none, and had lost a stripe's quorum. The four refused every transaction for as long as its hubs ran.

## Cause
A backlog waits for the open regions, and passes one that takes nothing after 10 s. The regions with backlogs counted towards that only beside a lone open one, and only if that one made a majority with the backlog's own.

## Fix
They count whenever the open regions have none to spare. With three regions nothing changes.

## Test
[`backlog.rs`](../../crates/log/tests/backlog.rs): `an_open_region_of_five_that_takes_no_backlog_keeps_no_other_closed`, with one region open and with two.

## Cost
None.
