# A racing clock leaves a new stream without young events

## How it showed
An independent test of the fixes to retention. A lone node's monotonic clock gained a day. After `reshard --stream`, a watch of an event that was 112 s old got `too_old`. The archive still had the write.

## Cause
A replay into a stream picks its floor by log time alone.

## Fix
An object is left out only if it is old by the date too, as for a trim.

## Test
`a_new_stream_gets_the_events_that_only_a_racing_clock_has_aged`, in `crates/stores/src/archive/replay.rs`.

## Cost
One read of the date index as a replay begins. While times stand still, or if the archive has heard no date since it started, the new stream is sent more than it needs.
