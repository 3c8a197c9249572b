# A congested leader's word that it has gone waits in its own queue

## How it showed

[The test of a congested leader](../a-return-under-load.md#a-congested-leader) passed its twelve seeds, and failed once other changes had redrawn them.
Of 24 seeds, two left another region without a verdict for longer than promise 19's 3.6 s.

## Cause

The leader steps down in time. But its heartbeats go on arriving for seconds, and its word that it has no leader is behind them.

- In one trace it stepped down at 6.9 s, and a hub abroad followed it until 10.8 s.
- In the other a second hub of the congested region stood. East voted for it at once, and west only 2 s later, having heard the old leader until then. The votes took 2.6 s to return. Nobody else won until 10.7 s.

Passing on the leader's word that it had gone left 3 seeds of 60 over the bound, the worst with 5.0 s. Traces of two showed why:

- The fallen leader's appends waited at the gates, while their blocks trickled in. The library took each one that was admitted for a sign of life, and began its election timeout again.
  So the hubs with the longest logs, which alone could win, were the last to stand.
- A leader handed over within its own region. One hub abroad saw the new term at once, and others followed the old leader for two more seconds.

## Fix

An append that leaves the gate resets no timer. And a hub's word that a term has ended now covers every term before its own.

| longest time without a verdict, in s | seed 5 | 9 | 12 | 24 | 26 | 48 |
|---|---|---|---|---|---|---|
| before | 4.6 | 3.5 | 4.0 | 3.1 | 3.8 | 4.9 |
| gated appends reset no timer | 3.8 | 1.1 | 0.6 | 1.8 | 3.6 | 0.6 |
| and later terms are passed on | 1.2 | 0.7 | 0.6 | 0.5 | 0.9 | 0.5 |

## What failed

We guessed that voters wait too long for a congested candidate, and limited that to 0.7 s beyond their own quorum's round trip. It gained nothing.

We then had followers ignore a leader whose round trip was 1 s, or 0.5 s, over twice their quorum's, and ignore such candidates too. The worst of 60 seeds took 4.6 and 5.4 s. None of that was kept.

## A healthy leader stops for a congested successor

We took the bug for fixed, on those six seeds. But about one seed in 200 went on missing the bound, and a different one after each change of timing.
On real processes of b06c94e2 and a crowded machine, central's links were narrowed to 45% of their load, and west waited 4.6 s. That run was not traced.

Seed 159 of 40aabf2c was. West had led for seconds, and then began to hand over to central, whose fitness still showed the least latency: the report had spent seconds in the queue.
A leader proposes nothing during a transfer, and allows it two round trips to the successor. Those took 4.5 s.

Quorums overlap, so a member with a nearer quorum than the leader's is at most twice as far away as that. Now a leader disbelieves any that is further, by more than a failure timeout. Only an obstacle of its own makes it hand over to one.

| longest wait of a healthy region, in s | seeds | median | p90 | the three worst |
|---|---|---|---|---|
| 40aabf2c | 0 to 179 | 0.9 | 1.4 | **4.5,** 2.3, 1.9 |
| with the rule | 150 to 599 | 0.8 | 1.3 | 3.3, 2.8, 2.7 |
| a1d8b806, which has it | 0 to 179 | 0.9 | 1.4 | 3.5, 2.1, 2.1 |

On processes of a1d8b806, at a load of 200, the longest waits in six rounds were 1.4, 2.5, 3.0, 0.3, 0.5 and 1.7 s.

## What is left

The bound is 3.6 s, so that left next to no margin. Four of the slowest seeds were traced, and show two causes:

- **Word of the leader's fall is queued on every link.** In seed 207 it stepped down at 7.7 s, and the others followed its heartbeats until 9.5 s.
- **It hands over to a neighbour behind the same links,** which has yet to notice an obstacle. The others vote for that one, and allow it a swollen round trip. Obstacles come and go several times a second there, and their timeouts grow with the round trip.

The queues are that long because [records are sent again](rewinds-clog-the-link.md#a-third-try-sources-remember-what-they-sent). In those six rounds, 19 to 256 MB were queued, and the links then carried 337 to 727 MB where 62 to 85 were due.

The patch for that brings out two more causes. A congested hub has the longest log, and wins the next election. And a healthy leader folds the congested region's blocks while its voters still fetch them from there, though a neighbour has them.
These were tried on top of the patch. None was kept:

| | seeds | over 2 s | worst, s |
|---|---|---|---|
| the patch, without the rule above | 60 | 8 | 4.7 |
| and a follower with a cut window prefers a quick source, and then a local one | 48 | 4 | 5.9 |
| and then a third region's | 48 | 5 | 5.1 |
| those, and the fallen leader's region campaigns 0.7 s later | 48 | 7 | 6.1 |
| those, and a queue on the way to a quorum is an obstacle | 48 | 4 | 5.1 |
| the patch and the rule, at 180 KB a second, the hardest width | 50 | 9 | 3.4 |
| and windows under 256 KiB for every region are an obstacle | 50 | 18 | 6.1 |
| or under 1 MiB | 50 | 12 | 6.1 |
| that, and the three preferences | 50 | 3 | 3.8 |

Not tried: a voter gives up on a leader whose appends have waited a second at its gate.

## Seed 122: pledges that follow one another

A neighbour of the fallen leader stands at 7.2 s, behind the same links. Its request reaches five healthy voters at different times, from 7.2 s to about 9.3 s.
Each then grants no pre-vote for its longest round trip, which the queue has swollen to as much as 2 s. So no quorum is free until 11.0 s, and a region has no verdict for 5.1 s.

Now a voter whose own quorum is sound waits only twice that quorum's round trip, and a failure timeout. A follower may never have heard its neighbours' states, so such members count as sound.

Seed 122 then takes 1.3 s. In seeds 0 to 381 the three worst took 2.6, 2.3 and 2.1 s. **That is too few to show a change in a miss of one in 800,** so the evidence is the trace and the unit test.
The worst of them, 183, has the first cause above, which is left. It has not been seen to pass the bound. Having a stalled leader name no neighbour as well changed none of the worst of 60 seeds.

The cost is that a candidate which is much further away than its voters' own quorum may be deposed as it wins.

## Tests

`a_leader_does_not_stop_for_a_successor_behind_a_congested_link`, in `crates/replication/tests/replicas/placement.rs`, failed first.
`a_congested_region_that_leads_holds_up_no_other`, in `testing/sim/src/progress/congestion.rs`, runs 180 seeds and names any that miss the bound.
`voters_with_a_quorum_of_their_own_do_not_wait_for_a_congested_candidate`, in `crates/replication/tests/replicas/rivals.rs`, has seed 122's cause.
