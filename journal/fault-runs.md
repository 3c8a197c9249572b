# Failures, on real processes

One run each, at `--scale 0.02 --data-scale 0.002` unless stated. **None had a breach.** The
[reports](reports/) keep part of each time series. "Shared" is a 32-thread machine that was running several times
more threads than it had, on one disk, so its waits are much worse than the system's own.

| run | where; commit | result |
|---|---|---|
| [`cut.toml`](reports/cut.json) | shared; 1cd38b8 | 1.01 million entries merged in 244 s. In east, the median second's cold p99 was 92 ms before the cut, 68 during it and 83 during the merge; the worst second of the merge was 1.5 s. At the cut, no second's p99 passed 0.6 s. |
| [the same, earlier](reports/cut-before-the-fix.json) | shared; fac1a66 | Merged in 249 s, but the healthy regions' commits fell to none: [why](metering-a-backlog.md). |
| [`lagging-archive.toml`](reports/lagging-archive.json) | shared; be4fd54 | 6.7 million positions behind, and current in 44 s, which was before the crash came. Then the disk stalled for 100 s: see below. |
| [the same, with the crash 10 s into the catch-up, and ending at 1,330 s](reports/lagging-archive-crashed.json) | 8-core VM; 35cda72 | Current 35 s after it was let go, through the crash. Every operation was answered, and commits stayed at 750 a second. |
| [`failures.toml`](reports/failures.json) | 29 processes on an 8-core VM; 35cda72 | The longest cold wait after one machine's failure was 1.41 s, of a transaction that was also rejected. Of those never rejected, 0.7 s. A region's cut: 1.25 s. |
| [`overload.toml`](reports/overload.json), scale 0.05 | 8-core VM; 35cda72 | Commits were 1,870 a second before the burst and 3,500 or more during it. Waits were normal 5 to 10 s after. |
| power loss, [global](reports/power-loss-global.json) and [regional](reports/power-loss-regional.json) acks, scale 0.004 | nine one-core VMs, 40 / 80 / 120 ms; 0c5e641 and 35cda72 | One node, one region, all nine, and then a destroyed and rebuilt region. No covered ack was lost. |
| an hour of `peak.toml` | shared, each node told of one core and 8 GB; be4fd54 | See the next table; this was the first store engine. 30.6 million answers were checked. On that machine 6% of updates went unacked, and **the closing `verify` timed out**: a digest reads a whole shard within one call. |
| simulator | 5312f1a | Seeds 0 to 20,400 pass, and 1,200 with a destroyed region. |
| [the audit](audit.md), repeated | shared; 35cda72 | 202,000 calls under 94 faults. |

| one region, in MB, at minute | 12 | 18 | 30 | 42 | 54 | 60 |
|---|---|---|---|---|---|---|
| logs | 323 | 330 | 308 | 290 | 333 | 307 |
| key-value, index and stream | 1,273 | 1,305 | 1,421 | 1,384 | 1,375 | 1,344 |
| archive | 537 | 731 | 1,056 | 1,445 | 1,821 | 2,020 |
| memory of the largest node | 989 | 987 | 1,164 | 1,159 | 1,163 | 1,164 |

The one step in memory came with the stall at minute 22.

## What they found

- **Freeing 16 GB at once stalled the disk.** When the archive caught up, three replicas trimmed together, and for
  about 100 s nothing on that disk could sync, in any cluster. The disk discards freed blocks, which is our
  explanation and not a proven one. Files are now freed one every two seconds after the first four.
- **Those logs were three times their proper size.** Callers with unsettled outcomes grow the tables of request ids,
  and we believe that these were being rewritten with every checkpoint and every new file. Large ones are now
  written less often. Neither change has been measured on the same run.
- **The first regional power-loss run left 25 outcomes unsettled,** and 2,334 calls `invalid`. The benchmark's clients
  never gave up a bookmark for a lost ack. They do now, but no call in the second run was refused for one, so that
  path is still untried here.

## Again, with our own log and tables

No breach in any. "Shared" is as above.

| run | where; commit | result |
|---|---|---|
| [`cut.toml`](reports/cut-again.json) | shared; 70a5b3f | 1.01 million entries merged in 244 s. The other regions' longest wait was 1.4 s. Their cold p99 was 84 ms before the cut, and 86 during the merge. |
| `failures.toml`, scale 0.1 | a quiet machine; 70a5b3f | The longest cold wait after one machine's failure was 726 ms; after a broken link 816, and after a region's cut 1,443. |
| [an hour](reports/hour.json) | shared; 6a350b6, before TLS was merged | 31 million answers checked, and `verify` agreed. From minute 10 to 60 the nine nodes' memory went from 1,937 to 2,147 MB, and was level after minute 30. One region's logs stayed at 250 to 290 MB, and its other stores at 1.4 to 1.8 GB, but for the archive. |
| [power loss](reports/power-loss-own-log.json) of one node, one region, and all | nine VMs; df2b388 | No global ack was lost. The log's direct writes survive this kind of power loss even unsynced, so it says little about a missing sync. |
| [`overload.toml`](reports/overload-again.json), scale 0.05 | held to 8 hardware threads; ee1b80d | Commits were 1,870 a second before the burst and about 5,000 or more during it. Waits were normal within 6 s. |
| simulator | ee1b80d | Seeds 0 to 20,000 pass, 600 with a destroyed region, and 400 with leaders cut off in turn. |

