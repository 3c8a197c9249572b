# After a cluster is put back, a resend waits for some new write

## How it showed
An independent test of the clients and connectors put a whole cluster back to older disks. A request in doubt stayed `unknown` until another client wrote.

## Cause
A gateway holds a resend until the head has reached its stamp (`has_reached`, in `gateway/stamps.rs`). This stamp names a lost position, and the log skips those only with its next entry.

## Fix
A stamp counts as reached if it is no later than the floor of the last fold's timeline, and its request is about to get a position. Every later entry is past that floor.
So the request still takes a later position than its stamp, and once it has, every new stamp is newer. If it is `too_old`, `look_after` is no later than the head.

Beginning each timeline with an empty entry would also do, but would change what every store is fed.

## Test
`a_stamp_that_names_a_lost_position_is_served_since_the_next_entry_will_skip_that`, in `crates/roles/tests/gateway/stamps.rs`; and `test_a_resend_is_the_first_write_after_a_cluster_is_put_back`, in `testing/interop/test_settling.py`.

## Cost
None.
