# Noticing a failure sooner

## The problem

An independent review killed and paused a node of each role. A cold transaction waited up to 550 ms, and a kill cost nearly as much as a pause. Of that, 230 ms was silence before an election.
Peers had logged the lost connection long before, but no role was told.

## Options

| | gain | cost | |
|---|---|---|---|
| A heartbeat of 40 ms and a timeout of 92 | about 130 ms, in the review's runs | 2.5 times the idle messages, and a freeze of 100 ms deposes a leader | not built here |
| Tell roles of a lost connection | the whole timeout, when only a process dies | one input | kept |
| A timeout that follows the gaps between a peer's messages | half of the timeout, under load | none in messages | kept |
| Skip the pre-vote abroad when the leader's neighbours agree | 40 ms | two hubs could depose a leader that seven hear | not built |
| Start that pre-vote up to 40 ms early | 40 ms | a heartbeat or two more when a load ends | kept |

A busy leader is heard every few milliseconds, so it needs no faster heartbeat. [`SilenceDetector`](../crates/replication/src/silence.rs) gives a peer 130 ms if it has left no gaps lately, and 230 if it is heard only at its heartbeats.
Raft's followers and a tape's followers share it. A lost connection is only a hint: it makes the peer silent until its next message, and a leader that the others hear still wins the pre-vote.

Voters no longer notice a failure at the same moment, so a pre-vote request that comes just before a voter's lease ends is kept, and answered when it does.

## What each change gains

The simulator fails each of nine machines in turn, with four seeds, under the demo's distances. Each figure is the mean and the worst of those 36 runs' longest waits, in ms.

| | the process dies | the machine dies silently | a pause of 1.5 s |
|---|---|---|---|
| only leaders' lost connections | 306, 490 | 319, 400 | 319, 404 |
| everything | 142, 183 | 235, 335 | 234, 333 |

The first row lacks the shorter timeout, the head start, the kept request and the followers' use of the detector. Those four were not measured apart.

**These figures, and those on processes, were taken with 110 ms.** A freeze of 100 ms caused no election in those 36 runs, but that was luck: once another change had redrawn the runs, it caused two in 27.
The silence counts from the last message, which may be some beats before the freeze. With no head start, or with 120 ms, one was left. With 130 there was none, which adds up to 20 ms to a silent failure.

## On processes

One run of `meridian bench testing/workloads/failover.toml --scale 0.1 --data-scale 0.01 --nodes 11 --check-share 0.25`, on 32 cores, had no breach and no failed cold transaction. The longest waits of unrejected ones, in ms:

| node | killed (aim: 350) | paused (350) | stopped (200) |
|---|---|---|---|
| merger's leader | 273 | 318 | 175 |
| sequencer's leader | 185 | 298 | 169 |
| stripe's leader | 259 | 342 | **1,142** |
| key-value copy | 275 | 328 | **202** |
| gateway | 268 | 302 | **739** |

A return after 30 s cost 152 ms for a paused hub, and **273** for a killed worker, where the aim is 200.

