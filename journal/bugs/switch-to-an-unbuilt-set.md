# A region switches to a shard that it lacks

## How it showed
An independent test of suspected faults emptied a new shard after its region had finished building. The set took over when the last region finished. Once cut off, the first refused reads.

## Cause
A region's `Pass` is never withdrawn.

## Not fixed yet
Withdrawing it is a new kind of change, which a released leader cannot decode, and a copy lost just before the switch would still slip through.
Gateways that fall back on the retiring set would close both gaps, but for an index of other attributes. Neither was built.

## Test
`no_set_takes_over_while_a_region_has_lost_a_shard_that_it_had_built`, in `crates/steward/src/tests/waits.rs`. It is expected to fail.
