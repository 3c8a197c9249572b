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

Writes are reordered by the gateway's queues, by the stripe leader's pacing of heavy ones, and by resends at two levels. Ordering each of those would have been four mechanisms. Instead the front end starts an entity's next write when the last has ended.

The price is one wait for an ack for each repeat of an entity in a call. A long run can outlast the timeout. On the demo, on a busy machine, 47 of 1,000 writes to one entity ran in 5 s, and 289 with `regional` acks.
Under kills, a pause and a cut, 21,042 writes to 3,507 entities, a third of them heavy, all kept their order.
Not built: naming each write's predecessor to the stripe's leader, which could then take a whole run at once.
