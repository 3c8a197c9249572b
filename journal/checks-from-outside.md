# Checks from outside, up to 953ad49e

What each independent check of the promises ran and found. Promises are numbered as the list then had them.

## The last audit

`testing/audit/all.sh` with seed 51, on 5c2d5d1: 1,480,504 calls under 503 faults, and **no breach**. Where promise 19 allows 3.6 s, the longest stall was 1.74 s.
Porcupine accepted 55,284 operations. The run before it, with the same seed, reported two breaches, which were
[the audit's own mistakes](audit.md#the-fourth-audit).

[The journal](audit.md) has the earlier audits, and says what such a record cannot show.

### On separate machines

`testing/audit/observe.py` on 4c186a8, for 260 s, against nine VMs 40 / 80 / 120 ms apart. The faults were real, and overlapped: power loss of single nodes
and of all, two one-way cuts, a split into two-and-two and five, a disk held to 20 operations a second, dates wrong by hours and days, lost and
reordered packets, a pause, a wipe, and a region destroyed while it was cut off. About 121,000 calls had **no breach** of the 26 checks. 148 unmerged
`regional` acks went with the region, as promise 1 allows. Porcupine accepted 6,783 operations.

## The latest check from outside

An independent review checked [the list](../testing/audit/promise-list.md) on 5e1b5ca5, before one last fix, with new seeds, and with every node a process of its own on one machine: 39 runs, 5,900,268 calls and 940 faults.
**It found no lost ack, wrong value or crash, and no stall past promise 19's bound.** One run failed, on a new bug: a good bookmark was refused. None was left unfinished, and none was repeated.

| | runs | failed | calls | faults |
|---|---|---|---|---|
| an audit that shares no code with the project | 20 | 1 | 3,757,093 | 115 |
| `testing/audit/run.py`, as in `all.sh`. Porcupine accepted 69,597 operations | 8 | 0 | 1,932,435 | 512 |
| 164 power cuts; only acks are counted | 8 | 0 | 146,508 | 220 |
| `recorded.py`; 6 restores of the whole cluster; [the guide's follower](../docs/guide/your-own-store.md) | 3 | 0 | 64,232 | 93 |

Regions were destroyed and rebuilt at least 16 times. All 740 breaches that were planted in the records were caught. No run was at full size, or lasted ten minutes. The disks were in memory.

| in these runs | of 69 | promises |
|---|---|---|
| broken | 7 | 14, 17, 23, D4, D11, D21, D26 |
| held, but [a known issue breaks it](#what-the-known-issues-break) | 15 | 1, 4, 5, 6, 9, 10, 19, 20, 22, B3, D5, D7, D8, D14, D35 |
| held in part, and a known issue breaks it | 7 | 8, 21, B4, B5, D6, D24, D34 |
| held in part: the rest was not checked | 17 | B6, D1, D3, D9, D12, D13, D15, D17, D23, D25, D28, D29, D31, D32, D33, D37, D38 |
| held | 20 | 2, 3, 7, 11, 12, 13, 15, 16, 18, B7, D2, D10, D16, D18, D19, D20, D22, D27, D30, D36 |
| not checked, since they need many machines | 3 | B1, B2, B8 |

- **14 and D4:** a resent `regional` write survived its region's destruction, but its bookmark was refused as lost ([`resend-names-a-later-block`](bugs/resend-names-a-later-block.md)).
- **17 and D21:** 99 watches got `too_old`, in four runs that flood small disks; 91 of them in one, with a long cut of every region. We did not trace them. None skipped an entry.
- **23:** a client that invents names [kept out new ones](bugs/invented-names-lock-out.md).
- **D11:** three large backlogs [took 80 s to merge](bugs/backlogs-merge-slowly.md) after a cut of 9.5 s.
- **D26:** in floods, [refusals took up to 2.07 s](bugs/refusals-come-late.md) at the client, where 1.6 is allowed. They took longer than that in six runs.
- **D25** is not shown to hold with round trips of nearly 2 s, where rejections took up to 9.1 s at the client. How long they were held is not known. In every other run they came within 4 s.
- **B4 and D38 were checked at a fiftieth of the peak,** for 30 s. A transaction's p99 was 57 / 58 / 97 ms. With the full 2,000 a second on the busy containers, a commit took 1.27 attempts,
  but only 79% committed within a second, and nearly all the rest were refused.
- **Of the bugs' 82 first reproductions, 80 were run again,** and 77 pass. Two show `invented-names-lock-out`. One demands a commit that [is now rightly rejected](bugs/position-zero.md).
  There was no time for `killed-first-start` and `single-node-exits-when-unhealthy`, which last passed on ad073410.

**Most of the check was repeated on eae1b0ef,** which narrows `resend-names-a-later-block`, with the same seeds: 31 runs, 4,431,057 calls and 701 faults. **None failed, not even the run that first showed that bug.**
A seed does not fix the timing, so that run may not have met the same race; the fix's own test does. Nine reproductions passed too, among them those of lost bookmarks and the two that were left out above.
Refusals still took up to 1.82 s (D26), and rejections up to 10.1 s with round trips of nearly 2 s (D25).
There was no time for three runs of the outside audit, three of the four secured parts of `run.py`, `recorded.py`, the follower, the benchmarks, the probes of D13, D27 and D37, or the other reproductions. So the tables above stand.

### What the known issues break

The runs mostly did not aim at [the known issues](../docs/internals/open-bugs.md). Each breaks one or more of the promises beside it, as the list words them. Some need more faults than the top of this page allows.

| promises | known issues |
|---|---|
| 1, 10, D7 | `second-wipe`, `restarted-replaced-machine` |
| 4, 6, 14, 17, 22, B3, D14, D24 | `fork-goes-unnoticed` |
| 5 | `cut-off-region-runs-out-of-ids` |
| 8, 22 | `lone-fast-clock` |
| 9 | `unknown-outcome-forgotten` |
| 14, D4 | `resend-names-a-later-block` |
| 17, D21, D24 | `subscriber-falls-out-in-a-merge` |
| 19 | `one-link`, `restarted-hubs-wait`, `late-region-holds-up-the-log`, `far-elections`, `slow-links-inside-a-region`, `full-stores-stop-searches`, `distant-transactions-expire` |
| 19, D5, D7, D8 | `earlier-disk-stops-its-group`, `old-machine-is-registered-last`, `late-dispute-stops-seeding`, `slow-disks-and-broken-links` |
| 19, B5, D11 | `small-disks-never-rejoin`, `backlogs-merge-slowly`, `rejoin-refuses-regional-writes` |
| 20, 23 | `index-falls-behind` |
| 21, B4 | `commits-collapse`, `short-timeouts-collapse`, `writes-starve-readers` |
| 23, D34 | `invented-names-lock-out`, `holders-fill-the-shared-table`, `floods-delay-a-bystander`, `one-query-holds-the-slot`, `one-caller-fills-a-plain-node`, `one-writer-fills-the-cluster`, `forged-record-stops-a-replica` |
| D6 | `pre-read-expires-after-a-leap` |
| D26 | `refusals-come-late` |
| D35 | `pg-unseen-damage`, `pg-entity-too-large` |

### Earlier checks

On fb86c3f5 the simulator broke promises 1 and 19, in one of 20,000 fresh seeds, by [`rebase-outruns-every-store`](bugs/rebase-outruns-every-store.md). That is fixed; no check from outside ever met it.
B4 to B6 were [run by the benchmark](fault-runs.md#the-three-failures-on-few-cores) on ad073410, which has the same product code, with no lost ack or wrong answer. B5 was at full size, on too few cores:
[the rejoining region refused its writes, and calls failed in the others too](bugs/rejoin-refuses-regional-writes.md). On twenty cores, after the last fixes, every update was acked and none of the others' cold transactions failed, though their p99 nearly tripled.

| commit | runs | calls | faults | failed runs |
|---|---|---|---|---|
| ad073410 | 17 | 2,597,166 | 187 | none. The 29 reproductions that the check before had no time for all passed. It found `backlogs-merge-slowly`. Refusals took up to 2.52 s, with slow links |
| fb86c3f5 | 36 | 5,997,041 | 853 | one: a region stalled for 32 s, in a scenario that [took out two members of one group](audit.md#two-members-of-one-group), and has been corrected. Refusals took up to 2.68 s, in a flood of text |
| ca4ff5f0 | 15 | 3,134,123 | 333 | one, on a full disk of 1 GB. Refusals took up to 2.26 s |
| a2b87092 | 17 | 1,894,781 | 311 | none |
| cda6cec4 | 37 | 5,912,937 | 919 | three: [subscribers fell out](bugs/subscriber-falls-out-in-a-merge.md); [full stores stopped searches](bugs/full-stores-stop-searches.md) for 131 s; the tool that cuts the power crashed |
| f8df1c1b | 38 | 6,195,315 | 852 | four: [`barrier-in-a-bookmark`](bugs/barrier-in-a-bookmark.md), since fixed; subscribers fell out; a stall of 4.3 s on starved cores; `verify` refused on a full disk. The audit also made [mistakes of its own](audit.md#no-node-to-kill) |
| a8bfdf7 to deec761 | 48 | 7,372,869 | 1,133 | |
| 162ba9a to eadb455 | 52 | 8,505,125 | 1,318 | |
