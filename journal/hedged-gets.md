# Going round a slow copy within milliseconds

**The problem.** A transaction's read waits for the slowest of its shards, and each had one copy in the region. Even with two, a get went
to the second only after 50 ms and the next sweep, which is most of a stall. Searches waited for the index's feed, which comes every 20 ms.

**Gets.** The planner now gives a region of six machines two key-value copies, beside different replicas of their stripe, and so in
different lanes. A get that has taken longer than 97% of recent ones goes to the other copy too. The late copy then gets only probes, until
it answers at the position that it was late for; so a copy whose feed has stalled is passed over just as one that is frozen is. Each first try
earns 0.06 of a second try. Another region is asked no sooner than before, since it could not answer sooner.

`crates/roles/tests/gateway/hedges.rs` sends a get each millisecond of fake time, to copies that answer in 0.5 to 2 ms.

| | p99 without | p99 with | second tries without | with |
|---|---|---|---|---|
| all is well | 2.0 ms | 2.0 ms | 0% | 2% |
| one copy stalls for 100 ms in every 300 | 67.6 ms | 2.0 ms | 9% | 3% |
| both take 30 ms | 30.6 ms | 30.6 ms | 0% | 7% |

Not built: asking both copies always, which doubles the gets; and a second copy of only what transactions read, which needs a new kind of store.
The price is the key-value store's disk twice over. By the planner's figures the peak takes 660 cores instead of 600.

**The 97th percentile was a mistake.** With a hub frozen for 100 ms in every 300, a third of the copies stall at once. A gateway asks each only
some fifty times a second, so the first gets of each stall came to more than 3% of all, and the delay climbed to its limit of 25 ms within five seconds.
That region's cold p99 climbed with it, from 65 to 85 ms. A get is now late at one and a half times the upper quartile, which stalls do not move.

**Searches.** One with a bookmark is answered at what the index is known to have, as a get is, if that covers the bookmark and is recent.
If a search must wait, the index tells its stripe, which sends the next records at once. So the feed is quick only while somebody waits.
In `crates/stores/tests/replica/hurry.rs`, where each hop takes 1 ms, the longest wait fell from 23 ms to 5, and 21 searches a second took the
feed from 50 messages to 64. The index's role also moved to the key-value store's thread, whose rounds are 1 ms and not 5.

**What is weak.** These figures are from fake time. An index has one copy in a region, so a search still waits for a machine that stalls.
