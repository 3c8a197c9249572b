# Admission by reported capacity

It took three forms. On real processes the first refused loads that fit, and the second served a flood worse than credit did, so it was reverted. The third is in [`flow`](../crates/flow/src/lib.rs).

**The problem.** [Credit](flow-control.md) saw only how old a queue was, so it started unlimited and overshot, and each bottleneck gained a corrector.
An independent review counted twelve mechanisms, and a transaction could meet admission four times.

**The design** has resources that report their usage, one allocator at each hub, and one scheduler at each gateway. A resource's capacity is `done / busy`, which is known before a queue forms.

## Is the measurement good?

In the simulator, key-value stores that can apply 1,320 writes a second were measured at 1,270 to 1,380 while 74 to 92% busy. Probing for more
took the figure as high as 1,900 for a moment, with a queue under 25 ms.

Stores timed themselves, from having a record to having applied it. Hubs and stripes were told their thread's processor time and its wait for a core.

**On real processes it is not good.** Fixed costs and waits for a core made hubs 99% busy at a few hundred calls a second, with a queue of 12 ms. An independent review saw their capacity
put at 86 to 200 a second, a quarter of a light load's writes refused, and an import take over 180 s where it had taken 2.4. We had checked the measurement only in the simulator, whose stores have no fixed costs. That was the mistake.

## The second form: an estimate falls only under a standing queue

The import then took 2 s. On a quiet 32-core machine, three alternating runs each, with no breach:

| | credit | capacity |
|---|---|---|
| `peak.toml` at 0.2: west's cold p99; cores | 184 to 188 ms; 15.9 to 16.6 | 185 to 187; 16.1 to 16.6 |
| the same: gets' p99 | 12 to 20 ms | 19 to 28 |
| `overload.py --cores 4 --capacity 0.07 --seconds 8 flood`: cold transactions that failed | 163, 3,400 and 290 | **15,010, 12,488 and 15,288** |
| commits a second, in its middle six seconds | 4,100 to 5,100 | 2,100 to 3,900 |
| updates acked, of the nominal capacity | 82 to 90% | 131 to 146% |
| reads refused | 2,400 to 17,000 | 60,000 to 75,000 |

So where cores are shared, **priority is upside down**: writes went on while reads were refused and stores lagged by 3 to 5 s. We think that is because classes are ordered only within one resource, and a
machine's cores are no resource; and because the median region hides a starved one. Six simulated tests failed too, most of them from the larger overshoot.

## The third form

- **Only stores divide by busy time, and it is the processor time of their applies alone.** That has no fixed part, and no wait for a core. A thread's busy share now only says whether a queue is the thread's fault.
- **Cores are a resource that every call claims.** Its queue is the sum of a transaction's waits, and counts only while the gateways' threads are busy.
- **Each class has its own estimate and target delay on each resource,** so writes yield while transactions are still unlimited.
- **Stores go by the best region,** as promise 20 says. The others go by the median one.

It was developed on real processes: `overload.py --cores 4 --seconds 8 flood`, with a dev build on a busy machine. One run each, so only large differences mean anything.

| capacity | | cold transactions that failed | updates acked | reads refused |
|---|---|---|---|---|
| 0.04 | credit | 29 | 186% | 0 |
| | cores, by the stages' own queues | 724 | 176% | 3,502 |
| 0.05 | credit | 1,271 | 117% | 1,139 |
| | cores, and **the median get's time** as one more stage | 132 | 101% | 0 |
| | the same, with writes' target at 80 ms and not 50 | 625 | 115% | 1 |
| | at 50 ms again, on a busier machine | 458 | **39%** | 0 |

The stages' own queues were under 50 ms while one region's gets took seconds. A gateway has only 256 gets at a shard, so a store that lags by 300 ms caps them. What a transaction suffers has to be measured where it suffers it.
In the last line the other classes alone kept the queue over the writes' target, and writes fell to their floor of a twentieth. That freed little, since refusing them and their retries takes the cores too. Their floor there is now three tenths.

Release builds, on a 32-core machine of their own, alternating. Its host was busy: the last row is how long its cores waited in each round of runs.

| | credit | the third form |
|---|---|---|
| the flood at 0.07 on 4 cores: cold transactions that failed | 15,443; 2,364; 707 | 796; 2,196; 894 |
| updates acked in it | 42; 106; 80% | 87; 78; 79% |
| the least share of a region | 28; 26; 28% | 31; 33; 30% |
| reads refused | 41,455; 10,919; 4,018 | 11,475; 18,531; 22,357 |
| updates failed before the flood, at 70% | in every run | in none |
| with writes' target at 90 ms: cold transactions that failed | | 13,519; 5,265; 5,681 |
| `peak.toml` at 0.3 on 24 cores: writes refused | 4,124; 0; 0 | 0; **88,641**; 0 |
| how late the load generator itself ran | 954; 348; 19 ms | 103; 1,955; 97 |
| cores | 18.5; 17.3; 18.0 | 17.7; 15.9; 17.7 |
| waits for the host | 44; 30; 3 s | 23; 85; 21, in rounds half as long again |

