# Order inside one transaction, and inside one call

## The problem

An independent review got wrong results from plain code, with no fault:

- A function claimed one slot for two containers, and committed. Its reads ignored its writes.
- Adds of -10 and +10 to 100 committed as 110. Each started from the stored value, and the last won.
- A function that only read missed a commit that was acked before it began, in 100 of 100 tries.
- Thirty callers searched inside a function, and boarded 53 containers on a vessel for 40.
- Of two writes to an entity in one call, a heavy one and a light one, the earlier won in 250 of 250.

## Several changes to one attribute

Old logs must keep their verdicts, so the certifier's rule for an `Add` could not change.

| option | why not |
|---|---|
| Sum the amounts at the gateway | It is not the same sum. To a stored 1e16, 1 and then 1 add nothing, and 2 adds 2. At the largest integer, +1 and -1 must overflow. A copy and then an add has no sum, and whether a `from` is the same entity is known only at the commit. |
| Refuse what cannot be summed | A gateway would call a resend `invalid`, which means "no effect", though its first send had committed before the upgrade. |
| **Chain them at the gateway** | Chosen. |

An add that may follow another change is logged as a `ChainedAdd`, and the certifier starts that from the transaction's own value. The fingerprint is taken first, so it is the same as ever.
A transaction with no such add has the same bytes in the log as before, and the certifier builds no index for it.

In a request, conditions, `from` and `copy` still see the state before the transaction. That is documented, and programs rely on it: two copies swap, and a container's old slot can be freed after its new one is set.
Changing it would have corrupted their data with no error.

## A function's own writes

Reads are answered in the client, from the snapshot and the buffered writes. Whatever an answer came from joins the read set, so it is still true at the commit. A `copy` or `from` of something already written is filled in the same way.

A condition after a write could have been evaluated there too. That needs a read, so a counter with a limit would conflict, and a third and fourth copy of the rules for comparing.
Instead a condition can say how many writes come before it, and the certifier tests it there.

## A function that writes nothing

The first idea was to commit its reads with no writes. That needs the right to write, takes a position and an id, and can be rejected for ever on a busy entity.
So the client reads the same again with `latest`. If nothing differs, the result holds at that position. If something does, the function runs once more on that snapshot, which is newer than the call, and needs no check.
It costs a round trip between regions, and the local reads twice.

A function that raises is checked in the same way, since "that slot is taken" is an answer whether it is returned or raised.

## Searches

Certifying a search needs the index at the certifier. Until then, a search inside a function is refused unless it says that it is unchecked. A warning in the guide would not have reached the thirty callers.

## One call's writes

Writes are reordered by the gateway's queues, by the stripe leader's pacing of heavy ones, and by resends at two levels. Ordering each of those would have been four mechanisms.

| option | 1,000 writes to one entity, on the demo on a busy machine | |
|---|---|---|
| Start each when the one before has ended | 47 ran in 5 s, and 289 with `regional` acks | Built first. We had guessed that repeats in a call are rare, but traffic is skewed. |
| Name each write's predecessor to the leader | not built | A write that arrives early must be held or bounced, and each queue still sees the writes one by one. |
| Merge them into one write | not built | Each must keep its own id, position and event. |
| **Send them as one run** | all ran, in 0.15 s, and in 0.05 s with `regional` acks | Chosen. |

A run is one task at the gateway, one item in a message, and one item in the leader's pacer, so no queue can reorder it. The leader takes its writes in turn, and stops at the first that may be sent again.
Every resend is of the whole run, and a new leader has a prefix of it, so no state is added to the log or to the dedup table.

The gateway admits a run like one write of its total size. Paying light credit for 1,000 writes at once would have left everybody else waiting out the overdraft.
So a run of more than 4 KiB, about forty small writes, queues with heavy writes: it yields sooner under load, and may wait for half its timeout. What that costs skewed traffic at the peak was not measured.
The leader charges a run only for its heavy writes, so that a hot entity is not held to the rate for those.

Our first version validated every write in the front end, which changed the answer to a refused call with one invalid write in it. Now only a run's are, and an invalid one goes by itself.

The simulator's seeds from 2750000000 send runs, and its oracle checks each write and their order. Pacing a run's writes one by one is caught in the second seed.
On the demo, under kills, pauses, power losses and a cut, 159,085 writes in 2,609 calls each ran once and in order.

## Tasks that outlive a run

Once a function that raises could run again, a Python task that `gather` had left behind could write into the next run: a counter rose by 2 for one claim.
Such a task's read could also choose the snapshot for the check, which then passed on stale values. Each run now has an attempt of its own, which refuses everything once the run has ended.
