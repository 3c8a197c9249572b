# A slow disk beside broken links can stall a region past the bound

## How it showed

Two of 2,000 fresh simulator seeds that break and slow links missed promise 19's bound, each with a `global` write in west.

- In 750021013, one of west's machines is down, another has a slow disk, and the links between them take 159 ms. The write had no answer half a second after its bound of 5.2 s.
- In 750021751, a machine in west and one in central have slow disks, and nine links are broken. The write was acked 0.8 s after its bound of 3.7 s.

## Cause

In both, a stripe had lost its leader, so every quorum needed the slow disk. Five things then wasted time.

1. **A late vote was thrown away.** A candidate allows for its own syncs, and cannot know of a voter's. It timed out and asked for
   pre-votes again, and the vote that then came counted for nothing. That lost two elections in the first seed.
2. **A late pre-vote split the vote.** Two requests crossed on a link that had just slowed. One replica withdrew, as it should, but it
   had begun again when the answer to its old request came. That lost another.
3. **A leader that could send and not receive stayed for 1.4 s,** in case [every link had only slowed](slow-links-inside-a-region.md). That was the second seed.
4. **The slow replica won, and handed over because it was slow.** Its successor needed the same disk for the vote and for every commit.
5. **A gateway's backoff outlived the leader that had caused it.** One lost message to the new leader then cost 2.4 s. This showed once we
   forced such patterns.

## Fix

1. A candidate counts votes until it leaves its term or follows somebody. Asking for pre-votes changes neither its term, its vote nor its log, so
   this is as safe as a longer timeout. A voter answers no pre-vote from a candidate whose vote it is still syncing, since that answer could overtake the vote.
2. A replica that has withdrawn for a rival does not count that rival's next pre-vote, once in a term. At first it did so every time, and an
   independent review found a stall in that. When all three have restarted and one link is broken, only one replica can win, and a rival that could not spoiled each of its
   campaigns. The slowest of 200 such elections took 21.7 s. It now takes 1.6 s; with no such rule it took 0.9 s.
3. A follower treats a leader as silent if that says it has no quorum, and for two heartbeats the follower has reached a quorum but not the leader.
4. A leader does not hand over for its stalls while its disk is slow and no quorum can leave it out.
5. The backoff begins afresh with each leader.

Both seeds now pass, with the same patterns as before. Their slowest calls just after the fault took under two thirds of the bound.

We also forced the pattern: a machine dies or receives nothing from its region, a neighbour's disk is slow, and in three runs of ten the region's links are slow too.
Before, 4 runs of 126 missed the bound. With parts of the fix, six of 363 did. Five of those pass with all of it.

### Not fixed yet

The sixth wasted no round. Its one vote waited 0.7 s for the slow disk, and the leader's first record 1 s. The call's own records came after that.
Promise 19's bound has no term for a disk, and each of these syncs may queue behind another. An ack says that two disks have the write, so no design meets
the bound with every disk. One sync could be saved if a new leader took calls before its first record had committed. It would then have to judge request ids by
records that might yet be replaced, so we did not try that.

A later sweep had one more in 2,000 (seed 750090436). East is paused, and west's only quorum has a disk whose syncs take up to half a second. West's sequencer and stripe elect new leaders, and 3 s later the merger changes its own.
A verdict misses its bound of 3.7 s. We have not found why the merger did that.

Seed 750500137 of 3fb97ee0 is like the sixth. A stripe's leader stops hearing its followers, one of which has a slow disk. The other goes on hearing that leader, and the first stands after 0.7 s.
Then the slow disk syncs four things in turn: the vote in 0.75 s, the new leader's first record in 0.64, the write's batch in 0.45 and its block in 0.78. A `regional` ack takes 3.3 s of 3. There is only one election.

## Test

In `crates/replication/tests/replicas/`, by cause:

1. `slow_disks.rs`: `a_vote_that_took_longer_to_sync_than_its_candidate_waited_still_counts` and `no_pre_vote_can_overtake_that_vote`.
2. `rivals.rs`: `two_candidates_whose_requests_cross_on_a_slow_link_do_not_split_the_vote` and `a_rival_that_cannot_win_does_not_spoil_every_campaign`.
3. `deaf_leaders.rs`: `followers_that_reach_each_other_replace_it_without_waiting_for_it_to_step_down`.
4. `slow_disks.rs`: `a_leader_keeps_the_lead_if_every_quorum_needs_its_slow_disk`.

The fifth is in `crates/roles/tests/gateway/denials.rs`: `one_leaders_silence_does_not_delay_a_resend_to_the_next`. The two seeds are in `testing/sim/tests/seeds.rs`.
What is left is shown by `a_quorum_needs_a_disk_whose_every_sync_takes_most_of_a_second`, in `testing/sim/src/progress/two_regions.rs`, which is expected to fail. That last seed now draws another pattern, so nothing shows the merger's needless change of leader, nor that it has gone.

## Cost

No format changes, and no timeout is longer. A leader that has crashed or paused is missed as soon as before, and one that only receives nothing is replaced about 0.7 s sooner.
If a replica withdraws for a rival that then cannot win, it may need one more round of pre-votes, which is up to half a second. After a change of leader, a request that
stays unanswered is resent sooner.
