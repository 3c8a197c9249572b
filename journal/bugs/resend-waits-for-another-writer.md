# After a cluster is put back, a resend waits for some new write

## How it showed
An independent test of the clients and connectors put a whole cluster back to older disks. A request in doubt stayed `unknown` until another client wrote.

## Cause
A gateway holds a resend until the head has reached its stamp (`has_reached`, in `gateway/stamps.rs`). This stamp names a lost position, and the log skips those only with its next entry.

## Not fixed yet
No fix has been built. That wait is part of what keeps a forgotten id from running twice, so it is not to be loosened without the simulator's sweeps. Either a stamp below the present timeline's first position counts as reached, or a new timeline begins with an empty entry.

## Test
Expected to fail: `test_a_resend_is_the_first_write_after_a_cluster_is_put_back`, in `testing/interop/test_settling.py`.
