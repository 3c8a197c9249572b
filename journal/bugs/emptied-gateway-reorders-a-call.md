# An emptied gateway reordered a call's writes to an entity

## Who found it
An independent test of the core.

## How it showed
In an upgraded cluster, a gateway that had just started with an empty disk left out a write with an `as_of`, and sent the next. Both were `unknown`, and the resend ran the first one last.

## Cause
A gateway took a write whose `as_of` it could not log out of its run, and sent the later ones. That error is not final, so a resend could run the first write after the others. Here the gateway [went by a stale edition](emptied-gateway-drops-marks.md).

## Fix
A run goes only as far as its first such write. The later writes to that entity are `invalid` too, and say why.

## Test
[`marks.rs`](../../crates/roles/tests/gateway/marks.rs): `no_write_of_a_run_passes_one_whose_time_is_far_ahead`, which failed first. It replaces the test that let later writes pass.

## Cost
One scan with a clock that is far ahead fails the later writes to its entity in the same call.
