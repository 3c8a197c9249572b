# A gateway that restarts in a second cut has no snapshot

## How it showed

An independent review cut a region off for 80 s, let it back for 4 s with no plain writes reaching its stripes, and cut it off again. A gateway that then restarted took `regional` writes, but answered no read, against promise 5.
The region's other gateways went on serving their snapshot.

## Cause

The hubs had [skipped to a checkpoint](../rejoin-from-a-checkpoint.md), and so forgotten their old position. They announce no new one until their stripes have what was skipped, which the second cut prevents.

## Not fixed yet

A hub could keep the checkpoint aside, and its old position, until its stripes are ready.

## Test

`even_at_a_gateway_that_restarts`, in `testing/sim/src/progress/long_cuts.rs`, is expected to fail.
The story beside it used to pass even if hubs did not wait: its cut had no plain writes, and narrow links did not keep batches from the stripes.

## Cost

None.

[A patch](../deferred-rebase.patch) passes the story. It has had no sweep, and a stale deferred rebase could pause copying for ever.
