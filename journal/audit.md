# An audit from outside

**The problem.** The simulator and the checker were written beside the system, and may share its blind
spots. So [`audit/`](../testing/audit/README.md) was written from the promises and the API's documents, in
another language, and sees only what a client sees.

**Six runs** of four to five minutes, on release builds. The machine was shared and badly overloaded (a
load of 80 to 180 on 32 cores), so the rate was only about 200 calls a second.

| | |
|---|---|
| calls | 359,656: 166,105 writes, 78,394 transactions, 63,014 reads, 39,656 pages of search, 12,487 of history |
| log | 151,084 committed entries, heard in 4,731 watches |
| resends | 29,836 requests were sent more than once; 9,204 sends got no answer or `unknown` |
| faults | 349: 101 kills, 65 cuts, 59 wipes, 56 broken links, 25 pauses, 22 old disks, 21 lagging stores |
| rebuilds | 24. They gave up 448 unmerged regional acks, and 1,116 writes were acked both before and after one. |
| breaches | **none**, and no node panicked |
| planted breaches | all 23 were caught wherever the record had a place for them |

The longest wait for health was 33 s. The longest for a region's answer was 23.5 s, in a surviving region
just after a rebuild, at the height of the overload; the same probe usually took a second or two. That
record was not kept, so **we do not know that the machine was the cause.**

Slow syncs are enough to give such waits. In 20 simulated rebuilds, with every sync slowed to anything up to
50, 200, 400 or 800 ms for 40 s, the surviving regions' longest wait was 1.4, 1.7, 3.1 and 9.7 s. At 1,600 ms a
probe with a timeout of one second went unanswered until the disks recovered. It still did with ten times the
patience in a region's health, or in the merger's leader, so neither timer is to blame. We found no other cause.

Two shorter runs of the rebuilding stories followed. In one, **nothing could be written for about 100 s**,
and health took 142 s to return, after a rebuild and a crash of another region. Regional writes stopped in
all three regions at once while reads went on, and the load was over 400, which suggests that the shared
disk had stopped syncing. That is not proven; it should be run again on a quiet machine.

**What the audit itself got wrong.** Its first trial failed, because it compared events' bookmarks, which
rightly differ between watches. And at first it excused any missing regional ack of a region that was
later destroyed; a plant that had no place showed that. Now an ack is excused only if nothing sent after
it was merged. Only the last two of the six were held to that rule.

## The second audit

