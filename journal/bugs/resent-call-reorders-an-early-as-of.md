# A resend ran one call's writes to an entity in reverse

## Who found it
An independent test of the core.

## How it showed
The first of two writes had an `as_of_time` just over ten minutes ahead. The call's answer was lost, and its resend three seconds later left the first write's value in place of the second's.

## Cause
A gateway took a write whose `as_of` it could not log out of its run, and sent the later ones. That error is not final, so a resend could run the first write after the others.

## Fix
A run goes only as far as its first such write. The later writes to that entity are `invalid` too, and say why.

## Test
[`marks.rs`](../../crates/roles/tests/gateway/marks.rs): `no_write_of_a_run_passes_one_whose_time_is_far_ahead`, which failed first. It replaces the test that let later writes pass.

## Cost
One scan with a clock that is far ahead fails the later writes to its entity in the same call.
