# A forgotten transaction with only `from` writes could not be looked for

## How it showed
A lead from a review of the clients. With a token that has prefixes, `find_in_stream` was `forbidden`.

## Cause
It names no key that it writes, so all three clients watched every key.

## Fix
If that is forbidden, they read each pointer at the stamp's position, watch it from there, and look under every key that it has held. The first write that takes effect has one of those.
Watching the token's own prefixes would be shorter, but could wrongly rule out a request that a wider token had sent.

## Test
`test_so_is_a_transaction_with_only_from_writes`, in `testing/interop/test_settling.py`. Go's is in `clients/go/watch_test.go`, and Rust's in `crates/cli/tests/secured/rights.rs`.

## Cost
A read and a watch for each pointer. The read is `too_old` past the retention. The search is still `forbidden` if a pointer has meanwhile held a key that the token may not read.
