# `status` called an intact disk old, and advised a rebuild

## Who found it
An independent test of durability.

## How it showed
A machine came back a few seconds after its neighbour had died. `status` said `Old disks`, and named `rebuild`, which gives up unmerged `regional` acks. `vouch` would have done.

## Cause
The replica lacked what was written while it was down, and had no leader. [An earlier fix](lagging-replica-hides-vouch.md) excused that only beside a neighbour that had restarted too.

## Fix
It is also excused beside one that is registered and lacks nothing. That goes by the group's state, and not by whichever trouble the neighbour reports first.

## Test
[`restoring.rs`](../../crates/cli/tests/processes/restoring.rs): `a_suspended_replica_takes_the_place_only_of_one_that_is_said_to_be_stopped` reads the advice, beside a paused node and a dead one, and follows it. `vouch` then asks for `--stopped`; with that, the first reproduction passes too.

## Cost
None.
