# An independent check of the promises in edition 3

A model that wrote none of the code listed what the brief and the documents promise, recorded what clients sent and got while real processes failed, and compared the two.
[The list](../testing/audit/promise-list.md) gained promises 30 and 31, and D59 to D69. Promises 2, 3, 7, 13, 17, 18, 27 and 28 had outdated wording there.

**No answer was wrong, no ack was lost, no request ran twice, and no caller was wrongly told that its call had no effect. No purged value was found anywhere.**
Promise 9 was missed on hot attributes, and that is fixed. `status` gives misleading advice in one case, which is only documented.

Everything ran on one machine whose load was 50 to 250. Runs marked *quiet* had eight cores to themselves, shared by the nodes and the load. No time here is a benchmark.

## What the rigs did not check

The audit's 156 clients make about 150 transactions a second in all. A region seals in rounds only above 500 a second, a chain needs a crowd, and shedding needs an overload. So the audit had reached none of those.
Nor had any rig sent a released library's calls through an upgrade, or resent a chain's unknown outcomes.

[`busy`](../testing/interop/busy) does that. About 1,300 Go callers make transactions, chains, plain writes and reads, with timeouts from 0.15 to 5 s, and half of the dispatchers know the other regions.
Drivers add Rust, Python and Java, and the Go, Python and Rust libraries of 0.3.0. Every unknown outcome is resent until it is known. The log is then compared with all that was said: acks, refusals, what each function saw, reads with their marks, and real time.
It plants 22 breaches in each record, or 20 if no ack is `regional`. Whether rounds were in force was inferred from the rate of transactions, and not measured.

## The runs

*Unknown* counts the calls that first ended so, and were resent. A run had no breach unless its row says so.

| build | what was tried | calls | unknown |
|---|---|---|---|
| efe6a0d6 | *Quiet.* Rounds, chains and marks. A machine's links were 100 ms late while its neighbour died; leaders were killed, paused, stopped and cut off; central and west were each cut off for 25 s. | 982,077 | 39,974 |
| efe6a0d6 | Six nodes a region, with no `regional` acks from this load, beside the audit's clients. Eight of its scenarios made 56 faults, with old and empty disks and leaping clocks. The audit caught its 70 plants too. | 390,049 | 55,006 |
| efe6a0d6 | *Quiet.* The merger's leader was stopped in pulses of three lengths, while a neighbour was killed, paused or wiped. The worst stall elsewhere was 0.6 s. | 132,763 | 4,747 |
| efe6a0d6 | *Quiet.* Nine nodes were confined to two cores, and then to three, and shed calls, through cuts, kills and a pause. | 1,352,110 | 135,903 |
| 392a65a0 to efe6a0d6 | A rolling upgrade with the released libraries: by region, by lane, back, forward and finished. Of its 55 faults, 35 were the restarts; most others fell while the builds were mixed. | 915,447 | 66,262 |
| 26a74096 | *Quiet.* Rehearsed chains, with true and false announcements, through 15 faults of sequencers' leaders. | 143,434 | 1,740 |
| ab16219c | *Quiet.* The same again. | 80,688 | 7,465 |
| ab16219c | *Quiet.* A region was cut off for two minutes, lost a disk, and restarted whole, beside the audit's clients. **`status` did not advise `vouch`.** | 364,702 | 26,550 |
| 392a65a0 to ab16219c | The rolling upgrade again. | 589,446 | 69,485 |
| c45c9f13 and a few more | *Quiet.* Pulses, 15 faults of sequencers' leaders and two cuts of 25 s, with all six drivers. The worst stall was 1.2 s, of 3.6 allowed. | 1,041,618 | 99,103 |
| 392a65a0 to 2e128c65 | *Quiet.* The audit's upgrade scenario, which rolls five times and interrupts `upgrade finish`, with the released libraries. | 353,949 | 19,067 |
| 2e128c65 | *Quiet.* The overload on two cores, with its five faults. | 584,374 | 89,773 |

The benchmark's own checker covers the Rust library's sessions. These runs had `as_of`, chains, and dispatchers that fail over. None had a breach, or an outcome that was never learned.

| build | what was tried | answers checked |
|---|---|---|
| efe6a0d6 | The head start: only `global` acks, at 2,400 transactions a second, through kills, cuts, an old disk and west's destruction. | 683,911 |
| efe6a0d6 | *Quiet.* A noisy fleet of twelve nodes, with a cut of central for 25 s, a sixfold burst, and five more faults. | 835,410 |
| 2e128c65 | *Quiet.* The same. | 774,934 |

**Request ids.** A new scenario skips a hundred ids, pushes out the outcomes around them, and crashes every node. The skipped ids then ran once. Release 0.3.0 fails it, as it should.
In another run, 330 clients that never settle filled a quota of 1 MiB. All 60,868 resends of their latest 64 ids got the first outcome, through a kill, a wipe and a blackout. Of older ones 54,622 got `too_old`, and none another position.

**Scans that leap removed entities.** 5,818 scans of a queue with 25,800 removed keys were exact, with keys that came back, marks and earlier positions, while key-value copies were killed, wiped and held back.

