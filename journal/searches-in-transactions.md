# Searches inside transactions

**The problem.** "At most 40 containers on this vessel", written with a search, boarded 53. A read set named only entities, so nobody was rejected for a container that it had never seen.

## What was chosen

| question | choice | instead of |
|---|---|---|
| Which searches? | One value of one `transactional` attribute. The certifier sees every write of those, and that list never changes, so no screen is asked and `index add` or `drop` cannot make certifiers differ. | Any search, which needs an index in every screen. Two conditions would need the value of the attribute that a write leaves alone. |
| How to tell that a result has changed? | The hits travel with the transaction. An entity's last write since the search is a conflict if it disagrees with them. | A version for each (attribute, value). The certifier has no old values, so it would miss those who leave, and it would reject for a rewrite. |
| How to find entrants? | An index by value that searches build, for their own attribute, in spans of 2,048 writes. Remembering a write does nothing new. | A hash chain, as for entities. It must be kept up at every write, or built from the whole window at the first search. |
| What is charged? | Only writes of that value after the search's position, and the last write of each suspect, in a fixed order. | The indexing, which depends on when a certifier started. |
| A search older than the window? | The gateway repeats it, and logs the last write of each entity that differs. The certifier drops those that are undone later. | Expiry, which a slow function would meet at every attempt. That remains for a dropped index. |
| The record? | A third variant where the key scope was. Other transactions keep their bytes and fingerprints. | A new `Command`, which would double every match on it. |
| Protobuf? | A `Read` with a `search` and no entity, which an older gateway refuses. | A field numbered from 1000, which the codec's one-byte keys cannot hold. |
| Who refuses other searches? | The gateway, when a search says `for_transaction`. | Each client, which does not know the lists; or the commit, which a run that only reads never makes. |
| The command line? | `--search` with its position, and each `--hit`. | Fetching the hits itself. A resend could then fail as `too_old`, which says that it had no effect, though the first had committed. |
| Chains? | The clients refuse a search in a pipelined transaction. | Laying pending values over the hits. A chain follows one entity, and boarders each write another. |

## Turns

Boarders reject each other rightly, but each conflict names another container, so no field ever grows hot. A transaction that may change its own search's result therefore always asks for a turn,
in a queue named by the attribute and the value.

Thirty callers in the demo's three regions board 40 containers, in the simulator (`testing/sim/tests/contention.rs`, seed 1). Every design boarded exactly 40, with no needless rejection.

| design | east, central, west | rejections | simulated time |
|---|---|---|---|
| turns, with the usual 500 ms claim on an empty queue | 28, 12, 0 | 88 | 2.9 s |
| the first claims last as long as their callers wait | 13, 25, 2 | 68 | 2.7 s |
| and a newcomer waits for the turn's verdict | 20, 10, 10 | 68 | 3.0 s |

We guessed that short claims were the whole cause of the west's starvation. A trace showed another: a caller who had just committed came straight back, and was let in at the same moment as
the turn's own attempt. Its gateway was nearer to the leader, so it won 16 times in a row.

Queues of fields let newcomers in the same way, and may have the same fault with callers in a closed loop. That was not measured, and they are unchanged.

## How it is checked

From seed 475,000,000 the simulator's clients search, at once or up to 12 s before they commit, with tokens, among faults, reshards and dropped indexes. The oracle ignores the hits that were sent: it makes
the search at both positions, and demands exactly the difference as conflicts. Three planted bugs are caught: entrants ignored, a rewritten hit rejected, and a gateway's repeat ignored.

## What is left

- Those who write the attribute without searching are not paused for those who search, so a steady stream of them can starve a searcher.
- The hits are taken on trust, as a read's position is. A caller who sends only the first page is not told when an entity on a later one leaves.
- The first search by an attribute indexes up to two seconds of writes on the certifier's thread, and later ones keep up. Neither has been timed at the peak.
- The benchmark's checker and the audit make no such transactions.
