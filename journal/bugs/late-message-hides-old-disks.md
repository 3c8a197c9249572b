# A late message hid that a region's disks were old

## How it showed

Now and then, in the simulator, one replica of a region that had come back from backups said `uncompared`, and not `old copies`. The first points an operator to `meridian vouch`, which is wrong for old disks.

## Cause

A message from the group's last leader, sent before the region stopped, arrived after it had restarted. The replica took the sender for its leader for the next three seconds, and a replica with a leader was never called old.

## Fix

A replica that the other regions have outrun is also called old if no member has told this boot that it has been checked. A live leader does so within a round trip.

## Test

`a_late_message_from_a_dead_leader_does_not_hide_that_the_disks_are_old` in [`restarts.rs`](../../testing/sim/src/restarts.rs).

## Cost

None.
