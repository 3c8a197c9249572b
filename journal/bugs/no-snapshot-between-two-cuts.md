# A gateway that restarts in a second cut has no snapshot

## How it showed

An independent review cut a region off for 80 s, let it back for 4 s with no plain writes reaching its stripes, and cut it off again. A gateway that then restarted took `regional` writes, but answered no read, against promise 5.
The region's other gateways went on serving their snapshot.

## Cause

The hubs had [skipped to a checkpoint](../rejoin-from-a-checkpoint.md), and so forgotten their old position. They announce no new one until their stripes have what was skipped, which the second cut prevents.

## Fix

A hub that has a position asks for no checkpoint, and obeys none, until each stripe has a replica that has fed all that it would skip. Meanwhile it goes on telling gateways its old position, and their grants.

An earlier patch kept the checkpoint aside and stopped copying while it had one. A stale one could have stopped that for ever. This keeps nothing, and goes by what the other hubs offer now.

## Test

`even_at_a_gateway_that_restarts` and `a_region_serves_its_snapshot_though_its_hubs_restart_between_two_cuts`, in `testing/sim/src/progress/long_cuts.rs`.
The story beside them used to pass even if hubs did not wait: its cut had no plain writes, and narrow links did not keep batches from the stripes.

## Cost

The checkpoint crosses after the stripes' wait, and not during it.
