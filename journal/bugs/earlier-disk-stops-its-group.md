# earlier-disk-stops-its-group

**This is now a stated rule,** the second exception to promise 19: the group waits, `status` says so, and `meridian vouch` ends that. Emptying the folder no longer does. See [missed-boots](../missed-boots.md).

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

[`crates/replication/tests/replicas/replaced.rs`](../../crates/replication/tests/replicas/replaced.rs). `a_group_with_an_earlier_disk_and_a_restart_waits_until_it_is_vouched_for` and its neighbours show the wait and its end,
and `a_replaced_machine_has_no_vote_after_a_restart_either` is the other story.
`a_group_that_must_wait_has_the_same_disks_as_one_that_need_not` tells both, and finds the three disks equal, byte for byte.

### Seed 1020497

A hub is given a known copy of its disk. Before it starts, that folder is backed up. It starts and is registered, and is then given a known copy of the backup, just as its region restarts.
The backup has the very files of the first copy, which never ran on the new disk. So this is the same bug, and `so_has_one_that_must_wait_beside_a_known_copy` finds its three disks equal to those of a story that loses an acked write.

The seed is `a_region_restarts_just_as_a_hub_gets_its_second_old_disk` in `testing/sim/tests/seeds.rs`. A change to a role may redraw it, so a story in `testing/sim/src/restarts.rs` builds its situation on purpose:
`a_region_that_restarts_with_a_hubs_backup_from_before_its_move_waits_until_it_is_vouched_for`.

## Cost

The group takes no writes until an operator has acted.
