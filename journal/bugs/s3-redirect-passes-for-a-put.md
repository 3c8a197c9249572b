# A proxy's redirect passed for a successful put

## How it showed
An independent test of the connectors had a proxy answer one PUT with 303, which led to a static page. `backup` exited with 0 for a position that it lacked, and a node's archive lost an object.

## Cause
The HTTP client followed redirects by its default policy, which turns a PUT into a GET. The page's 200 and ETag then counted as the put's.

## Fix
The client follows no redirect. One is a failure that is tried again at the same address, or is reported at once if that server has never answered.

The report advised following those that keep the method. That leaves the same mistake in reads: a redirected HEAD says that any file exists, which makes a copy skip its live generation,
and a redirect to a missing page says that an object is lost. An empty PUT and a DELETE survive a 307 too.

## Test
[`transport/tests.rs`](../../crates/stores/src/s3/transport/tests.rs): `a_redirected_request_is_repeated_at_its_own_address`.

## Cost
A server that redirects its downloads to another host no longer works. The message names the address.
