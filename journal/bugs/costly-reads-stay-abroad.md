# Costly reads stayed abroad after their own store had recovered

## How it showed

In the simulator, a transaction took 538 ms when one machine was killed, and 532 when it was paused. The limit is 500.

## Cause

The machine fed a store, which stood still for 280 ms, so its reads went to another region. They ran out of [budget](../query-budgets.md) there, and a query
that does goes back to the copy that said so. A holder has one slot of the largest budget, so they went one at a time, each for a round trip of 80 ms,
long after the store at home had caught up. The rule is an old one. It showed when other changes moved the fault to a position at which simulated queries are costly.

## Fix

When a costly query that has gone abroad gets its slot, it goes to a copy in its own region if that has lately answered, has its position and is not marked slow.

While no copy at home can answer, such queries still go abroad one at a time.

An independent review found a sibling. A copy that is passed over is tried again only with light queries, so a gateway that was sent only large reads kept them abroad for good.
It now tries the copy with an empty get (`large_reads_come_home_though_no_light_one_tries_their_copy`).

## Test

`crates/roles/tests/gateway/budgets.rs`, `costly_reads_that_wait_for_a_remote_copy_come_home_when_their_own_recovers`; and `testing/sim/tests/failover.rs`, unchanged.
That kill now costs 393 ms, and the worst of the 27 costs 440. In a trial with every position made costly, the worst was 438.

## Cost

None measured.
