# A late sync notice committed records that no disk had

## How it showed

Seed 245300436 was the one failure in 9,800 fresh seeds on 6e1b48ee. A stripe's new leader called its first two records committed in the turn that it was elected. An ack could have rested on that.

## Cause

The region had come back from snapshots of term 1. Before that it had reached term 2, and a notice from that term's leader arrived after the restart: synced through 53, committed through 52.
The restored group then elected a leader for term 2 again, which took the notice for its own term's.

Appends and acks were already safe from this, since each names the boot that it is sent to. A notice named no boot, only an incarnation, and both branches give out the same ones.

## Options

- *Name the receiver's boot,* as appends do. Followers notify each other, and do not know each other's boots.
- *Count no notice until this replica is registered.* That changes no message, but only narrows the gap.
- **Name the leader's boot** (chosen). A notice counts only if that boot has addressed the receiver's. Whoever has a leader's records has been addressed by it.

## Votes too

An independent review of that fix found the same fault in votes and pre-votes. The library puts the sender's commit index in them, and a receiver that has a record of that index and term commits it.
That index is now ignored unless the message names the receiver's boot. The review's two tests of this failed first.

## Test

`a_late_sync_notice_from_a_lost_branch_commits_nothing`, in [`old_disks.rs`](../../crates/replication/tests/replicas/old_disks.rs), failed first. The seed is replayed too.

## Cost

A notice grows by up to ten bytes.

Three simulator stories that passed on a1d8b806 missed a limit of time with this fix. None gave a wrong answer. We take them for thin margins that a new draw has crossed, but did not trace them,
and one change to admission lies between too. Each keeps its seed and its limit in a test that is expected to fail, beside one that holds the rest of the story.
In that one the missed limit is looser: 7.2 s for seed 122, 0.4 s more for the rejoin's verdicts and `global` acks, and 262 ms after the burst.

They have [since been traced](../loosened-tests.md#three-limits-of-time), to three causes that have nothing to do with notices.

| story | missed | known issue |
|---|---|---|
| a congested leader | promise 19's bound, in one seed of 180 | [congested-leader](congested-leader.md) |
| a rejoin over a full link | that bound, by 0.3 s | [first-verdict-after-a-rejoin](first-verdict-after-a-rejoin.md) |
| a long burst | 250 ms for the longest wait afterwards, by 5 | [commits-collapse](commits-collapse.md) |
