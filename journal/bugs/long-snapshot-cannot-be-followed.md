# A long snapshot cannot be followed

## How it showed
An independent test of aged clusters wrote more than the stream's budget during a watch's snapshot. The watch got all of that, and then `too_old`.

## Cause
A snapshot is a series of scans, and those hold only the key-value store.

## Fix
A watch's scans carry `for_watch`, and the gateway announces their position to the stream, as it does a subscriber's. Each such position is announced by itself,
so one that the stream has dropped hides nobody.

Holding the stream for every scan was rejected: each export would grow it to as much as 64 budgets.

## Test
In `crates/roles/tests/gateway/retention.rs`: `a_snapshots_page_holds_the_stream_that_is_to_be_followed_from_there` and `a_snapshot_that_the_stream_may_have_dropped_hides_no_subscriber`.

## Cost
One field in `ScanRequest`, which an older gateway skips. A 0.2.0 Rust client pulls its own snapshot, and does not set it.
A slow snapshot takes the stream's disk as a slow subscriber does, and costs one small message a second to each copy.
