# The PostgreSQL replica follows the gateway, not a stripe

**The problem.** Any SQL query must see whole transactions at one position. The plan was a fifth
implementation of the store trait. But a store is one shard of one stripe, and a transaction spans stripes:
the shards would have had to meet in one SQL transaction, which is the merge that a gateway's watch already
does. So the replica is a client. It holds back no log, and the cluster does not know of it. The price is that
it proves the stream and not the trait, and that it is one connection. We did not build the other way.

**An import is in no entry.** It changes `S(0)`, so a follower that copied an empty log and then watched would
miss all of it. The replica takes no copy at position 0. Any subscriber can fall into this.

**A snapshot lasts five minutes,** which at the rate below is under 7 million entities. So a copy reads each page
at a new position, and replays the log up to it before the next. That converges because entries hold values and
never sums. It also makes a copy resumable. Its rows are then merged into the real table in one SQL transaction.
Renaming the staging table would write each row once and not twice, but a query that had already begun would see
an empty table, and users' indexes and views would go with the old one.

**Measured,** on a busy shared machine, with an unoptimised build, PostgreSQL 15 at its defaults, and files in memory:

| | |
|---|---|
| first copy, 300,000 shipments of 12 attributes | 13.8 s |
| catching up on 200,000 writes of 6 attributes, 500 to a transaction | 7.4 s: 27,000 a second |
| from an ack until SQL shows it, one write at a time | 21 ms; p99 50 ms |

That is about a tenth of the cluster's peak, and a real disk will lower it. Fetching and applying do not overlap yet.

**Can the tests fail?** Committing the position before the rows, and leaving out the replay between pages, were
each planted, and each caught.
