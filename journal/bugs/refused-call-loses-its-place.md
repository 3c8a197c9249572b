# A call that was heavier than a flood's could be refused at every retry

## How it showed

[Other changes](../a-backlog-by-capacity.md#why-it-still-ran-at-its-floor) redrew `a_rejoin_ends_under_regional_writes_that_outrun_the_link`. A client's write of 31 KB was refused three times in 4 s, while a flood's of 20 KB went on being served.

## Cause

Fair queueing lets lighter calls pass a heavier one, and each of that flood's calls had a connection of its own. So the write needed longer to reach the head than it could wait, and each retry began again at the back.

Our first guess was that a light call's 0.8 s was too short. A longer wait for heavier calls changed nothing, since both sizes are bulk.

## Fix

A connection whose last call is withdrawn [keeps its place](../../crates/flow/src/admit/fair_queue.rs) for the next. A queue keeps up to 1,024 places, and only while its tenant has calls in it.
A call with neither a session nor an id cannot be recognised, and still starts again.

A kept place goes on gaining while its caller is away, so that many refused connections can each go once ahead of a new light call. We tried keeping only the progress that it had made in the queue.
That story's write then stalled past its bound again. As built, the story passes on seeds 1 to 12.

## Test

That story, unchanged; and `a_call_that_a_flood_of_lighter_ones_passes_is_served_at_a_retry`, in `crates/flow/tests/retries.rs`.
