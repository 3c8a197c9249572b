# On slow links, a backlog could stop merging for over an hour

## How it showed

An independent review simulated three full backlogs on links of 150 KB a second, with machines crashing in turn. In two runs of four, one
region's backlog stopped for the rest of the run, with every node up. The links had 80 to 90 minutes of copies queued. A real node's
queue is limited, to a sixty-fourth of its memory, which such a link carries in seven minutes or more.

## Cause

A source forgot what it had sent whenever a follower asked for a rewind or left, and sent a whole window again. But nothing had been
lost: the records were still queued. A follower that saw them as a gap, or saw no progress, asked again. Mirrors that
[pause](partition-fills-disks.md) drop records, and so set this off.

## Fix

A follower's [window](../../crates/replication/src/publisher.rs) shrinks by half of what it was sent in vain, and grows back by what it uses.
It is remembered when the follower leaves. All four runs then merged, in 76 to 108 s.

Having the follower wait for a source whose old records were still arriving was tried too. It kept to clogged sources, and merged later.

Copies still queue: for up to 270 s on the worst of those links. A source cannot tell what it delivered from what another did.

## Test

`crates/replication/src/publisher.rs`: `a_follower_that_keeps_asking_again_is_sent_less_until_it_uses_what_it_gets`.

## Cost

After a full window is really lost, the next is half as large. After many losses it starts at 16 KiB, and doubles with each ack.

## Not fixed yet: each source sends its own window

Expected to fail: `narrow_links_queue_no_more_than_is_due`, in [`congestion.rs`](../../testing/sim/src/progress/congestion.rs).

That fix is kept by each source, and a follower has six abroad. With one region's links narrowed to 45% of their load for 20 s, they then carry ten times what was due.
A tap on the links showed over a thousand rewinds, most with a whole window. In [a patch](../followers-window.patch), which is **not applied,** the follower says how much it will take.

| the window is narrowed | rounds | queued in nodes, MB | carried once widened, MB (59 to 90 due) |
|---|---|---|---|
| by each source, as now | 3 | not kept | 577 to 783 |
| to a second's worth, while records come later than their offers | 7 | 112 to 348 | 471 to 784 |
| to a second's worth, while the follower keeps rewinding | 1 | 83 | 849 |
| and each rewind spends three quarters of that | 1 | **30** | **212** |

**A wrong guess:** that a follower would see its records come late. It seldom did, probably because offers wait in the same queue.

The patch made `the_log_goes_on_while_three_backlogs_cross_slow_links` fail, in two seeds of twelve. Three leaders in turn committed nothing. We infer that their folds waited over a second at the gates, and that each successor added more to what it inherited.
That could happen without the patch too. So in the patch a new leader folds no backlog until it has committed. The test's three seeds then pass. But with both changes,
`a_congested_region_that_leads_holds_up_no_other` and seed 3 of `one_link_returns_after_a_long_cut` fail. Neither has been traced.

The last row is still three times what is due. Part is no waste, since a region that is behind also copies verdicts. But a new detour carries a second copy of each message, and a rewind still repeats up to a window.
Each backlog is still folded as far as *some* quorum is ready for it, and those need not be the same quorum.

## A second try: back off as well

A count by kind of message showed each follower changing source about ten times a second, and being sent one record of nearly 1 MB each time, which no window stops.
In [a second patch](../followers-backoff.patch), also **not applied,** the window is kept for each region, and stays shut for up to 2 s while rewinds bring nothing.

| | rounds | queued in nodes, MB | carried once widened, MB (49 to 77 due) | a healthy region's longest wait |
|---|---|---|---|---|
| as now | 2 | 262, 268 | 601, 637 | 1.2 s |
| each rewind quarters the window | 2 | 18, 53 | 240, 285 | 1.4 |
| and it backs off, with one window for all regions | 3 | 2 to 8 | 93 to 128 | **6.0** |
| the patch | 12 | 0 in the five that were read | 110 to 146 | 2.9 |

From 25 to 50 MB of that is no waste: the late region copies verdicts and commit batches. But the healthy regions wait longer, and `a_congested_region_that_leads_holds_up_no_other` fails.
We guess that the waste is what now makes a congested region look cut off, and so keeps it from leading. That was not traced.

## A third try: sources remember what they sent

The bytes that roles sent over the narrowed region's links were counted by kind, in one round. About 2.6 MB a second are usual.

| MB | in 18 s of narrow links | in 11 s once widened |
|---|---|---|
| blocks | 123 | 126 |
| verdict and commit batches | 36 | 194 |
| the same three, by a detour | 63 | 270 |
| all else, with Raft and heartbeats | 5 | 6 |

So Raft sends nothing again. Followers of tapes asked for about 600 and 1,000 rewinds. The source that is followed always looks the worst, since its offers wait behind its records. And each change of source is a rewind.
A source also forgets a follower that it has not heard for 1 s, and then sends a whole window again unasked.

[A third patch](../congestion-window.patch), **not applied,** has three parts. In the simulator, links of 140 KB a second were given this much, where 3.0 MB a second were due:

| | MB a second |
|---|---|
| none of the three, and no shrinking of a source's window | 37 |
| all three | 13 |
| without the follower's window, which is quartered at each change of source and grows by what arrives | 24 |
| without a source that keeps an absent follower's cursor, and resumes from it | 15 |
| without the rule that only small messages go both directly and by a new detour | 16 |
| all three, and a follower stays 1 or 2 s with a source that still delivers (not in the patch) | 12 to 14 |

Its two tests fail without it: six sources share a narrow link, and none may send a record twice. On processes:

| | rounds | queued in nodes, MB | carried once widened, MB | due | a healthy region's longest wait |
|---|---|---|---|---|---|
| as now | 3 | 81 to 144 | 351 to 795 | 66 to 83 | 1.2 s |
| the patch | 6 | 0 to 20 | 108 to 144 | 53 to 58 | 1.7 s |

**But it breaks promise 19 in the simulator.** The other regions waited over 2 s in 8 seeds of 60, and 4.7 s at worst. Without it, 2 of 180 passed 2 s.
Traces bear out the earlier guess: with less waste the congested region stays in reach, and so [goes on taking part in elections](congested-leader.md#what-is-left). That must be mended first.
The patch also needs its golden files, since `Follow` gains a field.
