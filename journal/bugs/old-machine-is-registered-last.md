# A replaced machine that had just restarted can leave its group with no leader

## How it showed

In simulator seed 500090012, the whole cluster restarted, and a hub was replaced before it had been registered again. The old machine ran on for a while. Then the other two hubs of its region restarted,
and their sequencer never had a leader again. Nothing was lost.

## Cause

The successor was [registered](../../crates/replication/src/group/registrations.rs) first. The old machine, which was still asking, was then heard by the leader, which appended a registration for it too. That never committed, but
a replica stops counting a member's earlier process as soon as such a record is in its log.

With two members unregistered, an election needs all three. The one with the longest log does not count the successor, and the old machine is gone. The successor has not seen that record, so `status` says only that there is no leader.

## Now a stated rule

Nothing tells the successor from a replaced machine whose real successor is out of reach, and counting that [can overwrite an acked write](restarted-replaced-machine.md). So this is the second exception to promise 19.
The successor now learns from its peers that it has no vote, `status` asks for `meridian vouch`, and that ends the wait. See [missed-boots](../missed-boots.md).

## Test

In `crates/replication/tests/replicas/replaced.rs`: `a_group_that_began_to_register_a_replaced_machine_waits_until_it_is_vouched_for`.