Turns, screening ahead of the commit, reads at the store's position, a new log engine, new tables and restocking all came after
those runs, and the old clients hardly touched them. They paused 20 ms between calls, about as long as a store lags. Few of their
verdicts hung on one plain write. No story damaged a file. So another reader added [clients](../testing/audit/contention_clients.py) and
[stories](../testing/audit/targeted_faults.py) for each, and [Porcupine](../testing/audit/README.md#porcupine). The last runs' counts are in
[promises.md](../docs/guide/promises.md). Two just before, on 78c419f, had 519,482 calls, 218 faults and no breach.

**One breach, of recovery and not of an answer.** A flipped bit in `node.stamp` stopped its node until somebody emptied the folder,
though the runbook says that damage mends itself. The damage tests had spoiled only roles' files. Such a node now starts every role
empty. A sound stamp of another format still stops it, or an upgrade could empty a whole cluster.

**One run failed promise 19.** With seed 5, a region gave no final answer for over 30 s, twice. It ran at idle priority while other work
took every core: its nodes' threads had run for 21 s, and waited 2,030 s for a core. None of its 67,929 calls got a wrong answer.
With no limit changed, that seed's longest wait was under 5 s on a quieter machine.

**Would it see a real bug?** Plants in a record test only the checks. So we also built the system with six of the simulator's planted bugs,
one at a time, and hunted the merger's leader: for 100 s for the first, and through one story for the rest.

| bug | the audit | Porcupine |
|---|---|---|
| a screen keeps a wrong guess | 59 stale commits, and much else | passed: little plain writing touches its pairs |
| `latest` is stale | 267 answers out of real-time order | refused |
| a bookmark is not waited for | 651 bookmarks not honoured | refused |
| a second read is ignored | 29 stale commits | passed: its transactions have one read |
| a rejected write conflicts | 701 needless rejections | refused |
| ids are forgotten | 1,466 breaches of "once" | refused |

A plant also found a hole in a new check, which let a rejection leave out what was set along with a removal. It is closed.

## The third audit

A third reader listed the promises again, from every document. The audit had never tried a half cut, a slow disk, a wrong clock or a
token. It used one type of value and two kinds of condition, and it repeated a `verify` until that agreed. So it gained
[twelve stories](../testing/audit/grey_faults.py), [nine checks](../testing/audit/api_checks.py), and a way to [observe separate machines](../testing/audit/README.md#on-separate-machines).

Disks and clocks are bent by [a preloaded library](../testing/audit/shim.c), since capping a device or setting the date takes privileges, and would
hit every node of the machine alike. No hook was added to a node. The machine was shared, with a load of 60 to 240 on 32 threads.

**No answer was wrong, and no ack was lost. Five faults cost far more than they should have.** Each has a test that failed before its fix.

| seen | cause | now |
|---|---|---|
| One node's syncs hung, and its region gave no answer for over 30 s. Once, another region did too. | A leader proposes only as fast as its own disk syncs, and its heartbeats kept it in the lead. | It hands over after trailing for a second. That story's longest wait became 0.8 s. |
| With every disk slow, groups went through 160 to 180 terms in three minutes. | Answers to heartbeats waited for syncs, and campaigns timed out before their votes were synced. In a test, syncs of 500 ms elected nobody. | Heartbeats are answered at once, and timeouts allow for a replica's own syncs. At 1.5 s a leader is elected, and stays. |
| A rebuild took 91 s, and 115, on disks that synced in 100 to 200 ms. | Each repeat of an order to found a replica made it wait for a later sync. | 4 s; and 10 on a busier machine |
| A stripe's leader heard everybody, and only one neighbour heard it. Its region gave no `global` ack for 30 s. | It remembered one deaf source, so it asked the two other regions in turn for ever. | It tries every source before it forgives any. |
| After a clock leapt, three good requests were `invalid`. | Their bodies seemed to have taken 30 s. A pause would do the same. | They are `refused`. |

The second is very likely what the first audit's long waits were.

**What we got wrong.** The first fix for slow elections passed its test by luck of timing, and failed it once the merger's quorum changed:
rivals still stood while a candidate synced. The first fix for deaf sources passed a test with three sources, and changed nothing on real
processes, which have eight. The library first counted its naps and not the time, so on a starved machine "200 ms" was much longer; the
second row was seen that way. And the fourth was found only because, for a while, a half cut lost just the connections that one side had
dialled. It now loses one way of every connection, and the old shape is a fault of its own: `bar_out`, and `bar_in`.

Once that fault was back, its first run failed. A node that could not dial still answered on connections that a neighbour had dialled, which are one for each
pair of threads. So its stripes kept their lead, other roles did not hear them, and their region acked no plain write for 30 s.
A link now [probes its own connection](../crates/server/src/transport/link.rs) every two seconds, so that such a node falls silent altogether.

The audit's own first trials also failed. It sent `add` through a pointer, which the API refuses and did not say so. And a node whose date
was hours behind took an expired token, which no node can help.

**Would it see a real bug?** We built the system with four more of the simulator's, and told one story for each.

| bug | the audit |
|---|---|
| an ack before the sync | 392 acks while disks hung |
| a write past a token's prefixes | 9 commits that should have been declined |
| a search past them | 52 wrong pages |
| a fold is taken before its batches | **passed**: a hung disk holds up the fold as well |

### A wrong answer, from a racing clock

Ids are forgotten by log time, which was just the sum of the intervals that leaders measured. One leap adds at most 10 s to it, and leaps of a day did no
harm. But a clock that keeps running fast was believed. With one region's clocks at ten times their speed for 235 s, a write that had been given position 2
was resent, and ran again at 1,104. The margin is 35 minutes for a promise of 30, so it took a clock that is a sixth too fast; NTP moves one by a
twentieth of a percent. [Other regions' clocks now hold a leader's back](request-ids.md#a-clock-that-races).

## Found by reading

- **An epoch could be founded twice.** `meridian rebuild` took any hub's word that it led the merger. If
  the only outside hub to answer had slept through an earlier rebuild, the command set out to close an
  epoch that was closed already, and took the next for its own. It now needs a leader that a quorum
  follows ([the test](../crates/protocol/tests/rebuild.rs)).
- **One flipped bit could stop a node for good.** The flip tests skipped eight header bytes "that nothing
  depends on". The log engine reads them at a torn tail, and tried to allocate 2^61 bytes. They are now
  checked, and the tests skip nothing.
- **Two `rebuild` commands at once** ([since fixed](rebuilding-a-region.md)). The second can order the closing of the epoch that the
  first is about to open, and the regional acks of that moment are lost as if the region had been destroyed
  again. No log forks, and no global ack is lost.

We found no way to run a resend twice: a testament speaks only for what was folded.

## What a record cannot show

- **Syncs.** A kill leaves the page cache whole, so on one machine only an ack that comes while syncs hang is seen. One that
  syncs the wrong file passes, and so does one that came before a second region had the batches. The simulator checks both.
- **Long times.** Nothing here waits 30 minutes to resend, outlasts a log's retention, or builds a large backlog.
- **The inside.** A replica that voted too early, or an archive object that was rewritten with the same
  content, shows only if an answer goes wrong.
- **Whether `expired` or `refused` was needed.** It shows only that they had no effect.
- **What it does not try:** gRPC, the client libraries, PostgreSQL and S3, imported entities, quotas of calls and connections, full disks, floods of
  costly requests, two machines under one name, and overload beyond one hot attribute. It does not time a held rejection. Its logs are too short to be trimmed much, and its tables are small.

## A breach that was the audit's own

On 4c186a8, seed 41, the audit reported that west gave no answer for 30 s while one of its nodes was muted. The other two were answering
all along. The audit shunned a gateway for 5 s whenever a call to it failed, and each client still held a connection from before those two had
restarted. One such call failed each time the shun lapsed, so every probe went to the muted node, which rightly refused. A stale connection no
longer counts against a gateway (91e01bc), and an independent review found the test as strict. Earlier audits must have given restarted gateways
less load than we meant.

## The fourth audit

Promises 8, 19 and 23 had been tightened, judges had gained a filter, and batches were held back. The audit still gave a region 30 s to answer, and knew one
layout. Its clients also hid the new paths: their entities were written so often that a filter would always say "ask", and their regional acks let
every batch go at once. So an independent review added [clients](../testing/audit/adversarial_clients.py), [stories](../testing/audit/link_faults.py) and a [pulse](../testing/audit/liveness.py).

**On 5c2d5d1, `testing/audit/all.sh` with seed 51 found no breach.** It took seven minutes, with disks in memory. Four plain clusters had six nodes to a region, and four secured ones three.

| | |
|---|---|
| calls | 1,480,504: 487,658 writes, 441,664 transactions, 456,417 reads, 74,214 pages of search, 20,551 of history |
| log | 579,245 entries; 276 unmerged regional acks went with destroyed regions, as promise 1 allows |
| faults | 503, of 23 kinds |
| promise 19 | 122 spans in which progress was owed. The worst stalls were 1.74 s of 3.6 allowed; 3.10 of 6.5, with round trips of 700 ms; and 8.68 of 13, with 2 s. |
| other waits | 5.7 s for a region's answers, and 8.7 s for health |
| planted in the records | 55 kinds, and none missed; two records had a place for all |
| Porcupine | 55,284 operations were linearizable; it refused all four plants, in each |

**The run before it, with the same build and seed, failed twice, by the audit's own mistakes.** It had 1,296,781 calls, and no stall past the bound at a load of up to 350.

- *East gave no answer for 30 s.* This was the last section's mistake again: under TLS a stale connection fails with another error, so two good gateways were
  shunned and the probe asked the one that was cut off. East's pulse had 539 answers meanwhile, none later than 1.2 s.
- *A resend left out values of 855 bytes,* though 1 KiB is remembered. On the wire, with the run's suffix, they were 1,143.

**Two trials failed too.** The audit did not merge an entity that a snapshot had split between pages, as the API says to. And a token with the default quota, whose
clients seldom settle their ids, got 321 `too_old`s, of which the first came after 193 s; 54 unknown outcomes could then never be settled. Each was at least 75 ids old, so promise 8
allows it. But memory counts as short from an eighth of a quota, which is sooner than a reader would guess. The check is unchanged, and that token was given 92 MiB, until [ids were kept for longer](bugs/unknown-outcome-forgotten.md).

**Would it see a real bug?** Each build was told one or two stories.

| build | the audit |
|---|---|
| c448077, before fingerprints and the check of page tokens | 17 different requests answered under used ids, 11 sets of twins that both ran, 3 pages at the wrong position |
| a filter that misses one write in 200 | 1 stale commit |
| a filter that trusts a block without keys | 36 stale commits, and stores that differ |

No build with a real stall was tried, so the bound is tested only by its plant. A pulse meets a stalled stripe a call or two late, and so may understate a stall by that much.

**Repeated on ac3c8b1,** after credit, the beat and the changes to elections, with each of the eight clusters on an 8-core VM of its own. Its 2.4 million
recorded lines had no breach, and Porcupine agreed. The worst stalls were 1.03 s of 3.6 allowed; 3.06 of 6.5; and 8.31 of 13. It does not call `/v1/writes` yet.

## No node to kill

In a secured `dates_jump`, `meridian fault kill central/log` once said "no such node is running". The demo picks such a target among the nodes that answer `status`.
Two of that region's nodes had dates past the life of the operator's token, and so sent it elsewhere, as they should. The third was not asked: the scenario had killed it
and started it by hand, so the demo still took it for dead. Forcing those draws gave the same failure, and so did putting all three dates ahead.

The scenario now finds the sequencer's leader before it moves the dates, and kills it by name, even if it was started by hand. Its draws, waits and checks are the same.
It used to kill a follower whenever the leader was one of the nodes that gave no answer. Both forced cases now pass.

## A short run among the tests

Nothing ran the audit between rounds, so it could rot. `cargo xtask test audit` now runs three scenarios on a secured cluster of the debug build: about 50,000 calls
in 65 to 70 s, and then Porcupine. It calls `/v1/writes` too, recording each write as a call of its own, so every check applies unchanged. We left out the scenarios
that bound a stall, which a busy machine can fail; the `progress` check times those. A fourth scenario, a rebuild on slow disks, added 30 s and was dropped.

A planted breach that found no place in the record used to pass, and in a first short run four of 55 found none. Now that fails. So we counted the places for each, widened
those that had about twenty or fewer, and build the breach ourselves where the record may lack it. Six are tried only if the run was set up for them.

## Two members of one group

In `a_refill_is_half_cut`, west once gave no acks or verdicts for 32 s (`run.py --seed 524 --part 1/4 --nodes 3 --secure`). The scenario had restarted west-1, and paused the leader,
west-2, 0.4 s later. West-1 had not yet [registered](../crates/replication/src/group/registrations.rs).

The scenario was wrong. Promise 19 covers a group that "has lost or restarted at most one member", and this one had lost one and restarted another. Nor did the two that were left
"hold a quorum" in the sense of its later sentence, since a node that may be old catches up before it votes (22). And they must not go on. West-1 and west-2 may have acked a write that west-3 lacks,
and west-1 may be back with a disk from before it. The two cannot tell, and electing a leader would lose that write, against promise 1.

The scenario now waits, just before its second outage, until a node that the first one killed says that it is registered in each of its groups. That wait is checked too: it gets promise 19's 3.6 s, though the
promise names no time for a registration. It took at most 0.7 s in seven tries, one of them the run above, which then passed. A node that could not register failed the check, and so did one that took 18 s. The draws, the faults and the demand that every region answers are the same,
and the refill is half cut as early as before.

## A verdict that was withheld

A rejection or a decline is not shown if its token expires while the call runs. That send is told of the expiry, and another send of the request gets the verdict, at a position that can be too early for *it*.
`order_follows_real_time` first called that a breach. It then credited the verdict to any send that was told of an expiry, even one that was turned away on arrival, and so could miss a real breach.

It now credits only a send that can have got that verdict. The position must be in order for that very send. The send must have ended after every write and commit up to that position was first sent. And its node's date must have been moved ahead
while it ran. Only if it was refused by the *other* nodes' date is any earlier move enough, since a record does not show when a node hears of that. Nor does the record of `observe.py --wrong-dates` say when dates moved.

In a run that moved a region's dates 25 times, the first check raised 6 false alarms. The second credited 222 sends, and this one 19; neither raised any. Two new plants pass the second, and are caught now.
