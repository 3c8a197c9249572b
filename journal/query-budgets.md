# What one query may cost

**The problem.** An independent review sent one read of 15 KB: four entities of 184,000 attributes, each named 250 times, for 680
attributes that they lacked. The store compared every cell with every name, on its role's own thread, for minutes. After 50 ms the gateway
took the silence for a slow copy, and sent the read to the next, and so to every region. A second reading found the rest of the class. Only
an answer's size was limited, shard by shard, and only once it was built; work that found nothing was free; and JSON was made as a tree.

**Options.** These were settled by reasoning, and only the last was built.

- *Refuse a query past a fixed amount of work.* Copies differ in what a query costs them, so one would answer what another called `invalid`.
  And some acked data could then never be read.
- *Estimate the cost from the request.* A request of 30 bytes can find 16 MiB.
- *Slice every query, and take turns.* It is the fairest. But each store would need resumable queries, and all that are half done hold memory.
- *Chosen: try it on a small budget, and start again on one sixteen times larger when that runs out* (a multi-level feedback queue). Only
  the size of an answer can make a query fail, and that is the same from every copy. Work decides only where it waits.

The larger budgets have few slots, and the queue for them is in the gateway. A slot is room for the largest answer, so memory is set aside
before the answer exists; and a query whose caller has gone is dropped without a store having seen it again. The store says at each heartbeat
that a costly query's desk is moving, which takes the place of a guess at how long to wait. Under a backlog the newest goes first.

In the front, JSON is written straight from the packed answer. It is measured first, since a control character is spelt in six bytes.
Anything over 16 KiB is parsed or written on another thread, one of each size at a time.

**Measured,** on a cluster of one, on a busy machine. Each is the process's peak memory in MiB, at the start and at the end.

| | before | after |
|---|---|---|
| 64 reads of 1,000 entities by 1,024 names | 100 to 4,618 | 99 to 101; `invalid`, by the new limit on names |
| a history of 3,000 writes of 1,024 attributes | 170 to 1,014 | 158 to 163; a shorter page |
| 8 reads of 15 MiB of control characters | 202 to 1,052 | 212 to 474 |

The review's read now answers, and writes in every region go on beside it.

**Guessed wrong.** Calls that wait for a bookmark looked harmless, but they counted as running. So when a gateway shrank the number
that may run, they kept everybody out. The generator of extreme requests found that.

**What is weak.**
- The units of work are guesses at nanoseconds, and were not fitted. A budget counts no waiting for a disk or for S3.
- A flood delays queries of its own cost, whoever sends them. The largest budget has one slot, which one query may hold for two minutes.
- Libraries decode gRPC on the connection's thread. Large messages only take turns there.
- A query that is started again has wasted up to the budget that it ran out of.