### `cut-one-machine.toml`, unscaled

| | merged | caught up in | the other regions meanwhile |
|---|---|---|---|
| [first](reports/cut-one-machine-first.json) | 51.1 million | 398 s | p99 about doubled for 190 s, and then no commits for over 90 |
| [second](reports/cut-one-machine-second.json), 70a5b3f | 51.1 million | 271 s | almost no commits; the generator itself ran up to 21 s late |
| [**third**](reports/cut-one-machine.json), ee1b80d | 50.8 million | 248 s | commits went on, and one transaction failed; but p99 was 1,091 ms against 55 before |

In the third, 99.3% of the writes were checked, no node passed 1.8 GB, and the machine's load was about 35. The
first two shared it with a load of 270 to 400, and in both the subscribers fell out of the stream, so a third or
more of the writes could be checked only by the final state.

The first showed that the rejoined region could rule on nothing new until it had the others' ten minutes, and those
crossed at 3.5 times their own thin speed: 175 s, after which it rushed. What is folded already now goes at 4 MB/s or
more. A backlog also became foldable in one lump each heartbeat, and now glides. With those, a cut of 100 s merged 8.4
million entries in 42 s, with every write checked.

Between the second and the third, the read-ahead went from 8 pieces to 24 smaller ones, on the guess that readers at
many places were evicting each other. The machine was quieter too, so the guess is unconfirmed.

**The p99 during a large merge is still far from 1.5 times.** For about two minutes of the third run, one of east's lanes
was seconds behind on west's batches, a fold took 84 ms from east's tape to its commit, and two nodes sent 70 to 80 MB/s,
several times what the backlog needs. We suspected records being sent again and again. [The real causes](a-backlog-pays.md)
were others, and later runs are recorded there.

## A third time, with the present quorum

No breach in any. The VMs' hosts were noisy.

| run | where; commit | result |
|---|---|---|
| [`cut.toml`](reports/cut-third.json) | 8-core VM; 1dc3221 | 1.01 million entries merged in 250 s. The other regions' longest wait was 233 ms. Their cold p99 was 67 ms before the cut, and 91 during the merge. |
| [`cut-one-machine.toml`](reports/cut-one-machine-again.json), unscaled | shared, at a high priority; 03615c4 | **51.0 million merged in 265 s**, with no node over 1.5 GB. The others committed throughout, but their p99 went from 62 ms to **162**, and one second's was 688. The median second's was 66. |
| [`lagging-archive.toml`](reports/lagging-archive-again.json) | 8-core VM; 2a37650 | 6.9 million positions behind, and current in 24 s, which was before the crash came. Every update was acked. |
| [the same, with the crash 8 s into the catch-up](reports/lagging-archive-crashed-again.json) | 8-core VM; just before aa569d4 | Current in 30 s, through the crash. Commits stayed at 750 a second. The median second's p99 was 57 ms while it lagged, and 81 while it caught up, on the same cores. For 15 s, long before that, the whole VM was starved and refused updates. |
| [`overload.toml`](reports/overload-third.json), scale 0.05 | 8-core VM; 1dc3221 | Commits were 1,870 a second before the burst, and over 3,300 in each second that we sampled during it. Waits were normal within 4 s. |
| [power loss, with regional acks](reports/power-loss-regional-again.json) | nine VMs; 2a37650 | One node, one region, all nine, and then a destroyed and rebuilt region. No covered ack was lost. |
| the same faults and more, under [the audit](../docs/guide/promises.md) | nine VMs; 4c186a8 | The same, for both kinds of ack. |
| `failures.toml`, scale 0.1 | a quiet machine; 4c186a8 | The longest cold wait after one machine's failure was 726 ms; after a broken link 1,058, and after a region's cut 1,574. |
| simulator | 4c186a8 | Two of 20,000 seeds stalled: a leader of the merger that its neighbours could not hear kept choosing one of them as its heir. Fixed in 0fad7df, on which all 20,000 pass, and reach each of the seven ways to recover. |

In six of the long runs, here and [on many machines](at-scale.md), one to three cold transactions in hundreds of thousands ran out of their 5 s. Each had been rejected, and no
unrejected one waited long. We take them for those that happened to read the status of the most written shipment, which changes
some 80 times a second; the expected number is about right. Turns do not help there, since the rival is a plain write.

## After the reviews' bugs were fixed

On one machine that other runs shared, with disks in memory. No breach in any.

