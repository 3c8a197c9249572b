# A region that has been given up, and still runs, gives `regional` acks

## How it showed

By argument, from the runbook: an operator rebuilds a region on new machines while the old ones run on out of reach. Their `regional` acks are never merged.

## Cause

The old region hears from nobody, exactly as in any cut. Promise 5 requires it to take `regional` writes then, for however long the cut lasts.

## Fix

None is possible, and no promise is broken. Only a message could tell it that it has been given up, and at the first one it drops its log. A lease would stop it, but would stop every cut-off region too.
Promise 1 says that a `regional` ack does not survive its region's destruction, and `meridian rebuild` is the operator's word that it has been destroyed. The bookmarks of those acks are refused.

## Test

`a_region_that_was_given_up_has_its_bookmarks_refused_and_drops_its_log_when_it_hears` in [`restarts.rs`](../../testing/sim/src/restarts.rs) holds what can be held. The simulator's [disasters](../../testing/sim/src/disaster.rs) have parts of the old region survive, and its disks turn up later.

## Cost

None.
