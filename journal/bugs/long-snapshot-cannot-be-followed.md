# A long snapshot cannot be followed

## How it showed
An independent test of aged clusters wrote more than the stream's budget during a watch's snapshot. The watch got all of that, and then `too_old`.

## Cause
A snapshot is a series of scans, and those hold only the key-value store.

## Not fixed yet
Every scan could hold the stream too. But each export would then grow it to as much as 64 budgets. And a gateway announces only its oldest reader, so a scan of the past would hide its real subscribers.
A snapshot's scans need a mark, in the gRPC call too, since the Rust client pulls its own. The test's scan would then carry that mark.

## Test
`a_snapshots_page_holds_the_stream_that_is_to_be_followed_from_there`, in `crates/roles/tests/gateway/retention.rs`. It is expected to fail.
