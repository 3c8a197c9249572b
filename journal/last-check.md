# The last check

An independent review recorded what clients sent and got back from release builds, while nodes failed under load. It checked that record against [the list of promises](../testing/audit/promise-list.md).
**No record had a wrong answer or a lost ack. Promise 19's bound was missed in three runs on starved cores.** Reading found [one more fault of safety](#by-reading), which is fixed.

## By promise

The record had 1.5 million calls, and 3 million of the benchmark's answers, through about 450 faults.

| promises | result |
|---|---|
| 1-18 | Held, with full and bad disks, skewed snapshots, narrow links and emulated power loss, and through gRPC, the three libraries, PostgreSQL and S3. |
| 19 | **Broken** on starved cores: three runs of 4e6a38e6 had stalls of up to 5.3 s, where 3.6 are allowed. It held in every run of the two commits above, at lower loads. No region needed an operator without cause. The simulator breaks it in [several known cases](../docs/internals/open-bugs.md). |
| 20 | Held at a light load, beside paused stores and full disks. Not checked beyond that. |
| 21 | Held for a crowd on one attribute, and for a burst of three times the load. Not checked with short timeouts, where it is known to be missed. |
| 22 | Held, with old and empty disks, wrong dates, and clocks that leap or race. |
| 23 | Held for bad input and a full quota. The bound of a second under a flood was not checked, and is known to be missed. |
| 24 | Held for machines, reshards, indexes and a rolling upgrade, but for one of those three runs, which was an upgrade. |
| 25, 26 | Held, with faults while indexes were built and backups were made and restored. |
| 27, 28 | Held under load, with one region's dates wrong. |
| 29 | Held for the released version's recorded folders and Python client, with no load; and for PostgreSQL's new key, under load and faults. |

## The whole check, on 6e1b48ee

It ran about five clusters at a time on 24 cores, at a load of up to 145. Every part passed. The last column gives the worst stall where progress was owed, and the bound if that was not 3.6 s.

