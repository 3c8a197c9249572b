# Go's `WithID` let a request run twice

## How it showed

An independent review of the code saw it, and a test of the admitted bugs showed it: an `add` ended as unknown, was given a saved id, and was sent again. The counter ended at 2.

## Cause

`WithID` replaced the id of any request.

## Fix

It panics once the request has been sent, as Rust's `with_id` does. Python and Java take an id only when a request is made. An error would have been gentler, but `WithID` has none to return, and any error from `Send` but "unknown" would claim that nothing had run.

## Test

`TestARequestThatHasBeenSentKeepsItsID` in `clients/go/client_test.go`.

## Cost

None.
