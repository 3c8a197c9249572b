# A leader is judged by what it could get done

**The problem.** An independent review stopped healthy regions with one or two sick machines, once hubs and stripes were on
separate nodes. Each time some leader had its quorum and could not do its work. Five rules moved a leader (distance,
starvation, lateness, a trailing disk, a full disk), each written for one incident, and none for these. Every timeout
was also a constant, so two regions 640 ms apart could not elect anybody.

**How we know now.** [The simulator](../testing/sim/src/grey/mod.rs) breaks and slows links in any pattern, on random layouts. It works
out who is owed progress [from the pattern alone](../testing/sim/src/grey/liveness.rs), and holds every such gateway to 3 s plus five round
trips. On the old code 118 of the first 400 seeds failed, and 63 of those could not even found their cluster. Three of the review's four
cases failed on 40 seeds of 40. The fourth, a leader 334 ms from everybody, failed on one.

## Options

Only the last was built.

- **More rules.** The review's cases would have taken two, and the simulator's patterns an unknown number.
- **Route every message round a broken link,** as overlay networks do, so that a partial partition is no partition. It needs link state among
  all nodes and up to three hops, and does nothing for a slow leader or a full disk. And votes would reach a machine that has lost its address.
- **One measure of [fitness](../crates/protocol/src/fitness.rs), and a relay for gateways alone.** Chosen.

It is enough because quorums overlap. If some machines all reach each other and hold a quorum of each group, then any leader hears
one of them, and that one has no obstacle. So the leader can always hand over in one step, and no replica needs to know the whole
pattern. Gateways are the exception, since they are in no group: two may each reach replicas that the other cannot. They
[find their own way](../crates/roles/src/gateway/log/routes.rs), through another replica.

Fitness is obstacles first (no quorum, a disk that cannot write, inputs that are missing), then latency, then lateness. For
the merger, "missing" is measured by [the blocks that a voter could commit](../crates/log/src/merge_lag.rs), so it covers causes that
nobody has thought of. Stretching the paces of a late group is gone: it had never been measured apart.

## Time

Silence needs no scaling, since heartbeats come in a steady stream at any distance. Waits for an answer take
[a measured round trip](../crates/replication/src/links.rs). But five round trips are few, and an election and its first commit took up to
five by themselves. So:

- a vote says where the voter's log ends, and the winner streams to it without probing;
- the merger folds as soon as it is elected, from the last fold on its tape;
- in a hand-over the successor checks that it is level, instead of the leader waiting to hear so;
- a follower keeps its old source until the new one has sent something.

A transaction's read must still be in the certifier's window when it is folded. At 2 s, through a store abroad, one expired
twice running, so the window is 10 s instead of 5. Its limit of weight is the same. **At a load that fills that weight in less
than about four round trips, distant transactions will still expire.**

## Wrong guesses, each found by a seed

- **That the nearest quorum is the one that commits.** Hubs that have lost their stripes answer pings and take no fold. Timed by them, each
  leader resigned just before its first commit. The round trip is now to the nearest quorum that keeps up.
- **That a near voter counts.** Two that had restarted needed the third, 2 s away, and no leader waited that long.
- **That whoever has the longest log should win.** One that could not work then cost a second election. Voters now ignore a candidate with more obstacles than
  their own, until it has been asking for a round trip.
- **That a read can try copy after copy with doubling patience.** One lost answer at home, and a gateway that could reach nothing abroad took seconds to ask again.
- **That a leader may go back to work when its successor is late.** The successor then deposed it, and lacked the records to win. It now stops
  inviting a round trip and a half before it stops waiting.
- **That one pre-vote a round trip will do.** At 2 s, one that came a moment before a voter's loyalty ended cost a whole round.
- **That a backlog should always wait for level voters.** With a distant one, a region stayed a round trip behind, and refused, for as long as the fault lasted.
- **That a winner with obstacles can simply hand over.** When a stripe lost its links abroad, its region's hubs looked fit until one had
  won, and at 2 s its successor came too late. Stripe replicas now tell their hubs whether they reach another region. That alone took one such
  pattern from 30 failures in 30 seeds to 18, since the news comes about when the first candidate stands. So a candidate whose obstacles
  have grown since it stood also passes its win to a fitter voter.
- **That a source should be given its own round trip to deliver.** A slow one then held up voters whose neighbours had the record.

## A wider reading

