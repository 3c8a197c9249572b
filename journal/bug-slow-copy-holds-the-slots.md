# One slow copy has a busy gateway refuse gets

## How it showed

An independent review gave a gateway one local copy of a shard, which was current but answered after 300 ms, and idle copies 80 ms away. At 500 gets a second it served all.
At 2,000 it served about 800, and refused the rest for as long as the copy was slow.

## Cause

Each late answer clears the suspicion of its copy, so queries keep going back to it, and use up the shard's 256 slots. The gateway then takes the shard to be overloaded.
It keeps queries with a copy that is answering, and sheds the rest. That rule is part of [the fix for overload](bug-commits-collapse.md), where sending them abroad only spread the load.

## Not fixed yet

No fix was built: the gateway cannot tell a slow copy from a busy one. Each copy should have slots of its own, and a query should go to another region's copy while that one's recent answers have been faster than the local one's.

## Test

`a_copy_that_answers_late_fails_no_get_that_another_regions_could_serve`, in `crates/roles/tests/gateway/overload.rs`, is expected to fail.

## Cost

None yet.