So a flood is served about as well as in credit's better runs, and more evenly. The run with refusals at 0.3 was starved by its host. These runs came before the last small changes: a gateway's part of the floor is granted unasked, and transactions are never cut by more than half.

In the simulator, transactions at three times the stores' capacity get 81 to 82% of it in their worst 3 s (three seeds), and about half on one shared core.

**The leaders' pacer is gone.** An import of 3,000 rows of 300 attributes took 13.8 s with it, and 2.6 without. Heavy requests still stop short of the leaders' hard limits, so they cannot get light ones refused.
Thirty texts of 200,000 words at first went in at 3.6 million words a second, before indexes that take 2 million. Each gateway's first second's worth was free, which squeezed their staggered starts together.

## What the earlier forms gained in the simulator

Simulated time, one seed. The figures before are the review's. The controllers were removed together, since they shared one set of queues, so these are by scenario and not by commit.

| scenario | what acts | before | after |
|---|---|---|---|
| transactions at 3x in a flood of writes: capacity served in the worst 3 s | `kv_apply`, classes | 47% | 72% |
| transactions at 3x alone | `kv_apply` | 78% | 79% |
| the same on one shared core | `hubs` | 39% | 54% |
| writes at 2x: transactions' p50 / p99 | `kv_apply` | 157 / 592 ms | 108 / 284 |
| shares of two flooding regions | max-min shares | 60 / 30% | 44 / 42% |
| every index too slow for plain writes: a search | `index_apply` | over 1 s | under 1 s |
| transactions from 2 s away as a flood begins | `conflict_window` | expired | commit |
| a modelled log at 3x, with timeouts of 300 ms | `hubs`; waiting a third of the timeout | collapse | over 70% from the fifth second |

The first three rows count a transaction in the second in which it *began*. The longest wait falls from 1.6 s to 0.25 over seven seconds there, which alone
caps that count at 81% while the stores stay full. On a shared core, we think that the extra reads and the refusals take the processor; reads are another resource, and do not yield to the hubs.

## Where it departs from the plan

- **One resource for each store, not for each shard.** Grants would otherwise grow with shards times gateways. The price, as before, is that one slow shard slows all writers.
- **A transaction that turns out to be of a larger size is admitted again.** A debt on its tenant would come after thousands of them had each put a megabyte in the log.
- **The gateway's thread is no resource.** Refusing takes that thread too, so admitting less need not shorten its queue. Fixed limits on what is in flight bound it.
- **A full log is still refused at once, as `unavailable`.** A rate would turn that into `overloaded`, which keeps clients from trying another region.
- **Links have no busy time.** Their queue as a fraction of its target stands in for it.

## What failed

- *Spare capacity only after every class had been served.* Near capacity, transactions then had no slack. Each class now counts what those below it use as spare.
- *A link that starts at 16 MB a second for each stripe* let a flood keep a bystander waiting 1.12 s. At 3 MB it was 0.94 to 1.10 s over three seeds, and at 1 MB it is 0.54 to 0.81.
- *Not timing the blocks of a cut.* A rejoin over a slow link then did not end in time. Their wait is now excused by an amount that shrinks.
- *One class for a call on every resource.* Transactions with much text starved plain writes of the index. Text is now bulk there.
- *One limit in flight for all heavy sizes* let megabytes keep out smaller changes.
- *Believing `done / busy` at any load.* On real processes on a starved machine, just after an import, 0 to 3% of updates were acked for the first 3 s.
  A resource that nobody uses now keeps its starting rate, and an estimate falls only gradually while there is no queue.
- *An exponential average of usage* kept refusing for too long after a flood whose verdicts came in bunches. A plain mean of five rounds does not.

**On a shared core `done / busy` could spiral down.** The hubs stay busy however little they are given, so each cut lowers the next estimate. The second form's estimate was
at least what the resource was lately seen to do. Capacity served in the worst 3 s of that scenario, on one seed, so differences of ten points mean little:

| that memory fades each round by | hubs' target 50 ms | 120 ms |
|---|---|---|
| no memory | 14% | 31% |
| 0.99 | 38% | **54%** |
| 0.997 | 48% | 45% |

## Resends to a region that is away

On 108 machines, 13,000 clients of a region that was cut off and then catching up made 377 million refused calls in about twenty minutes. The client did honour `retry_after_ms`, and the generator resends refusals only through it.
But that refusal is `unavailable`, whose hint was always 250 ms, and the client doubles its wait only for `overloaded`. So a call with a timeout of 5 s was sent about 18 times.
The hint is now a 32nd of the time that the region has been away, between 250 ms and 2 s, which works out at 3 sends. That is arithmetic: the run has not been repeated.
Doubling in the client would have helped only new clients, and slowed their return after every election. The price is that a caller may learn up to 2.5 s late that a long absence has ended.

## Not done

Backlogs, seeding and replay still go by credit. Costly queries still restart under larger budgets, and have their own slots and preemption.
