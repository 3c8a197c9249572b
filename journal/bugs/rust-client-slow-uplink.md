# A request that took over 3.35 s to upload never succeeded

## How it showed

At 1 Mbit/s, an independent review's write of 600 KB reached the gateway 19 times in a minute, and ended as `unknown`.

## Cause

The link's ping waited behind the request's own bytes, so the link was closed as silent while they were flowing.

## Fix

While a request trickles in, the gateway sends a pong every 100 ms. Any byte already counted as a sign of life.

At first every session got those pongs, which confused a client that never pings. Now only one that has pinged does.

## Test

`crates/client/tests/slow_links.rs`: `a_write_that_takes_five_seconds_to_upload_is_acked`. `crates/server/tests/frames.rs`: `a_client_that_never_pings_gets_no_pong`.

## Cost

At most ten pongs a second on a connection that is in the middle of a request.
