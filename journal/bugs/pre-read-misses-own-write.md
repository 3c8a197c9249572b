# A transaction is too large by values that have already shrunk

## How it showed
An independent test of verdicts shrank 2.4 MB of values with a `regional` write, and then tested them in a transaction. That was `invalid`, and so was every resend.

## Cause
A pre-read may be stale, since the certifier brings it up to date. But one that is too large is not attached, and the certifier then has nothing to bring up to date.

## Fix
The gateway passes a barrier and reads once more, before it gives up. That covers the bookmark and every `global` ack, with an id or without.

## Test
`crates/roles/tests/gateway/pre_reads.rs`. In `inputs_that_are_too_large_are_not_logged_unless_they_may_be_a_resend` the log now passes barriers; its assertions are the same.

## Cost
A transaction that is too large takes one more round trip between regions to hear so, and its inputs are read twice.