| what ran | seed | calls | faults | stall, s |
|---|---|---|---|---|
| Leaders killed; restarts beside a dead or frozen machine | 14000 | 93,575 | 35 | 1.0 |
| Backups, exports and an import; restores, which are trimmed and resharded | 14001 | 38,310 | 34 | |
| Indexes added and dropped on a secured cluster; a revoked token; cuts in a merge | 14002 | 61,877 | 18 | |
| Disks that really fill: one, two, a cut-off region's, a shard's, and all | 14003 | 76,797 | 11 | 1.7 |
| [Through the libraries](../testing/audit/README.md#through-the-libraries): Go, Python, Rust, gRPC, PostgreSQL and S3 | 14004 | 21,043 | 24 | |
| [An outside audit](reports/outside-audit.patch): damage, old disks, broken links, floods | 14005, 14505 | 172,476 | 20 | 3.4; 6.1 of 12.3 |
| Machines added, replaced, removed, repaired and stopped | 14006 | 146,381 | 22 | 1.7 |
| Shards split and merged, and a reshard abandoned | 14007 | 85,037 | 11 | 0.7 |
| Crashes in a refill and in a cut, a missed rebuild, blackouts | 14008 | 52,988 | 18 | 1.1 |
| Regions restored and destroyed, bad disks, wrong dates | 14009 | 58,824 | 26 | 0.8 |
| An upgrade to a debug build of `next-release`, back, and forward again | 14010 | 71,865 | 31 | 1.6 |
| A retention of 10 s, stores rebuilt from the trimmed archive, and each library's searches in transactions | 14011 | 15,245 | 13 | |
| The released version's folders and client, with no load | | 9 tests | | |
| `overload.toml` at scale 0.02 on three shared cores, and the merger's leader killed | 14013 | 821,623 answers | 1 | |
| Emulated power loss and disk errors | 14014 | 13,362 acks | 43 | |
| A cut-off region's hubs put back further than its stripes | 14015 | 3,336 | 10 | |
| Members killed while frozen; short silences, which must suspend nobody; a survivor with an old disk | 14016 | 55,646 | 15 | 1.4 |
| PostgreSQL's key migrated ten times, amid kills of its node and server, and beside long readers | 14017 | 14,042 | 23 | |
| The leading region's links narrowed to 20 to 70% of their load, with restarts | 14018 | 45,030 | 7 | |
| One region's links narrowed to 45%, with the others only timed | | | 5 | 1.7 |
| Broken links between machines, and longer round trips | 14019 | 62,992 | 22 | 2.5 of 5 |
| Hung disks, a crowd on one attribute, clocks that leap and race | 14020 | 82,655 | 21 | 1.7 |
| A full quota, and resends of what was forgotten | 14021 | 87,391 | 4 | 0.4 |
| A cut of 100 s, and the merger's leader killed as its 1.25 million entries merge | 14022 | 2,143,261 answers | 2 | 1.8 |
| A rejoin from a checkpoint | 14024 | 106,618 | 5 | 0.8 |
| Sorted searches of 30,000 entities with many ties, through 344,403 writes | 14025 | 2,585 listings | 6 | |
| Round trips of 2 s, and slow leaders | 14026 | 57,588 | 9 | 8.3 of 13 |
| Leaders half cut, disks wiped in turn, flipped bits | 14027 | 93,672 | 20 | 1.7 |

The outside audit and the long cut had their disks in memory. The recorders that the audit lacks are in [a patch](reports/last-check-recorders.patch).
Beyond capacity, commits rose from about 760 a second to 1,200 or more in the burst. Two known issues showed:

- [rejoin-refuses-regional-writes](bugs/rejoin-refuses-regional-writes.md): west acked 12,500 writes a second throughout its cut, and as few as 4,200 while its backlog merged.
- [congested-leader](bugs/congested-leader.md): links that were widened again carried about eight times what was due.

## After the last fixes

Two fixes of [late messages that commit](bugs/late-notice-commits.md) followed, and the parts that they could touch ran again. Other tests shared the cores.

| parts | 4e6a38e6, at a load of 200 to 500 | 40192938, at 80 to 280 |
|---|---|---|
| Regions restored and destroyed; blackouts; the libraries; skewed snapshots | 14109, 14108, 14104, 14115: no breach | 14209, 14208, 14204, 14215: no breach |
| Machines changed; indexes; suspensions; power loss | 14106, 14102, 14116, 14114: no breach | not run |
| Leaders killed, seed 14100 | **a stall of 4.5 s** | 1.3 s |
| The outside audit, seed 14105 | **a stall of 5.1 s,** in a flood | within the bound |
| An upgrade to 4e6a38e6's `next-release`, seed 14110 | **stalls of 3.8 and 5.3 s** | 0.7 s |

Around the first and last of those misses, some threads waited for a core nearly all the time. Starvation is the likely cause of all three, and was not proved to be. The second fix does nothing for them.
A trial of seed 14505 on an unfinished build, on four crowded cores, also missed the bound: 18.9 s of 12.3.

Seeds 14106 and 14108 first failed because one planted breach was not caught. It had been put on the bookmark of a read at position 0, where it is no breach. It now needs a later one, and both records pass.

## A killed replica is not always suspended

That was the one breach on 1a562a17, and [it is fixed](second-restart.md#missed-suspensions). On overloaded cores, a machine was killed, another of its region restarted 6 to 9 s later, and the region then waited for `meridian vouch`.

```sh
taskset -c 0 python3 testing/audit/run.py BINARY --nodes 6 --cores 2 --seed 14723 --scenario a_machine_restarts_while_its_neighbour_is_down
```

With 18 nodes on one core, 40aabf2c waited at the first kill. With the fix, six kills of six needed no operator, though stalls there reached 9.2 s.

## By reading

- 4e6a38e6 ignores a sync notice from a lost branch of the log. A late request for a vote or a pre-vote could still commit a record that one disk had. Two unit tests showed it.
  The review proposed the three lines that fix it in 58b14938, so it is no independent check of those. No run on processes delays a message across a restore on purpose.
- Every test that was changed is as strict as before. The tests on processes now run a third as many clusters at once, so they meet less contention.

## Not checked

- Any later commit.
- The brief's sizes and rates, a backlog of ten minutes, and a store that lags for long.
- Whether a flood delays a bystander, or commits collapse with short timeouts. Both are known issues.
- An upgrade from 953ad49e under load, PgBouncer, PostgreSQL's failover, gzip, and clusters of one region.
- Searches in transactions with narrow tokens or a dropped index.