The two long stops were just over and under a second, which is how old a client's link had to be before it was left for a refusal. A client that had just gone back to its gateway, or moved there from a stalled one, stayed
and was refused. Now only a link that was itself opened for a refusal must age. A stopping node also keeps asking to hand over, where it asked once. The same run, with those changes and
[the hub's stages](a-hub-in-stages.md), which were not measured apart:

| node | killed | paused | stopped |
|---|---|---|---|
| merger's leader | 250 | 319 | 133 |
| sequencer's leader | 176 | 309 | 103 |
| stripe's leader | 267 | 346 | 170 |
| key-value copy | 133 | 119 | 105 |
| gateway | 260 | 119 | 112 |

The returns after 30 s cost 110 and 113 ms. Why the worker's had cost 273 was not traced.

With every node frozen for 2% of the time, 10 to 50 ms at once, 40 s of the peak had a cold p99 of 95 / 96 / 137 ms. That is the floor + 57, where the aim is + 50. There was no election after the cluster's start.
A run of 20 s with no fault at all had a p99 of 306 to 383 ms and 23,823 refusals, also with no election. That was not traced either.

## Wrong guesses

- We expected the notice of a lost connection to pay by itself. It gained 13 ms in the mean, and made the worst case 90 ms worse.
- With its head start, a follower of the merger waits only 70 ms for a busy leader. When a load ended, the next heartbeat could be 100 ms away, and a hub said for a moment that it had no leader.
  So the leader now times its own silence, and sends a heartbeat early if its followers would otherwise give up.
- It first sent one on every tick while it was busy. With nine nodes on one full core, those messages cut the prompt commits from a mean of 2,593 a second to 2,470, in four seeds.
  Sending them on the two ticks after its last record then failed `a_freeze_of_a_tenth_of_a_second_deposes_nobody`.

## What is left

A narrow link still makes nodes send far more than is due. After 20 s at 45% of their load, links carried 577 to 783 MB where 52 to 78 were due, in three rounds. The other regions waited 2.2 s at most.

A paused merger's leader still costs a wait of 70 ms, a pre-vote, a vote and a commit. A gateway is told of a lost store copy, and asks another first. Its choice of leader, and the clients' choice of gateway, are as they were.

## Another run (1f71ace6)

`failover.toml --scale 0.1 --data-scale 0.01 --nodes 11 --check-share 0.25` on 32 cores. It waited 36 s for the host, and the generator was late. The cold p99 was 77 / 76 / 151 on 14.37 cores,
and 1,712 hot transactions went unanswered. These are the longest waits in ms of a cold transaction that was not rejected.

| | killed (350) | paused (350) | stopped (200) |
|---|---|---|---|
| merger | 257 | 319 | 176 |
| sequencer | 190 | 315 | 127 |
| stripe | 284 | 325 | **344** |
| key-value | 235 | 237 | 121 |
| gateway | **472** | 127 | **348** |

Returns after 30 s cost 166 ms for a hub and 139 for a worker. The three misses were not traced. With rejected transactions, the longest wait was 672.

## Tracing the misses

The same command was run four more times on 32 cores: twice on b06c94e2, and twice on e73fd8be, which has the two fixes below. Those two also printed each slow transaction's sends, the time that it spent at each stage in its gateway,
and the stalls of a separate process that synced the same disk. None had a breach or a failed cold transaction. The machine waited 77, 13, 82 and 217 s for its host.

| | killed (350): before; after | paused (350) | stopped (200) |
|---|---|---|---|
| merger | 267, 255; 258, 251 | 312, 316; 318, 320 | 178, 174; 136, 144 |
| sequencer | 174, 175; 184, 187 | 311, 309; 309, 309 | 104, 114; 109, 150 |
| stripe | 268, 283; 273, 280 | 316, 322; 320, 327 | 122, **416**; 109, **671** |
| key-value | 138, 303; 296, 132 | 187, 114; 117, **419** | 126, 104; 109, 131 |
| gateway | 318, **413**; 182, 279 | 104, 327; 322, 120 | 112, **253**; 106, **416** |

Returns after 30 s cost 106 to 125 ms in all four. With stalling processes the cold p99 was 88 / 85 / 131 before, and 86 / 81 / 124 after, where the aim is 90 / 90 / 130. Each is one run.

The last three rows are the same three workers, each with a stripe replica, a key-value copy and a gateway. A figure near 280 or 320 mostly says that the victim led the stripe.
A killed process closes its sockets 110 to 170 ms late, since the kernel frees its memory first. So a kill costs nearly as much as a pause.

| cause | how it showed | what was done |
|---|---|---|
| All of a gateway's Rust clients moved to the same other one. | By reading. The Python and Go clients already shuffled. | Each client has its own order. |
| A stopping gateway is idle, so it answers pings soonest. Clients that hedged moved back to it, were refused, and dialled again. | In traces on a crowded machine, up to twice in one call. | It opens no new session. |
| A get went to another region, and nothing brought it back. | The 419 and the 416 were each one transaction, whose read waited 322 to 325 ms for a store while one of the shard's two copies was away. A gateway dials a remote store only when it needs one, and the store dials back: up to five round trips. That fits, but the traces do not name the copy. | Such a get is also sent to a local copy that recovers. A direct test failed before that, and passes. It came after these runs, and has not been timed. |
| The one disk that all 33 nodes share stalled as a node started again. | In the 671, every region waited at once, and the other process's syncs took 74, 282 and 169 ms. The 253 also came at a restart, and in every region. | Nothing: separate machines share no disk. |

The first two were not measured apart, and two runs cannot show that they removed the 413 and the earlier 416.

**Wrong guesses.** We suspected that the table of descriptors was growing as clients arrived, but it is grown at the start. We suspected that an idle gateway's grants were too small, but none of the slowest transactions had waited for admission.

**Left as it is.** Clients never go back to a gateway that has returned. So some of the faults in this workload find a gateway with most of its region's clients, and some one with none.
About 1,700 hot transactions were still unanswered in each run.

**The reviews' scripts** ran on a crowded machine. Those for a silent address and for a stop passed with the two fixes, and that for hanging lookups on b06c94e2. That for a narrow link [failed](bugs/congested-leader.md#what-is-left).
That for a hub's return showed nothing, since the cluster was overloaded before the pause.
