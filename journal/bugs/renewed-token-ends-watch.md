# A watch ended with its old token

## How it showed
An independent test of the clients renewed a token in time. Python's and Go's watches still ended as `unauthenticated` when the old one expired.

## Cause
A stream keeps the token that opened it, and any denial was final.

## Fix
A denial is final only if the client still has the token that opened the stream. Otherwise the watch reconnects, and goes on where it was.

## Test
`test_a_watch_outlives_its_token_only_if_that_was_renewed`, in `testing/interop/test_watches.py`. Go's is in `clients/go/watch_test.go`.

## Cost
None.
