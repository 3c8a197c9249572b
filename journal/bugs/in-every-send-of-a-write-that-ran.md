# A write that had run was called invalid in every send

## How it showed
An independent check of clients' records resent one with a `settled_below` past its own sequence. It also resent two calls' writes in one call that was too large. Another test sent an old request with no stamp to a cluster that was about to be restored.

## Cause
`settled_below` may differ between sends, and an empty cluster may yet be given a history in which other attributes were transactional.

## Fix
Neither error has the mark now, in the second case until the log has an entry.
The error of a whole call of many writes has `as_a_whole` instead: no call with all of those writes takes effect. All three libraries end their doubt on that, since they only ever resend a part of one call.

## Test
`crates/roles/tests/gateway/stamps.rs`: `a_resend_that_calls_itself_settled_is_invalid_only_in_that_send` and `an_empty_log_calls_no_request_with_no_stamp_invalid_in_every_send`.
In `crates/server/tests/http.rs`, `many_writes_succeed_or_fail_one_by_one_and_are_resent_safely`.

## Cost
A field in errors, in JSON and in protobuf. In an empty cluster, an invalid request with no stamp stays in doubt until something is written.
