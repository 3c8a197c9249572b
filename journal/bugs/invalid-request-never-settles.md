# An invalid request whose first answer was lost stays unknown

## How it showed
An independent test of the clients lost the first answer to an invalid request. In all three clients, every resend was then `unknown`.

## Cause
After a send that may have run, no error says that the request had no effect: it may be the resend's bookmark that is invalid. Nothing then ends the doubt.

## Fix
Believing a second `invalid`, even for a resend with no bookmark, is not safe: a stamp or a search can be invalid at one gateway or time, and have been valid at another. A wrong "no effect" runs a request twice.

So the gateway adds `in_every_send` to an `invalid` that follows from the request's content alone, and all three libraries end the doubt on that. It is left off an unknown field, which a later release may take, and off a request whose stamp is from another log, since a restore can change which attributes are transactional.

## Test
`test_an_invalid_request_is_settled_as_invalid`, in `testing/interop/test_scenarios.py`, and `a_request_is_invalid_in_every_send_only_if_its_stamp_is_of_this_log`, in `crates/roles/tests/gateway/stamps.rs`.

## Cost
A field in errors, in JSON and in protobuf. A release that changes a limit on writes must gate that on an edition, or gateways would disagree during its upgrade.

## Requests that are too large
A body of over 8 MiB is not read, so a gateway cannot tell that its bookmark was not what made it too large. Python and Go now refuse to send one, as Rust did, so no doubt arises.
A transaction whose values pass 2 MiB depends on the state, and was thought to need a new kind of entry. But the certifiers already remember that outcome under its id, so it has `in_every_send`.
The test is `test_so_is_one_that_is_too_large`, in `testing/interop/test_scenarios.py`.
