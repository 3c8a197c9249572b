# A watch on a cut-off gateway reported progress for ever

## How it showed

One gateway's machine was cut off from its region, which went on. Its watches sent `progress` at a frozen position, so no client failed over.

## Cause

A wait for events that timed out was answered as an idle log, whatever the gateway knew of its own state.

## Fix

Only a gateway that hears from its region, and whose region is open, says that the log is idle. Any other refuses, once it has given all the entries that it has. That includes a
region that is cut off: a machine with a gateway and a hub cannot tell its own isolation from its region's. Both client libraries already wait out refusals, and try other gateways.

It refuses as soon as it knows. At first it did so only when the call timed out, which the Rust client takes for a timeout: it asked the same gateway again. An independent review
cut off a machine with a hub and a gateway, and 5 of 12 `meridian watch` commands stayed frozen; with the region cut off, all 12 did.

## Test

- `crates/roles/tests/gateway/isolation.rs`: `a_watch_is_told_that_the_log_is_idle_only_by_a_gateway_that_would_hear_of_more`, `an_idle_watch_in_a_region_that_is_cut_off_is_refused_in_time_to_try_another`
- `testing/interop/test_resends.py`: `test_a_watch_leaves_a_region_that_is_cut_off_or_else_waits_for_it`

## Cost

In a cut-off region, a watch over HTTP or gRPC now ends with `refused` after its timeout, where it used to stay open.
