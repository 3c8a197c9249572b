# In a cluster of one region, `vouch --stopped` ended no wait

An independent attempt to break [the fix of `vouch`](true-vouch-then-old-disk.md) found it. That fix caused it, and no release had it.

## How it showed
One of three nodes was stopped, another died, and the first came back. `meridian vouch east --stopped east-1` succeeded, and the region still acked nothing.

## Cause
With one region, the merger is a group of three and suspends its members too. A hub gave one waiver to both its groups, with the sequencer's last index and term.
The merger's suspension was at a later index, and so stayed. Had it been at an earlier one, it would have been waived by another group's term.

## Fix
A waiver says which of a hub's groups it is for, and each is made from that group's own status.

## Test
`test_a_suspended_node_takes_the_place_of_a_dead_one` in [`test_vouching.py`](../../testing/interop/test_vouching.py).

## Cost
One more command for each hub, in a cluster of one region.
