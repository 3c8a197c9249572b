# A call that passes two queues is refused later than documented

**Since [the one flow control](../reported-capacity.md):** the host's queue is gone, and a call has one deadline for all its waits. `a_flood_of_writes_is_refused_in_time_on_a_starved_core` passes. Time in sockets still comes on top, and has not been measured again. The rest of this page describes the code before it.

## How it showed

Under overload a call [is refused](../../docs/guide/api.md#overload) after 1.6 s, or half its timeout. In independent reviews, writes in a flood were refused after as much as 2.26 s.
Those times were taken at the client, on busy cores, so the cause below may not be all of it. A refused call has no effect, however late.

## Cause

A write may pass [three queues](../../crates/roles/src/gateway/admission/mod.rs): for index credit, for the regional window, and its own. A read or a transaction may pass its own, its shards' and the sequencer's.
The wait started afresh in each, with up to 1.6 s, or half of the time that was left. In the test, on a simulated clock, 1,142 of 4,000 writes with a timeout of 3 s were refused after 1.7 s or more.

## Fix

A call adds up its waits, and both limits are for the sum. Counting from the call's start would be simpler, but would refuse at once one that had waited for its bookmark or its turn.
A wait that has no limit but half the timeout, as for index credit, does not count towards the 1.6 s.

Before the role sees a plain write, it waits in its host's queue, for longer the busier the core is. That came off its timeout, but did not count towards the 1.6 s:
with 4,000 writes, and 20 ms for each iteration of the gateway's loop, the last was refused after 1.9 s. It now counts too.

## What is left

With real processes, on fb86c3f5, refusals still took up to 1.72 s at the client, and 2.68 s in a flood of text that may wait for 2.5. Those times include the front end and the client's own, on busy cores.
Later floods, on the same code, saw 1.96 s. That was before the host's queue was counted. Since then, on 5e1b5ca5, the longest was 2.07 s. We have not measured how they divide.

Nothing is refused while it is in the host's queue. If each iteration takes 100 ms or more, a flood can wait longer than 1.6 s there alone.

## Test

`a_write_that_passes_two_queues_is_refused_as_soon_as_any_other`, in `crates/roles/tests/gateway/admission.rs`, and `a_read_that_passes_two_queues_is_refused_as_soon_as_any_other`, in `overload.rs` beside it.

For the host's queue, `and_so_it_is_on_a_busy_core`, in `crates/server/src/host/gateway/tests.rs`, on a clock that the test moves. Expected to fail: `and_on_a_starved_one`, after it.

## Cost

A call that has paid for one queue is more often refused in the next, and that credit is wasted. In two cases that [left the next stage idle](queues-in-series.md).

An independent review measured what it costs to count the host's queue, with one gateway on a simulated clock and writes at three times the log's capacity:

- With iterations of 20 ms or less, nothing changed. From 40 to 125 ms, between 6% fewer and 46% more were served, at the default timeout. From 150 to 250 ms, 19 to 37% fewer were.
- Writes that come outside any session share one place in the host's queue. A lone one behind a flood of such writes can use up its wait there, and is then refused more often: 17 of 67 where it was 2, with iterations of 60 ms and a timeout of half a second.
  One in a session of its own was refused no more often.
- A pause of the process counts as waiting. After one of 0.8 s, 1,582 writes were refused where none had been, in a burst of 4,000 that took a second to serve. After one of 0.3 s, none was.

Always leaving a write 250 ms to wait in the role served hardly any more, and made refusals later, so we did not keep that.
