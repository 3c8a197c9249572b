# A call that is heavier than a flood's can be refused at every retry

## How it showed

[Other changes](../backlog-pacing.md) redrew `a_rejoin_ends_under_regional_writes_that_outrun_the_link`. A client's write of 31 KB was refused three times in 4 s, while a flood's of 20 KB went on being served.

## Cause

Fair queueing lets lighter calls pass a heavier one, and each of that flood's calls had a connection of its own. So the write needed longer to reach the head than it could wait, and each retry began again at the back.

Our first guess was that a light call's 0.8 s was too short. A longer wait for heavier calls changed nothing, since both sizes are bulk.

## Not fixed yet

With [a patch](../backlog-pacing.patch), which is not applied, a connection whose last call is withdrawn keeps its place for the next. A queue keeps up to 1,024 places, and only while its tenant has calls in it.
A call with neither a session nor an id cannot be recognised, and still starts again.
A kept place does not age, so that many refused connections could each go once ahead of a new light call.

## Test

`a_call_that_a_flood_of_lighter_ones_passes_is_served_at_a_retry`, in `crates/flow/tests/retries.rs`, is expected to fail.
