# At round trips of 2 s, a second election missed promise 19's bound

## How it showed

About one seed in 1,000 of those that break links stalled a gateway for longer than 3 s and five round trips. Every
round trip had jumped to 2 s, just as a stripe in the leader's region lost its way abroad. Forced, that pattern missed
the bound in 46 runs of 48.

## Cause

The jump takes one round trip, and an election with its first commit takes three. That leaves room for one hand-over,
and not for a leader that fails or a vote that splits.

In that pattern, a hub of the old leader's region won, and inherited folds that no gate abroad would admit. It knew of
its obstacle by then, but stood aside only for a voter with as long a log, and none of the fit ones had that. Traces of
other forced patterns showed five more ways to lose a round.

## Fix

- Hubs that hear no leader tell each other where their logs end, so each knows whether it could win. A winner whose
  obstacles have grown therefore stands aside for a fitter voter even if its log is shorter.
- That voter stands in a term of its own. Two that were invited at once used to split the vote.
- It keeps its win, so there is no second hand-over.
- A voter that takes part in a pre-vote drops the old leader's appends that wait at its gate. They used to be admitted
  later, and end its campaign or make its log too long for its vote.
- A request for a vote, which comes only once, is no longer ignored because a fallen leader's heartbeats are still
  arriving by a slow link.
- A candidate outbids only a rival that is less fit. It used to unseat a good one just as that won, and then lose.

We also tried letting any voter with a longer log outbid a candidate that seemed unable to win, and ignoring a fallen
leader's late appends. Each mended no pattern that we traced, and one failed with it, so neither was kept.

The forced pattern then passed 48 runs of 48 with a second to spare. Forcing the jump on 500 random patterns, and a dead
leader with many broken links on 400, gave no miss in the first call after the fault. That is a sample and no proof: an
obstacle that shows only once its leader has begun to work still costs a whole second election.

### Catching a voter up

An independent review ran 1,000 fresh seeds, and one still lost its elections. East's machines lost each other, so its hubs
voted but their gates admitted nothing, just as west moved to 2 s from central. Central's leaders were elected at once,
and each stepped down before west had the folds that it inherited. The library sends one small message and waits for its ack,
and a rejection sends it back to that. On a network that reorders messages, nearly every burst was rejected.

Sending all the inherited folds at once, and keeping a leader while acks advance, had not mended that. These together did:

- A voter of the merger keeps waiting appends in the log's order. One that leaves a gap waits 25 ms for those that it overtook.
- The merger's leader never probes for longer than until the first vote, ack or rejection. Each says where the voter's log
  leaves its own, and it sends all the rest at once ([`streaming.rs`](../../crates/replication/src/group/streaming.rs)).
- For a round trip after that, it ignores rejections that point no further back. They answer what it sent before.

This showed another fault. Where every disk took 1.5 s to sync, a leader whose syncs were merely out of step took its disk
to have fallen behind, and handed over. A disk is now given as long as the quorum takes, up to 3 s.

### After a detour has been found

With regions 2 s apart, one region lost, and all but one link between the others lost at the same moment, 5 runs of 60 missed the bound by about a second.
[Finding the detour](one-link.md) takes 5 s of the 13, and a pre-vote, a vote and a commit take 6. In each trace the winner then stood aside, which costs 3 s more, because no quorum was ready for its region's blocks.
That was true of every voter. The cut had only just ended, and blocks take two round trips to be offered, asked for, sent and reported.

So for three round trips after a detour has ended a cut, nobody counts as lagging ([`merge_lag.rs`](../../crates/log/src/merge_lag.rs)). Two were too few in one run of 120. In 150 runs there was then no second election that missed the bound.

### An invitation that came too late

One fresh seed in 1,000 lost a round another way. A slow leader's last appends reached one hub in each region during the pre-vote. A winner with the shorter log stood aside for a voter whose log was as short, and which
knew by then that it could not win. It stood all the same, and its term ended the pre-vote of a hub that could. Such a voter now declines, unless it is its leader that asks.

### Two more waits on a new detour

- A leader that had stepped down was still heard for seconds, by a slow link, so its voters ignored pre-votes. Its word that it has no leader comes sooner, by the detour, and now ends its lease.
- A request for batches comes with a detour's first echo, a moment before bulk data could take it. They now go by it as soon as their receiver is heard that way and by no other.

In 100 runs of that pattern, the two that had come within a hundredth of the bound now take three quarters of it, and the one that had missed it passes. But another now misses it by 0.15 s, because a different
region wins its election. So this has not been shown to make a miss rarer.

We also had a follower ask its source to start again as soon as a detour to it came into use. In the run that we traced, the gap showed at the same moment, so that was not kept. It is the sender that learns of the detour first.

### Not fixed yet