| run | commit | result |
|---|---|---|
| `lagging-archive.toml`, scale 0.01, with its full 20 minutes | 162ba9a | Current 165 s after it was let go. All 7.98 million answers were checked. |
| `hot.toml` and `hot-conditions.toml`, scale 0.02 | 162ba9a | 79.3% committed within 1 s, at 1.27 attempts, as before the fixes; and 100%. |
| `cut-one-machine.toml`, unscaled | 1b66a86 | 51.0 million merged in 457 s. **Subscribers fell out 85 times,** and 5% of the answers could be checked only in part. A run before it had three cores, and showed nothing. |
| the same, after [that was fixed](bugs/subscriber-falls-out-in-a-merge.md) | f8df1c1 | 51.0 million merged in 440 s, where it once took 265. Every update was acked, no subscriber fell out, and all 92.7 million answers were checked. The others' cold p99 was 94 ms before, and 191 during the merge. |

In the last run, 310,070 of the 1.66 million calls that failed ended as `unknown`, where earlier runs had about 2,300; each was settled later. A shorter run, on a starved machine, suggests why: a client that gives up on a slow gateway
in west, and is then refused by the next, cannot say that its first send had no effect. That run also had west refuse 1.7 million updates as overload while it merged.

**20,000 fresh simulator seeds** ran on cda6cec, from all the families. None lost an ack or gave a wrong answer, and the 2,000 that restore a region unannounced all passed. Five made no progress in time:
one from [a late answer](bugs/late-dispute-stops-seeding.md), since fixed; one in [a rebuild](bugs/founder-supersedes-itself.md), also fixed; one on [an earlier disk](bugs/earlier-disk-stops-its-group.md); and two with [slow disks and broken links](bugs/slow-disks-and-broken-links.md), which now pass.

**Another 20,000** ran on fb86c3f, from all the families. One failed: [a stripe whose stores were all outrun](bugs/rebase-outruns-every-store.md) while a region was rebuilt. None gave a wrong answer.

After that was fixed, 3,000 fresh seeds of disasters passed, and one of 1,000 that break links showed [a needless expiry](bugs/pre-read-expires-after-a-leap.md). **A last 20,000** ran after that fix too, and three failed, as they do without either.
Two missed the bound on stalls, with [a slow disk](bugs/slow-disks-and-broken-links.md) and with [distant regions](bugs/far-elections.md). In one, [a group was left with no leader](bugs/old-machine-is-registered-last.md). None lost data or gave a wrong answer.
After [one more fix](bugs/resend-names-a-later-block.md), 3,000 fresh seeds passed.

## The three failures, on few cores

On ad07341, on one busy machine. The nodes and the generator shared the cores that are given. Disks were in memory, but for the archive's run. **None of these four had a breach, no subscriber fell out, and every answer was checked in full.**

| run | cores | answers | result |
|---|---|---|---|
| `hot.toml`, scale 0.02, which has the storm's full 2,000 a second | 10 | 763,132 | 79.6% committed within 1 s, at 1.27 attempts, and the rest were refused. No cold transaction failed; their p99 was 54 / 53 / 94 ms. |
| `hot-conditions.toml`, the same | 10 | 591,258 | 100%, at 1.07 attempts. The p99 was 52 / 52 / 92 ms, hot or cold. |
| [`lagging-archive.toml`](reports/lagging-archive-two-cores.json), scale 0.005, with its full 20 minutes | 2 | 4,040,365 | 1.74 million positions behind, and current 138 s after it was let go, through the crash. No transaction failed. The cores were full throughout, so the cold p99 was 470 ms, and 21 updates failed, five minutes after the catch-up. |
| [`cut-one-machine.toml`](reports/cut-one-machine-ten-cores.json), unscaled | 10 | 67,156,611 | 51.0 million merged in 393 s, with no node over 1.8 GB. **But the load was not served during the merge:** 27.3 million updates went unacked, nearly all in west, the generator ran up to 9 s late, and 26,432 of the others' cold transactions failed. |

So the last does not show that a merge leaves the others alone. It is [a known issue](bugs/rejoin-refuses-regional-writes.md), and the workload needs more than ten cores: on 03615c4 it used 11.4 on average.

It was started once more, with a trace of the gateways' admission, to find the cause. That run had ten cores at first, and twelve after six minutes. West's nodes, at one thread each, did not keep up even in the cut:
their leaders changed nine times, 6.3 million outcomes were left unknown, and after four minutes no new write reached them. The generator ran 200 s late at p99 and shed 45 million operations, so the backlog was only 10.8 million.
**That run ended in an error:** resending never settled 4.7 million of those outcomes. Some resends got `too_old`, which fits [a known issue](bugs/unknown-outcome-forgotten.md#what-is-left). Its 12.9 million answers had no breach. We have not found what began the collapse.

**With twenty cores it passed** ([report](reports/cut-one-machine-twenty-cores.json), with every tenth second), on the code after the last fixes. Every update was acked, and 51.0 million were merged in 342 s. All 92,373,572 answers were checked,
with no breach, and no subscriber fell out. None of east's or central's cold transactions failed; their p99 went from 54 ms to 151 during the merge. West refused transactions until it had caught up, as it may. The nodes used 9.9 cores, and the generator 4.8.
