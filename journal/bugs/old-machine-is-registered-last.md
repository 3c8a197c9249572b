# A replaced machine that had just restarted can leave its group with no leader

## How it showed

In simulator seed 500090012, the whole cluster restarted, and a hub was replaced before it had been registered again. The old machine ran on for a while. Then the other two hubs of its region restarted,
and their sequencer never had a leader again. Nothing was lost.

## Cause

The successor was [registered](../../crates/replication/src/group/registrations.rs) first. The old machine, which was still asking, was then heard by the leader, which appended a registration for it too. That never committed, but
a replica stops counting a member's earlier process as soon as such a record is in its log.

With two members unregistered, an election needs all three. The one with the longest log does not count the successor, and the old machine is gone. The successor has not seen that record, so `status` says only that there is no leader.

## Not fixed

No fix has been built. The successor could be counted as though it had restarted, which is what an operator does. But nothing tells it from a replaced machine whose real successor is out of reach. If that successor is a clone,
counting it [can overwrite an acked write](restarted-replaced-machine.md), which today takes a restart of the old machine.

## Test

In `crates/replication/tests/replicas/replaced.rs`: `a_group_goes_on_though_a_replaced_machine_began_to_be_registered` is expected to fail, and `it_does_once_the_successor_is_restarted` shows the way out.
