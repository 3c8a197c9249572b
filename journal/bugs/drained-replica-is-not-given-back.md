# A drained replica is not given back while a disk hangs

## How it showed
An independent test of changing machines hung one replica's syncs while another of its group drained. The region acked nothing for the 75 s that were tried, and `vouch` did not help.

## Cause
A replica that cannot sync still reports that it is refilled, so its group counts as whole.

There is a second cause. The others [suspend](../second-restart.md) a replica as it drains, so it counts again only once both have synced its return.

## Fix
The steward gives the replica back once its group's commit index has stood still for 10 s. It puts the next try off for `--repair-after`, since a report does not say whose disk hangs.

## Test
`a_drained_replica_is_given_back_while_its_group_commits_nothing`, in `crates/steward/src/tests/waits.rs`.

## Cost
A group whose commits take over 10 s cannot move a replica.

## Not fixed yet
The case that showed this still acks nothing: the replica is back, and suspended. `vouch` waives a suspension only in place of a member that has stopped, since one that runs could sponsor an old disk.
Waiving it beside a running member needs a status that says how far each has synced, that member's confirmation that it has stopped sponsoring, and the model check. [Part of that](#what-was-tried) was built.
`vouch_lets_a_drained_replica_take_the_place_of_one_whose_disk_hangs`, in `testing/sim/src/changes/blackouts.rs`, is expected to fail.

## What was tried
`vouch` was made to waive a suspension while all three members answer. It told both survivors to stop sponsoring, and then all three to count the suspended one. So it need not know whose disk hangs.
On real nodes, the case that showed the bug then acked again, in the one run.

It was not kept, because the command learns only that a node has accepted an order, and not that its replica has obeyed. In the replicas' harness, the other two commit a record without a survivor, and one of them is then put back:

| the survivor that runs on | result |
|---|---|
| has obeyed | The group waits. |
| has not | It sponsors the old disk, and the group goes on without the acked record. |

The node with the hung disk is the likeliest to be slow to obey. What is missing is a status that shows the waiver, for the command to wait for.
Under this change the simulator's test found the replica stopped ten moments after the word, probably by the move's next try. A fix must have it wait for the registration instead.
