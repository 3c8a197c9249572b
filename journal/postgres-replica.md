# PostgreSQL is a store, and no longer a follower

**The problem.** Any SQL query must see whole transactions at one position, and the replica is there to prove the store
trait. But a store is one shard of one stripe, and a transaction spans stripes.

**First we built a follower** ("Keep a PostgreSQL table in step with the global log", 98a80cb). It was a client: it let a gateway merge the shards, and changed one
row for each entity. We had reasoned that the shards of a store would have to meet in one SQL transaction. That was wrong.
They can commit by themselves if they keep old versions, since a view can then show them all at the lowest of their positions.

**Both, measured** in turn, twice, on a very busy shared machine: release builds, one region of two shards, PostgreSQL 15 at
its defaults, files in memory.

| | follower | store |
|---|---|---|
| first copy, 300,000 shipments of 12 attributes | 13.4 and 22.5 s | 4.3 and 10.7 s |
| catching up on 200,000 writes of 6 attributes | 6.6 and 6.7 s | 7.2 and 11.3 s |
| from an ack until SQL shows it: median; p99 | 46 and 47 ms; 63 and 66 | 2 and 5 ms; 18 and 34 |
| the database after those writes | 215 MiB | 600 MiB |
| counting by one attribute, with no index | 97 and 140 ms | 227 and 198 ms |
| can use more connections | no | one for each shard |
| checked by `verify` and the contract suite | no | yes |
| can be added without touching the cluster file | yes | no |

**We kept only the store.** It is the one that proves the trait, it is fresher, and the cluster itself notices if it is
wrong or behind. The follower was smaller on disk and easier to attach, but that did not pay for a second way to do one thing:
whoever wants those can start from [the short follower](../docs/guide/your-own-store.md#a-follower). Either takes about a tenth of the
cluster's peak here. Whether more shards raise that in proportion has not been measured.

**What it showed about the trait.** Applying, saving and answering needed no change. Three things around them did.

- *A checkpoint was private to the usual copy,* so another kind could be neither seeded nor a donor, though the log is
  trimmed on its word. A common format would have slowed every seeding. So the usual rows stay the format, and
  [`exchange`](../crates/stores/src/kv/exchange.rs) translates.
- *Gateways took all copies to be equally quick.* They spread gets over them, and chose a position that the slowest had.
  A copy in PostgreSQL is now asked last.
- *The host ran small key-value jobs on the role's own thread,* which suits only a store that never waits for a server.

**An import is in no entry.** One shard can have its part of `S(0)` while another is at position 0 without it, so the view
shows nothing before position 1. A follower that copies an empty log and then watches misses the import in the same way.

**When the shards have no position in common, a query fails.** An empty answer would look like a right one. Holding old
versions for a shard that is behind would keep the view open, but lets one dead node fill the database.

**Can the tests fail?** Three bugs were planted, and each was caught: a view at the highest position, a position
committed before its rows, and a view that showed one shard's import.
