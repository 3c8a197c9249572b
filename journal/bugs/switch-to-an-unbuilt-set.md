# A region switches to a shard that it lacks

## How it showed
An independent test of suspected faults emptied a new shard after its region had finished building. The set took over when the last region finished. Once cut off, the first refused reads.

## Cause
A region's `Pass` is never withdrawn.

## Fix
A steward withdraws its region's pass while some new shard has no whole copy there, and passes again once all are built.
A copy that is lost in the few seconds before the switch, which a steward needs to notice, is like one that is lost just after it.
Gateways that fall back on the retiring set would cover those too, but not for an index of other attributes, nor once that set has gone.

## Test
`no_set_takes_over_while_a_region_has_lost_a_shard_that_it_had_built`, in `crates/steward/src/tests/waits.rs`.

## Cost
A new kind of change, which a leader of 0.2.0 cannot decode. So no pass is withdrawn until edition 2 is written.

## Afterwards
Edition 1 is [no longer written](../third-edition.md), so a pass can always be withdrawn.
