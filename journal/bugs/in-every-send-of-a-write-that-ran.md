# A write that had run was called invalid in every send

## How it showed
An independent check of clients' records resent one with a `settled_below` past its own sequence. It also resent two calls' writes in one call that was too large. Another test sent an old request with no stamp to a cluster that was about to be restored.

## Cause
`settled_below` may differ between sends, and an empty cluster may yet be given a history in which other attributes were transactional.

## Fix
Neither error has the mark now, in the second case until the log has an entry.
The error of a whole call of many writes keeps it. It is true of that call, which the libraries need, since they only ever resend a part of one. The guide now says that it is not about other calls with some of the same writes.

## Test
`crates/roles/tests/gateway/stamps.rs`: `a_resend_that_calls_itself_settled_is_invalid_only_in_that_send` and `an_empty_log_calls_no_request_with_no_stamp_invalid_in_every_send`.

## Cost
In an empty cluster, an invalid request with no stamp stays in doubt until something is written.
