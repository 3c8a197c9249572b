# A transaction expired because its region had only just caught up

**Since [the one flow control](../reported-capacity.md):** fixed for one leap. A transaction waits before its pre-read, and one that has grown old meanwhile is repeated once. `a_read_is_checked_once_more_if_the_head_leaps_during_the_check` passes.
If the head leaps past the window during the repeat too, it is proposed all the same, and expires. Expected to fail: [`a_read_is_checked_a_third_time_if_the_head_leaps_during_both_checks`](../../crates/roles/tests/gateway/positions.rs).
The rest of this page describes the code before it.

## How it showed

In simulator seed 750081567, a region caught up after 25 s of faults. Two milliseconds later its gateway was sent a transaction with old reads, and the verdict was `expired`, though nothing held it up on its way.
That has no effect, but [D6](../../testing/audit/promise-list.md) says that a read may be of any age.

## Cause

A gateway checks old reads against a store first. So as not to wait for the store, it may do that at any position that was the head within the last 25 ms. Here the head had leapt by more than
the certifier's whole window in one report, so that position had already left it.

## Fix

A [pre-read](../../crates/roles/src/gateway/calls/transact/mod.rs) is never made before the position from which reads count as fresh.

## What is left

The head can also leap while the pre-read is under way, or while the transaction waits for a slot with it. It is proposed all the same, and expires.
Reading again would cure that, but a gateway knows only what is fresh, not where the window ends. In a flood it would repeat pre-reads that were good enough, at stores that are already behind. We have not tried it.

## Test

`a_read_is_checked_again_within_the_window_however_far_the_head_has_leapt`, in `crates/roles/tests/gateway/positions.rs`; and the seed, in `testing/sim/tests/seeds.rs`.

## Cost

Just after such a leap, a transaction waits for its stores to apply nearly all of it.
