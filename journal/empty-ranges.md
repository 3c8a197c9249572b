# A scan leaps the entities that an earlier one found removed

**The problem.** A removed entity's rows stay for an hour, since snapshots and old reads need them, and a scan walked them all. A program that uses a prefix as a queue
scans for its first entity again and again, so each of its scans paid for all that had passed through the queue in that hour.

| option | |
|---|---|
| A second set of rows with only the live entities, as [for a large entity's attributes](live-views.md). | Every write in the store would be put twice, for the sake of a rare use. |
| Move tombstones to other keys as compactions meet them. | Snapshots keep the removed values in the same range for five minutes anyway, and the memtable is not helped. |
| Have the writer keep the ranges of removed keys. | Writes are blind. To join two removed keys, it would have to read whether any key lies between them. |
| **A scan remembers the long runs of removed entities that it has walked.** | Chosen, and the only one built. It changes no format, and a store that nobody scans pays one lock for each batch. |

After 128 removed entities in a row, a scan begins [a survey](../crates/stores/src/kv/empty_ranges.rs) and opens its rows again. From there it leaps the ranges that are known, and adds what it walks.
The writer cuts each key that it writes out of the ranges and the surveys. A range says from which position on it is empty, so a scan of an older snapshot does not leap it.

In a test, 30,000 entities pass through a queue, with a scan after each thousand. The last scan must take less than twice the work of the first, where it had thirty times as many rows to walk.
Another test compares every page, at recent and older positions, with that of a store which never leaps.

**Still slow.** Each removed entity is walked once by each copy that is asked, and again after a restart. A scan of only some buckets leaps known ranges but adds none.
The archive and copies in PostgreSQL have no such memory.
