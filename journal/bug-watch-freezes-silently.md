# A watch on a cut-off gateway reported progress for ever

## How it showed

One gateway's machine was cut off from its region, which went on. Its watches sent `progress` at a frozen position, so no client failed over.

## Cause

A wait for events that timed out was answered as an idle log, whatever the gateway knew of its own state.

## Fix

Only a gateway that hears from its region, and whose region is open, says that the log is idle. Any other refuses, once it has given all the entries that it has. That includes a
region that is cut off: a machine with a gateway and a hub cannot tell its own isolation from its region's. Both client libraries already wait out refusals, and try other gateways.

## Test

- `crates/roles/tests/gateway/isolation.rs`: `a_watch_is_told_that_the_log_is_idle_only_by_a_gateway_that_would_hear_of_more`

## Cost

In a cut-off region, a watch over HTTP or gRPC now ends with `refused` after its timeout, where it used to stay open.
