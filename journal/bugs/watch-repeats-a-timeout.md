# A watch asked again for ever, in the same way that had just timed out

## How it showed

An independent review suspected both, and tests showed them. The Rust client's watch stayed with a gateway whose stores answered nothing. The Python client's snapshot started over for ever if a page took
more than 2 s, as one from a distant region's copy does.

## Cause

The Rust client does not blame a gateway for a refusal that comes at the deadline, since a call may have been waiting for its bookmark. The Python client gave each page a fixed time.

## Fix

A Rust watch leaves a gateway that refuses it at its deadline. The Python client doubles a page's time whenever a snapshot is cut short, up to about a minute.

## Test

`a_watch_leaves_a_gateway_whose_stores_never_answer_in_time` in `crates/client/tests/resend.rs`, and `test_a_snapshot_whose_pages_take_seconds_is_given_longer_each_time` in `testing/interop/test_resends.py`.

## Cost

While a watch waits for a bookmark that no gateway has reached, its client changes gateway every two seconds. A Python snapshot that has failed before is slower to leave a dead gateway.