Two of those 150 missed it with no election at all, by 0.05 and 0.3 s. In the one that we traced, all three regions were up, and the last link joined one of them to the region that did *not* have the leader. The detour took 5.8 s to find.
The blocks were then asked for, crossed twice, and were committed, and the verdict crossed twice: seven crossings more. No fix has been tried. A route could be used before its echo has come, which would save a round trip.

A later sweep had one miss in 2,000 of the other kind (seed 750090266). Every round trip jumps to 2 s as forty links break, with a machine down, a disk slow and another full. The merger elects a leader after 5 s, and another 6 s later,
which leaves too little of the bound of 13 s for a commit. We have not traced why the first gave way.

That seed later passed, but only because it had come to draw another pattern. So an independent review forced the jump beside other faults, 12 seeds each. Broken links with a dead leader or slow disks gave no miss.
With a hub in each region starved of another's blocks, and no link broken, there was none either. With both that and half of the links broken, 4 of 12 missed the bound. Those have not been traced.

#### A region that is left out by the winner

Seed 267 of `one_good_link_between_two_distant_regions` misses the bound of 13 s, and has no verdict yet 0.24 s later. All three regions are up. East leads, and keeps one good link to west and none to central. Some of its other links still work one way.

| s after the fault | what the trace shows |
|---|---|
| 2.3 | The leader lacks a quorum, and hands over to a hub in east that has yet to find that it lacks one too. |
| 3.3 | That hub's request for votes reaches central, whose hubs enter its term. Two of them have a fold that west lacks, so they have refused west's pre-votes. |
| 5.6 | Central has waited for that campaign to win, and only now begins its own pre-vote. |
| 7.0 | East has found the detour, and stands in term 26. Central stands 0.7 s later in term 24, and loses. |
| 10.0 | West commits under east. Central's hubs get no fold from east, and copy verdicts only from each other. |
| 11.2 | They have seen west's offers, and ask west. |
| 13.2 | The first verdicts arrive. |

**A wrong guess:** that the useless hand-over was to blame. We had a leader that lacks a quorum hand over to nobody in its own region. Central then stood 1.6 s sooner, but east still outbid it, and the seed still failed. That was not kept.

After a later redraw, seed 294 took the same steps, and missed by 0.21 s. A hub whose neighbours have had no new verdicts for three round trips now follows a distant hub before that has more to offer. This applies only where the round trip is a second or more.

| option | seed 294 |
|---|---|
| Ask a distant hub as soon as it offers more, with no grace. | It missed by 2 ms, since asking takes a round trip. |
| Follow one beforehand, after four round trips. | It missed by 0.21 s. The rule applied only as the first offers came. |
| **Follow one beforehand, after three.** | It passes. |

## Test

`testing/sim/tests/grey.rs`: `a_stripe_that_is_muted_as_every_round_trip_jumps_to_two_seconds`. The other five causes
were found in sweeps, and have no test of their own. `testing/sim/src/progress/two_regions.rs`:
`a_near_region_votes_but_accepts_no_fold_as_the_other_moves_away`. `crates/replication/tests/replicas/slow_disks.rs`:
`slow_disks_elect_a_leader_and_keep_it`. `crates/replication/tests/replicas/rivals.rs`: `one_that_knows_it_cannot_win_declines_a_candidates_invitation`.
`crates/log/tests/merge_lag.rs`: `nobody_lags_until_a_detour_that_ends_a_cut_has_had_time_to_carry_the_blocks`. `rivals.rs` also has `the_late_heartbeats_of_a_leader_that_has_resigned_hold_up_no_pre_vote`, and `crates/replication/tests/router.rs` has `batches_take_a_detour_as_soon_as_their_receiver_is_heard_by_it`.
What is left is shown by `half_the_links_break_as_every_round_trip_jumps_to_two_seconds`, in `grey.rs`, which is expected to fail. `one_good_link_between_two_distant_regions`, in `grey.rs`, failed in one run of 75.
It passed all its 500 once [leaders were judged by their oldest record](../a-return-under-load.md#a-congested-leader). Which change did that was not traced.
Later changes redrew them, and seed 267 now runs as `a_distant_region_has_no_good_link_to_the_winner_of_a_second_election`, which is expected to fail.
They have since been redrawn again. That seed no longer stalls, so it is back among the 500. Seed 294 then showed its cause, and `crates/replication/tests/replicas/choosing.rs` tests the remedy.

## Cost

One more field between hubs, in version 5 of the `peer` format. A voter that drops appends of a leader which turns out
to be alive is sent them again, a round trip later. A lost append is noticed 25 ms later, and all that followed it is sent
again at once, up to 256 messages. A hub that really is starved of blocks just after a detour has ended a cut is passed over two round trips later.
Until a new detour's first echo, batches are sent both by it and by the broken link.

Seed 750900599 passes the bound by 0.4 s, with round trips of 1.3 to 2 s and many broken links. It was not traced, and is filed here by its likeness. It has passed since [failures are noticed sooner](../faster-failover.md), which may only have redrawn it, and stays in `seeds.rs`.
