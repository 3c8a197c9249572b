# An invalid request whose first answer was lost stays unknown

## How it showed
An independent test of the clients lost the first answer to an invalid request. In all three clients, every resend was then `unknown`.

## Cause
After a send that may have run, no error says that the request had no effect: it may be the resend's bookmark that is invalid. Nothing then ends the doubt.

## Not fixed yet
No fix has been built. Believing a second `invalid`, even for a resend with no bookmark, is not safe: a stamp or a search can be invalid at one gateway or time, and have been valid at another. A wrong "no effect" runs a request twice.
The gateway must mark an `invalid` that follows from the request alone. That is a new field in JSON and in protobuf.

## Test
Expected to fail: `test_an_invalid_request_whose_first_answer_was_lost_is_settled_as_invalid`, in `testing/interop/test_settling.py`.
