# Watches with values crowd out other tokens' reads

## How it showed
An independent test of the guards woke 10,000 watches with `values` by one write. Another token's reads waited 5 s, and were refused.

## Cause
A watch read its values without admission, so its gets passed the queue in which tokens take turns, and filled the store's.

## Fix
That read is admitted like any other. The other token then waited 0.14 s.

## Test
`another_tokens_read_goes_ahead_of_the_gets_of_watches_that_woke_together`, in `crates/roles/tests/gateway/values.rs`.

## Cost
A step of such a watch can be refused as `overloaded`. Streams and the libraries try it again.
