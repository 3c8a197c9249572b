# A lag that an open region tolerated kept a restarted one closed

## How it showed

West's stripe replicas got remote batches a second late, and it served like that. After a restart it refused
transactions for as long as east kept writing.

## Cause

A region closes at a lag of 2.5 s and five round trips, but opened only at 0.5 s and two. A steady lag between those
never opened it.

## Fix

It also opens when it is reaching its targets, and for twice the closing time has missed none by enough to close it.

## Test

`testing/sim/src/progress/recovery.rs`: `a_lag_that_does_not_close_a_region_does_not_keep_it_closed`.

## Cost

A region with such a lag takes calls that wait that long, where it used to refuse them.
