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

## What was tried
Two changes were built, and run in the gateway's and the stripe's harnesses.

1. **The gateway takes the denial as final, however many copies it sent.** The expected failure passes, but the answer can be wrong. A write ran, its client's name was forgotten, and another write ran under the id with a newer stamp.
   A late copy of the first was then denied as reused. Its caller would be told that it had no effect.
2. **Besides, the stripe says `too_old` if the stamp is no newer than what had been forgotten when the name came back.** That copy is then `too_old`, and the stripe's 30 tests pass.
   But so was a different write with an old stamp under the remembered id, which promise 8 says is `invalid`. The table cannot tell those two apart.

So the second only moves the vague answer. It would also need an edition, since a leader of 0.2.0 gives the old denial, and the certifiers share the table. Neither was kept.
A new kind of denial, for an id under which this write cannot have run, would settle most cases and change no other. That was not built.
