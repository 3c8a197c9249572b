# A resharded store that restarts in a cut waits for its hubs

## Who found it
[An independent check of edition 3](../check-of-the-third-edition.md#limits-that-were-seen).

## How it showed
A region was cut off, and two of its hubs were dead. A key-value store that a reshard had built was restarted, and reads failed, where 0.3.0 served the last snapshot, as promise 5 says.

## Cause
A store that a change of configuration has made answers only once most of its region's hubs have confirmed that configuration, which may be of a lost branch of the log. A restart forgets the confirmation.

## Not fixed
A confirmation that was saved would also survive a rollback of the hubs' disks, which is the case that it guards against.

## Test
Expected to fail: [`a_resharded_store_that_restarts_in_a_cut_serves_beside_two_dead_hubs`](../../testing/sim/src/progress/resharded.rs). The same story passes without the reshard.
