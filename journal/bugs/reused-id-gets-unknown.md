# A write under an id that is in use gets `unknown`, and not `invalid`

## Who found it
An independent test of the core.

## How it showed
One call had two different writes under one id. The second was told that it might yet take effect.

## Cause
The leader defers it while the first is uncommitted, so the gateway sends another copy. A denial is final only if there has been one copy.

## Fix
The leader holds the write, with the rest of its run, until the first has committed, and then denies it. It already held runs whose stamps had to be logged, and these wait in the same list.
As for any denial, the answer is `unknown` if a fault or overload makes the gateway send it twice.

The gateway could not simply count denials. An answer does not say which copy it is for, and may be duplicated.

## Test
[`stripe.rs`](../../crates/log/tests/stripe.rs): `one_copy_of_a_run_that_has_an_id_twice_settles_all_of_its_writes`, and the one before it. They replace a test that asked the gateway to count.

## Cost
Held runs may take a quarter of a leader's room for waiting writes. Past that they are deferred, as before.