## Erasure

Each run gave 121 entities twelve kinds of planted value: indexed, text, transactional, plain, bytes, in a split entity, with a mark, removed, an attribute's name, in a decline, in a write that was declined, and in a backlog.
It erased 61 of them, wrote some again, and erased ten more after the purge's position. The search looked inside zstd frames, and first had to find every kind. It cannot see into every encoding, so the run also listed the files that were older than the purge: only stamps and `archive-url` were.

| build | cluster | faults during the purge | it took |
|---|---|---|---|
| before it was merged | three regions, PostgreSQL and S3 | the machine's disk filled, by accident | 479 s |
| the same | the same, resharded first | that, and 13 more: kills, wipes, a pause, a cut, a blackout, and the deaths of the command, PostgreSQL and S3 | 560 s |
| as it was merged | written by 0.3.0 and upgraded, with archives on disk | two wipes, a blackout, a cut and the command's death | 383 s |
| c45c9f13 and a few more | PostgreSQL and S3, beside the audit's clients | eight of those kinds | 456 s |

After each purge no planted value was in any node's files or logs, the bucket, a dump of PostgreSQL or a new backup, and none came back when nodes were wiped and refilled.
The present, searches and histories were unchanged. Earlier reads and scans lacked just the erased entities, and earlier watches were `too_old`. Resends got their first outcomes.
The load beside those four runs made 2.3 million calls, and met no wrong answer.
In the first three, restores of an older backup left the erased entities out, with a list or with a newer backup, as did a restore of the newer to an earlier position. A purge of a restored cluster left it clean, also from a backup that 0.3.0 had made.
Five minutes of each purge went in keeping the old index for the later pages of one search.

## Found

| finding | what became of it |
|---|---|
| **Promise 9.** A transaction on a hot attribute that had never reached the log was a newcomer to the queue at each resend. While that stayed full, a quarter of 12,400 unknown outcomes took over 30 s to settle. Three were still unknown after five minutes, and eleven in another run. | Fixed in fdabcafb: a full queue no longer refuses a transaction whose reads are old. The same load then settled all 42,798 of its chains' unknown outcomes, in 25 minutes. |
| A chain of 24 callers ran either at about 80 commits a second or at about 25, for a whole trial. efe6a0d6 was slow in five trials of eight. | Fixed: readers whose wait had run out became single turns. Eight trials of eight then gave 102 to 124. |
| A chain falls to the speed of turns if a tenth of its callers are not pipelined, or if its links are often rejected for another entity. | The guide says so. It was not measured again after that fix. |
| From reading: a stripe replica that was sent a checkpoint during a cut took a dedup table that was ahead of its own tape. | Fixed in 256d8c20, before the change was merged. |
| A node is wiped and restarted during a cut, and its region then restarts whole. The region rightly waits. But `status` calls that disk a copy, says that the region still takes `regional` writes, and does not advise `vouch`. efe6a0d6 does the same. | **Not fixed.** `vouch` works, and the runbook describes the case. |
| A node that is put back to a disk from before a purge has the values in its logs again, and `erasure status` cannot tell. A second purge cleared them. A resend of a declined transaction also brings the values that it carries into the hubs' logs. | The guide now says both. |
| A node that ran for 2 ms in every 25 was named slow, and went on leading the merger for the 17 s that this lasted. With the cores full, a slow node kept its clients, and one was not even named. | Nothing. The bound on stalls held, and the runbook gives the conditions. |
| Under overload, the Go library's calls with short timeouts often ran out while fetching a stamp: 23,661 in one run. A timeout moves it to another gateway, whose stamp it lacks. | Nothing. They were refused, and had no effect. |

## Runs that went wrong

- The first run stopped because the Rust driver panicked on a resend that was rejected. The drivers now report that; the copies of 0.3.0's drivers were given the same change.
- The first run in the table ran out of time while it planted breaches, so its plants and its stalls were not checked. Its new scenario also missed: the slow machine did not fail `/servingz`, presumably since the others had no room. The scenario passes under the audit's own load, for which it is meant.
- One plant was missed in the first overload, since it fell on the record's very last position. Plants now go earlier. That run's transactions also read entities that were written eight times a second, so few committed; the second spread the writes.
- A run of rehearsed chains on the crowded cores stalled for up to 22 s, while the nodes' threads waited for a core all of the time, and its fault command found no leader. Its 95,942 calls had no wrong answer. The quiet run replaced it.
- The last erasure run was ended by hand after its new backup had been searched, since its searches were slow. So it made no restores, and the audit's own record of it was not checked.
- Two erasure runs stopped on the script's own mistakes. The first two whole ones expected a restored cluster to check reads from before the restore, where the guide says `expired`.

## Not run

- TLS and tokens beside the heavy load, and so the right to erase and announcements by a token that may not write. gRPC, Kafka, real power loss, and separate machines.
- A retention beside a purge, a whole cluster put back after one, and PostgreSQL's own files.
- Any commit after 2e128c65.
