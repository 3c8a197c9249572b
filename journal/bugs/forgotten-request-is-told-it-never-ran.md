# A forgotten request was told that it had had no effect

## How it showed
An independent test of the core had a write acked, let its client's name be forgotten, and used the same sequence again for another request, as a restarted client does.
The first write's resend was then `invalid`: "this one had no effect, and needs a new id". A caller who followed that advice would have run it twice.

## Cause
The table of ids called any other fingerprint a reuse. It did not ask whether the request's stamp was from before the name had been forgotten.

## Fix
Such a request is `too_old`, with `look_after`. That holds too if its name was forgotten before the cluster was secured, where by reading it would have run again.
A stripe's leader answers so at once. Certifiers do so under [rules 4](../rules-in-the-fold.md), since the answer is in the verdict batch. The message of a real reuse now speaks only of this send.

The table's own lookup is unchanged, because building a snapshot and touching a name go by it, and must stay as they are in every release.

## Test
[`stripe.rs`](../../crates/log/tests/stripe.rs): `a_forgotten_write_is_too_old_even_if_another_has_taken_its_id`. [`rules.rs`](../../crates/certifier/tests/stories/rules.rs) has the same for a transaction.

## Cost
A real reuse with so old a stamp is first told `too_old`. Until edition 4 is written, a transaction still gets `invalid`, without `in_every_send`.
