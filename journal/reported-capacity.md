# Admission by reported capacity

**The problem.** [Credit](flow-control.md) saw only how old a queue was, so it started unlimited and overshot, and each bottleneck gained a corrector.
An independent review counted twelve mechanisms, and a transaction could meet admission four times.

**The design** is in [`crates/flow`](../crates/flow/src/lib.rs). A resource's capacity is `done / busy`, which is known before a queue forms.

## Is the measurement good?

In the simulator, key-value stores that can apply 1,320 writes a second were measured at 1,270 to 1,380 while 74 to 92% busy. Probing for more
took the figure as high as 1,900 for a moment, with a queue under 25 ms. **It has not been compared with a measured peak on real processes.** That is the next thing to do.

Stores time themselves, from having a record to having applied it. Hubs and stripes are told their thread's processor time and its wait for a core.

## What it gained

Simulated time, one seed. The figures before are the review's. The controllers were removed together, since they shared one set of queues, so these are by scenario and not by commit.

| scenario | what acts | before | after |
|---|---|---|---|
| transactions at 3x in a flood of writes: capacity served in the worst 3 s | `kv_apply`, classes | 47% | 71% |
| transactions at 3x alone | `kv_apply` | 78% | 78% |
| the same on one shared core | `hubs` | 39% | 47% |
| writes at 2x: transactions' p50 / p99 | `kv_apply` | 157 / 592 ms | 108 / 284 |
| shares of two flooding regions | max-min shares | 60 / 30% | 44 / 42% |
| every index too slow for plain writes: a search | `index_apply` | over 1 s | under 1 s |
| transactions from 2 s away as a flood begins | `conflict_window` | expired | commit |
| a modelled log at 3x, with timeouts of 300 ms | `hubs`; waiting a third of the timeout | collapse | over 70% from the fifth second |

The first three rows count a transaction in the second in which it *began*. The longest wait falls from 1.6 s to 0.25 over seven seconds, which alone
caps that count at 81% while the stores stay full. On a shared core, we think that the extra reads and the refusals take the processor; reads are another resource, and do not yield to the hubs.

## Where it departs from the plan

- **One resource for each store, not for each shard.** Grants would otherwise grow with shards times gateways. The price, as before, is that one slow shard slows all writers.
- **A transaction that turns out to be of a larger size is admitted again.** A debt on its tenant would come after thousands of them had each put a megabyte in the log.
- **The gateway's thread is no resource.** Refusing takes that thread too, so admitting less need not shorten its queue. Fixed limits on what is in flight bound it.
- **A full log is still refused at once, as `unavailable`.** A rate would turn that into `overloaded`, which keeps clients from trying another region.
- **Links have no busy time.** Their queue as a fraction of its target stands in for it.

## What failed

- *Spare capacity only after every class had been served.* Near capacity, transactions then had no slack. Each class now counts what those below it use as spare.
- *A link that starts at 16 MB a second for each stripe* let a flood keep a bystander waiting 1.12 s. At 4 MB it is under 1 s.
- *Not timing the blocks of a cut.* A rejoin over a slow link then did not end in time. Their wait is now excused by an amount that shrinks.
- *One class for a call on every resource.* Transactions with much text starved plain writes of the index. Text is now bulk there.
- *One limit in flight for all heavy sizes* let megabytes keep out smaller changes.
- *An exponential average of usage* kept refusing for too long after a flood whose verdicts came in bunches. A plain mean of five rounds does not.

## Not done

Backlogs, seeding and replay still go by credit. Costly queries still restart under larger budgets, and have their own slots and preemption.
