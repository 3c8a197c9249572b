# A racing clock leaves a new stream without young events

## How it showed
An independent test of the fixes to retention. A lone node's monotonic clock gained a day. After `reshard --stream`, a watch of an event that was 112 s old got `too_old`. The archive still had the write.

## Cause
A replay into a stream picks its floor by log time alone.

## Not fixed yet
No fix has been tried. The date should have to agree, as it must for a trim. That takes a read of the date index as the replay begins.

## Test
`a_new_stream_gets_the_events_that_only_a_racing_clock_has_aged`, in `crates/stores/src/archive/replay.rs`, is expected to fail.
