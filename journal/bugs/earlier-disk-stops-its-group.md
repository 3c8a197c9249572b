# earlier-disk-stops-its-group

## How it showed

In the simulator, after [restarted-replaced-machine](restarted-replaced-machine.md) was fixed. A member that had moved to a new disk was started from a backup of its earlier one, and another
member restarted before the group had taken it in. All three were up, with one bad disk, and the group had no leader until that folder was emptied. It should need no operator.

## Cause

The earlier disk counts for nothing, and the other two are no quorum while one of them is unregistered.

## Fix

**No safe fix is possible.** The three see exactly the same disks and messages in another story: the earlier disk is the replaced machine, restarted; its successor is out of reach; and the member
that restarted has an old disk, and has lost a record that it committed with the successor. To go on there overwrites an acked write. Only the operator knows whether the successor's disk still exists.

A part of it was fixed, and the fix was undone. An earlier disk that was known to be a copy, from a backup or by `--restored`, counted as an empty one, and its group went on. But a replaced machine can be on a copy too,
and an independent review lost an acked write that way. `nor_has_one_that_comes_back_on_a_known_copy` now guards against it.

The other story is not two bad disks among the members' own: the successor's is good, and merely out of reach. Nor does anybody else hold evidence. The lost record may have given a `regional` ack in a cut-off region,
so no mirror has it. The member that ran on may have heard nothing in either story, and only a clock could say that this was too short for an election. The sequencer knows what a *stripe* has acked, but
nobody is sure to know what a sequencer has: the one stripe replica that it told may have restarted.

A lost write is worse than a wait, so the fix that caused this stays. `status` used to advise emptying the folder outright, which in the second story loses that write. It now says to start the node
from its newest disk, and to empty the folder only if that is gone.

## Test

[`crates/replication/tests/replicas/replaced.rs`](../../crates/replication/tests/replicas/replaced.rs). Expected to fail: `a_group_goes_on_with_one_members_earlier_disk_while_another_restarts` and `a_group_goes_on_with_a_known_copy_of_that_disk`.
`the_earlier_disk_says_why_and_the_group_goes_on_once_it_is_emptied` shows the way out, and `a_replaced_machine_has_no_vote_after_a_restart_either` is the other story.
`a_group_that_must_wait_has_the_same_disks_as_one_that_need_not` tells both, and finds the three disks equal, byte for byte.

The simulator's operator (`Nemesis::empty_if_refused`) empties such a disk only if its group can never have a leader again: all three are up, and another is unregistered. A merger that spans regions is never excused.
Otherwise the group must take it in by itself.

### Seed 1020497

A hub is given a known copy of its disk. Before it starts, that folder is backed up. It starts and is registered, and is then given a known copy of the backup, just as its region restarts.
The backup has the very files of the first copy, which never ran on the new disk. So this is the same bug, and `so_has_one_that_must_wait_beside_a_known_copy` finds its three disks equal to those of a story that loses an acked write.

The simulator's operator does not act, since the backup was not taken from a replaced disk. For a time the simulator labelled it as one that was, and the seed passed only because that disk was then emptied.
That excused a stall, so it was undone. Both the seed, `a_region_restarts_just_as_a_hub_gets_its_second_old_disk` in `testing/sim/tests/seeds.rs`, and a story that builds its situation on purpose,
`a_region_that_restarts_goes_on_with_a_hubs_backup_from_just_before_its_move` in `testing/sim/src/restarts.rs`, are expected to fail. A change to a role may redraw the seed, but not the story.

A backup that is taken after the node has started on its new disk, but before it has been registered there, is refused in the same way: `a_group_goes_on_with_a_copy_from_before_a_move_was_taken_in` is expected to fail.
The files could record each disk that they start on. But such a copy would then vote beside an old disk while its original is out of reach, and lose a write that is safe now. The simulator's operator does not excuse that case either.

## Cost

The group takes no writes until an operator has acted.
