# Spare names: an awaited outcome is not crowded out by its own client

## The problem, and how we knew
On 99 machines, [13,906 outcomes in a cut](the-cut-on-the-advised-cluster.md#why-outcomes-were-lost) and [23,495 after a burst](the-advised-cluster-at-the-peak.md) were never learned, nearly all because their resends got `too_old`.
An id says only that every sequence of its name below some number is settled. So one open request makes a table keep all of that name's later outcomes. A table that runs short drops each name's oldest, which is the awaited one.

That was an inference. Three things confirm it.

- **A test.** One Rust client writes through a real table with a small quota, and keeps one request in 10,000. The first that it kept was `TooOld`.
- **A replay** of traffic like those runs' through one real table. It filled to 48 MiB for a stripe and 49 for a hub, where the runs had 45 and 47 MB, and lost three quarters of the awaited outcomes.
- **Nine processes,** [below](#on-processes).

## The options
The replay and the processes' workload are in [this patch](spare-names.patch). In the replay an ordinary call takes 0.2 s, and an unknown one takes 5 s and has always run. Unknown outcomes are spread evenly over clients and time, which the real ones were not.
*Late* callers resend only at the end. *Prompt* ones resend after 1 to 3 s, and a third of those resends end as unknown too. Each cell has the outcomes that were lost, and in brackets the table's peak in MiB.

| the load on one table | awaited | callers | one name | a fresh name each time | **spare names** |
|---|---|---|---|---|---|
| one client, 2,000 a second for 600 s, 16 MiB | 7 | late | 5 (12) | 0 (2) | 0 (2) |
| | | prompt | 0 (0.4) | 0 (2) | 0 (0.3) |
| one of ten stripes, 10,000 depots for 600 s, 96 MiB | 3,019 | late | 2,250 (48) | 0 (15) | 0 (15) |
| | | prompt | 0 (4) | 0 (15) | 0 (7) |
| the same | 15,245 | late | 12,314 (49) | 0 (53) | 0 (56) |
| | | prompt | 0 (4) | 0 (53) | 0 (9) |
| a hub, 9,000 dispatchers and 70,000 a second for 60 s, 96 MiB | 25,284 | late | 19,109 (49) | 0 (35) | 0 (36) |
| | | prompt | 0 (11) | 0 (35) | 0 (11) |
| the same | 140,026 | late | 107,713 (51) | 8,233 (95) | 16,512 (95) |
| | | prompt | 0 (31) | 4 (95) | 0 (27) |
| a hub, a third of that load, 16 MiB | 8,017 | late | 6,017 (14) | 0 (11) | 0 (11) |
| | | prompt | 0 (4) | 0 (11) | 0 (4) |

**A fresh name each time was our first plan, and it harms prompt callers.** Nothing ever settles a name that has been left, so its last five seconds of outcomes stay for six hours.
A table at its quota forgets the names that have been silent longest. Those are the ones that await an outcome, and other clients that have merely gone quiet.

**Chosen: each client has 16 names, and uses the first that is not held up.** A name is held up while its oldest open request is both 5 s old and 32 sequences behind.
A name that is used again settles what it had left, so the room that a client takes follows what it awaits now. The last name is used even while it is held up, as the only one was before.

- **The 32 sequences** keep one name for a program that makes few calls, since a table keeps a name's latest 64 outcomes anyway. With no such rule the densest row lost 8,233, and with 64 it lost 28,799.
- **64 names** changed no row's losses, with the rule of 64 sequences.
- **The rule goes by age, and not by an `unknown`.** So it also covers a send that was cancelled, a long timeout, and a request that a garbage collector has yet to free. It lives in one function of each library.
- **A spare name is as long as the usual one.** A suffix would have been easier to recognise, but the limit of 128 bytes counts the holder's name too, so it could have made a valid client invalid.

These were worked through, and not built.

| option | why not |
|---|---|
| Each request also names a range of sequences that is settled. | It would be the most exact. But it changes the key in three encodings, the log's records and the checkpoints, and gateways of 0.3.0 refuse an unknown field, so each library would have to learn what its gateway takes. |
| The table keeps the entry at `settled_below`, or drops from the middle. | It knows only of a name's first open request, and these clients had about seven unknown outcomes each. It also changes verdicts, so it needs a new rule at a fold. |
| A name for each request in flight, like the slots of NFS 4.1. | Every name costs 384 bytes in every stripe. Five seconds of one region's calls at twice the peak would take 300 MB. |
| The library settles in the background. | It cannot in a cut, and it would run requests that their callers have given up. |

## Why no request can run twice
No server code and no format changes, so replicas, editions and rolling upgrades are as they were. To a cluster of any release, a spare name is one more client.
A request keeps the id that it was given. One counter numbers all of a client's names, so no id is used twice. Each name's `settled_below` is its own oldest open request, as before.
The client's clock only chooses the name. The random part of a spare name still has at least 83 bits.

## On processes
Nine nodes with TLS and a default token share eight cores with the generator. 300 depots send 25,000 writes a second, nine tenths of them in east, ten to a call and with a deadline of a second.
East's disks are slow from 6 to 8 s, and the callers resend nothing until 63 s. There was one run of each, and neither had a breach. The first is a release build, and the second a dev build.

| the library | calls that ended as `unknown` | outcomes never learned |
|---|---|---|
| one name | 1,790 | 2,210 |
| spare names | 3,546 | 0 |

Both columns count calls. One in which some writes were refused and others were unknown may be listed as refused, so the first column is too low.

**The benchmark's callers are unchanged.** They use the Rust library, which resends until a call's timeout, and no library resends after that unless its caller asks.
The guides' programs ask at once, and the benchmark's wait until a fault or a burst is over. That is the harder case: with prompt callers the replay loses nothing even under one name, so they would hide this fault.

## What it costs
- Subscribers may see a client under up to 16 names, which the changelog says.
- Each spare name that has been used takes at least 384 bytes in each table, until it is the longest silent or six hours have passed. With prompt callers that doubled a stripe's table, from 4 MiB to 7 or 9.
- A caller whose name changes between a rejection and its retry may lose its turn. Turns never change a verdict.

## What is left
A name keeps the five seconds of outcomes that followed its open request. So clients that each get an unknown outcome every few seconds, and settle none, still fill a table, as the densest row does.
The table then forgets whole names, the longest silent first, where it used to cut the longest. So it can now forget a quiet client of the same token as well. A range of settled sequences would close that.
Programs without a library, and those with a library of 0.3.0, gain nothing unless they change their names themselves.
