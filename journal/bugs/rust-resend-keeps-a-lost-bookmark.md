# A Rust request in doubt keeps a bookmark that was lost

## How it showed
An independent test of the clients and connectors rebuilt a region, and called `forget_bookmark`. A write in doubt was still unknown at every resend.

## Cause
The request kept the bookmark that it was prepared with, which covered a lost ack.

## Fix
A resend has its client's present bookmark, as in Python and Go. One that the caller set stays. So does a transaction's, which names the branch that its reads are on.

## Test
`crates/client/tests/resend.rs`, `a_resend_goes_without_a_bookmark_that_the_client_has_forgotten`.

## Cost
None.
