# A restored region used numbers again that an absent holder had

## How it showed

Only one machine in east had received west's newest records, and it was down when west came back from snapshots without `--restored`. West [compared its log](restored-region-forks-log.md) with the
other holders, and went on. When the machine returned, its stripe replica stopped until it was emptied, and nothing kept its neighbours from copying its tail or its hub from voting with it.

## Cause

West cannot wait for every holder, or any dead machine would keep a region down after a power cut. It sees the same in both cases, so it must use those numbers again. But mirrors, the gate and the
check for old disks all knew records only by number.

## Fix

- Each `Records` message of a region's log names the fingerprint of the tape before it, and a mirror refuses one that does not continue its own copy. So a lost tail is neither copied nor built on.
- A fold names each region's blocks by fingerprint too, and the gate refuses one over other blocks. A hub with a lost tail can neither vote with it nor have it folded.
- **Only a committed fold makes a mirror drop records,** since no holder, not even the origin, can tell which branch is right. A stripe replica cuts back to the start of the first run that it does not
  hold as named. A hub goes on from its last verdict batch, which stands in for the blocks before it. Both then fetch the rest, with no operator, even while the origin is away.
- A group that has been checked and has gone on no longer stands down because a lone holder offers more. At a later restart, such a holder is waited for, and not taken as proof of a fork.
- The holder may return before any of the region's new records has reached its neighbours. They cannot refuse its tail then, since the region may as well have died, and so the *old* branch is folded. So
  **after a comparison that lacked a holder, a region gives no `regional` ack until a new block of its own has been folded.** Such a stripe has nothing sealed until most holders in some other region have a new batch. Its leader proposes one for the purpose: an independent review found that Raft's empty records would not do, since a branch that also began with a restart has the same ones. If the old branch wins, the region must be rebuilt, as if the holder had answered
  in time, and no ack is lost. A stripe replica of that region that has stopped, and whose folder was not emptied, used to hold up the rebuild. It now drops its batches like any other.

The gate also had to stop [counting batches by number](gate-counts-by-number.md).

## Test

[`restarts/lost_tails.rs`](../../testing/sim/src/restarts/lost_tails.rs), with tails that are shorter and longer than what replaces them, and with either branch winning; and `a_mirror_never_passes_off_a_lost_tail_as_the_log` in
[`divergence.rs`](../../testing/sim/src/divergence.rs), which used to expect the replica to stop.

These replace `a_restored_region_uses_no_number_again_that_an_absent_holder_has`, which demanded what promise 19 forbids: that the region wait for a machine that is down. The oracle is now told which holder was away.
It still requires that nothing folded is lost and that no other holder ever writes a lost record, and in the end that every disk has only final ones.

## Cost

After a power cut, while a hub or stripe replica elsewhere is down, a region's `regional` acks wait for its first new records to be folded, and so for any backlog. If it is cut off in that moment it waits on, and `status` names `meridian vouch`.
One record is hashed for each `Records` message, and one block of each region for each fold that a hub takes; the time was not measured. A fold and a verdict batch are about 30 bytes longer.
New versions of the `peer`, `records` and `checkpoints` formats.

## Can it fork the global log?

The runbook went on saying so after this fix, while the fault model said that it is survived. The fault model is right. The stories above cover a dead node that alone has the end of the *region's* log.
`an_undeclared_restore_beside_a_dead_node_that_has_the_last_folds_forks_nothing` covers the end of the *global* log. The last folds rest on the restored region and on two hubs of another, of which one is dead and one cut off.
Nothing is decided until one of those is back, since a region with no registered hub counts only beside a majority of every other.