The simulator at first excused slow and full disks, slow links inside a region, and any two regions whose quorums did not all reach each other. Now it
finds for each gateway the least that it must put up with, and holds it to that. It also leaves a region only some of its links abroad, and starves a machine of one region's
records while every link works. That found:

- **Two replicas that deferred to each other for ever,** one with the longer log and the other with fewer obstacles. A rival now gets a second turn only
  from those who would vote for it. And a log that is too short to win with is an obstacle, so its holder stops keeping others from standing.
- **A stripe's leader that could not get another region's batches** gave no global ack, and kept the lead. That was 25 failures in 2,000 seeds. To stand still
  while a neighbour's feed goes on is now an obstacle.
- **A gateway that ignored every way round a broken link** that took over 230 ms.
- Round trips lost in elections. Two candidates each withdrew for the other. A vote for a leader long dead was waited out like a fresh one. A successor stood a moment before it had
  its leader's last folds. And a voter that had voted against the winner was probed, instead of being streamed to.

We also tried owing progress wherever *one* hub reaches a quorum abroad. About 1 seed in 300 missed the bound, and with twice the bound one still failed, for good: the only hub that
could lead had the shorter log. That is Raft's known limit, which Omni-Paxos avoids by letting the winner fetch the log. We did not build that.

## A term for each candidate

About one link seed in a thousand missed the bound, with regions 1.2 to 2 s apart. Rivals that could not hear each other split the vote. Those that could waited a
round trip for each other, in turn. To see more of it we forced such distances, and many broken links, on every pattern:

| | runs | missed the bound | came within 1 s of it |
|---|---|---|---|
| as it was | 374 | 8 | 6 |
| a voter grants no pre-vote until the winner could be heard from; votes are sent twice; one that is canvassing accepts a hand-over (ff731c2) | 391 | 2 | 7 |
| and each candidate stands in a term of its own, as in Paxos | 380 | 2 | 6 |
| and rivals abroad no longer wait for each other (chosen) | 380 | 3 | 1 |

The counts are small, and the last three may not differ. Terms of their own let a candidate with a short log end a better one's campaign, so that one now stands again
at once. That mended three of the three such misses that we read.

At first one that was only asking for pre-votes did so too. In one seed of 22,000 it thus unseated a winner and then lost, which cost about four round trips. Now it must have passed
its own pre-vote, and that run passes. On the same 448 forced patterns, three missed the bound before and after, and also with no standing again at all.

**A seed's pattern is drawn after its warm-up,** so any change to the roles redraws it, and a seed that then passes shows nothing. With the change switched on only at the fault,
both seeds that had failed pass, and so do seven of ten forced patterns that had. Without the wait for the winner, or without the terms, one of the two still failed.

We also let a winner stand aside for a voter with a shorter log. That voter often could not win. And we had voters wait for the winner within a region too: with one
slow disk, whose votes came too late, each new try then took over three seconds.

## Failover

A leader is now replaced after 230 ms of silence, where it was 350 to 400. A heartbeat and a freeze of 100 ms make 200. In
[the simulator](../testing/sim/tests/failover.rs), at 40 / 80 / 120 ms, the longest that a cold transaction waited after any one
machine was killed or paused went from 651 ms to 437, in 144 outages. About 80 ms of that came from one quirk: the library drops the whole of an append that starts among
committed records. A judge that had fallen a little behind also used to wait for copies from a far region, with the folds already in hand.
None of this has been timed on real machines.

## What is left

- A voter whose log ended in folds that no quorum could take once stopped two regions. That is [mended](bugs/fold-without-its-batch.md).
- A hub's obstacle that no link shows is found only by the blocks that go unfolded, which takes a round trip and a half second. That is within an election, so
  a starved successor stands aside in time, but only just.
- One working link between two regions was once not enough. Messages between regions are [now relayed](bugs/one-link.md).
- A region that cannot do without a slow link of its own goes on, but a call crosses that up to six times. So it [may miss the bound](bugs/slow-links-inside-a-region.md).
  The simulator allows it five such round trips more, of up to 1 s, and nothing for slow disks.
- **A link seed may still miss the bound,** though that is now rarer, and [rarer again](bugs/far-elections.md). The forced patterns that do have regions 1.5 to 2 s apart and dozens of broken links. In them the first winner
  cannot commit the folds that it inherited, or stands aside for an obstacle that passes within a second.
