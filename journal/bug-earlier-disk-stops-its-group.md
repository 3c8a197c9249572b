# earlier-disk-stops-its-group

## How it showed

In the simulator, after [restarted-replaced-machine](bug-restarted-replaced-machine.md) was fixed. A member that had moved to a new disk was started from a backup of its earlier one, and another
member restarted before the group had taken it in. All three were up, with one bad disk, and the group had no leader until that folder was emptied. It should need no operator.

## Cause

The earlier disk counts for nothing, and the other two are no quorum while one of them is unregistered.

## Fix

**An earlier disk that is known to be a copy now counts as an empty one** ([`inbound.rs`](../crates/replication/src/group/inbound.rs)). That is a folder restored from a backup, or one started with `--restored`.
It has no vote, but shows which disk is the bad one, so the other two elect a leader and take it in. That is what the operator used to get by emptying it. It shows nothing if another voter is on a copy too.

A replaced machine is still fenced, restarted or not, if it was ever registered on the disk that it has. One that is started with `--restored`, or was replaced before it had caught up from a copy, now passes for its member's bad disk,
just as one that had yet to fill an empty disk always has. It is a second bad disk then, and costs a write only beside a third member's old disk, with the successor out of reach.

### What is left

**No safe fix is possible** for the earlier disk itself, or a snapshot of it that is not declared. The three see exactly the same disks and messages in another story: the earlier disk is the replaced machine, restarted; its successor is out of reach; and the member
that restarted has an old disk, and has lost a record that it committed with the successor. To go on there overwrites an acked write. Only the operator knows whether the successor's disk still exists.

The other story is not two bad disks among the members' own: the successor's is good, and merely out of reach. Nor does anybody else hold evidence. The lost record may have given a `regional` ack in a cut-off region,
so no mirror has it. The member that ran on may have heard nothing in either story, and only a clock could say that this was too short for an election. The sequencer knows what a *stripe* has acked, but
nobody is sure to know what a sequencer has: the one stripe replica that it told may have restarted.

A lost write is worse than a wait, so the fix that caused this stays. `status` says to start the node from its newest disk, and to use `--restored` only if that is gone.

## Test

[`crates/replication/tests/replicas/replaced.rs`](../crates/replication/tests/replicas/replaced.rs): `a_group_goes_on_with_a_known_copy_of_that_disk` and `a_known_copy_of_an_earlier_disk_helps_to_overwrite_nothing`.
In the simulator, `a_backup_of_a_replaced_machine_stops_no_group_though_another_machine_restarts`. Expected to fail: `a_group_goes_on_with_one_members_earlier_disk_while_another_restarts`.
`the_earlier_disk_says_why_and_the_group_goes_on_once_it_is_emptied` shows the way out, and `a_replaced_machine_has_no_vote_after_a_restart_either` is the other story.
`a_group_that_must_wait_has_the_same_disks_as_one_that_need_not` tells both, and finds the three disks equal, byte for byte.

The simulator's operator (`Nemesis::empty_if_refused`) empties such a disk only if it was not declared, and its group can never have a leader again: all three are up, and another is unregistered. A merger that spans regions is never excused.
Otherwise the group must take it in by itself.

## Cost

With an undeclared disk, the group takes no writes until an operator has acted.
