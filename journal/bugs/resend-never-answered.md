# A resent transaction was never answered at a gateway that could not hear its sequencer's leader

## How it showed

One link failed in one direction, from the sequencer's leader to a gateway. New transactions went on there, but a resend of
one that had its verdict got no answer for as long as the link was down. An independent review met it in one of 1,000
fresh seeds of those that break links.

## Cause

A leader that knows a resend's first verdict sends it straight to the gateway, and keeps the resend out of the log. It
went on doing so, since it still heard that gateway. The gateway had found a way round through another hub, but verdicts
do not take that route.

## Fix

A resend that came by such a detour goes through the log, so every certifier answers it.

## Test

`testing/sim/src/progress/two_regions.rs`: `a_resend_is_answered_at_a_gateway_that_cannot_hear_its_leader`.

## Cost

A resend that takes a detour waits for a commit, as a new transaction does.
