# Light requests wait behind heavy ones at the log's leaders

## How it showed

An independent review saw that two tests had been loosened when [the leaders' pacer was removed](../reported-capacity.md). With their old assertions, both fail.
Beside ten proposals of a megabyte in each step, a light one misses that step's blocks. Beside two writes of a megabyte in each step, 193 of 200 light writes are logged by the end, so each is about seven batches late.
[The guide](../../docs/guide/api.md#heavy-requests) says that all else passes heavy requests.

## Cause

The pacer kept heavy requests out of a leader's queue. Without it they joined the queue until it was partly full, and it was served in order.

## Fix

It is an order, with no rate and no new constant. A block takes light proposals first, and heavy ones fill what is left.
A stripe fixes a write's place when it gives it an offset. So a heavy run that the next batch has no room for waits without one, and is accepted as a batch is cut.
Dropping such runs would have been simpler, but each would then wait for its gateway's resend. Heavy requests get nothing while light ones fill every block or batch.

The tests drive a leader with no gateway before it, and we have not measured the wait in a cluster.

## Test

In `crates/log/tests/`: `a_light_proposal_is_logged_at_once_in_a_flood_of_heavy_ones` and `light_writes_are_logged_at_once_in_a_flood_of_heavy_ones`. The test before each shows that as many heavy requests are logged as before.
The old tests also counted the heavy requests. Those counts were only the pacer's fixed rate, and are not restored.
