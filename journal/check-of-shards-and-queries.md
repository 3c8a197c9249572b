# An independent check of reshards, queries, chains and upgrades

**The problem.** No outside check changed shards or indexes, knew of ranges, sorts, counts or scans, or used the Go client. None kept a region away for a minute. And a demo's nodes have one core, so none ran a hub's second thread.
An independent review added those to [the audit](../testing/audit/README.md) and [the recorded check](../testing/interop/README.md), and promises 25 and D44 to D49 to [the list](../testing/audit/promise-list.md).

**The result.** In 1,190,000 calls and 309 faults, no ack was lost and no answer was wrong. Two things were broken:

- [`index drop` ended the listings that were under way](bugs/dropped-index-ends-a-listing.md).
- The runbook let an upgrade stop one machine of each region at once. Regions are laid out alike, so those can be every copy of a shard, and reads and transactions stopped everywhere until one returned.
  It now says one at a time. The timed scenario had asked for promise 19's bound in that state, which the promise excludes. It now leaves a copy up, with the same bound.

## The runs

They used debug builds of several commits, on 32 cores that others kept at a load of 130 to 1,000. Every audit has chains.

| seed | what | calls | faults | found |
|---|---|---|---|---|
| 9701 | Python, the command line, gRPC, SQL and S3 | 12,292 | 28 | |
| 9702 | leaders, cuts and a destroyed region | 43,076 | 15 | |
| 9703 | indexes, reshards and an abandoned one | 86,587 | 23 | three later pages were `invalid` |
| 9703 | the same, after the fix | 115,055 | 23 | |
| 9704 | three stripes, secured; reshards after restores, before and after a trim | 69,905 | 37 | |
| 9706, 9707 | cuts of 85 s | 201,089 | 11 | |
| 9708 | as 9701, with chains in three languages, and a reshard on S3 | 7,524 | 17 | |
| 9709 | the new flow control: a crowd, quotas, hung disks, clocks and grey links | 185,385 | 48 | a stall of 9.3 s, in which the worst threads waited 12.3 s for cores |
| 9711 | a second restart, an upgrade, and moves | 157,559 | 44 | five stalls of 4.9 to 9.3 s, with no copy of a shard |
| 9712 | hubs with two threads: leaders, a long cut and indexes | 239,108 | 32 | |
| 9713 | an upgrade that leaves a copy; the worst stall was 0.71 s | 72,257 | 31 | |

The scenario that stalled in 9709 was also in 9712, whose worst stall was 0.93 s. By hand, on one node: 340 searches of 15,000 keys matched a model through a kill and a reshard; and a page got `too_old` once its old index had gone.

## What failed, and wrong guesses

- Two attempts at 9711 and one at 9712 were given up unchecked. In the first two no region answered for minutes. A shortage of cores was the first guess, but one sync of the shared disk took 0.86 s. The runs from 9711 on kept their data in memory.
- The upgrade's stalls looked like starvation too. But only reads and transactions stalled, in every region, and each time until the machines were started.
- The new checks were wrong twice: the count's model left out some entities, and the SQL view's left out the chains' key. The same records passed the mended checks.
- In 9706 the returning hubs replayed the log after all, since a stripe's replica was down elsewhere. The scenario now stops only a lone hub. In 9707 their folders had 6 to 10 MB, against the others' 33 to 54. Nothing in the scenario asserts that.

## Not checked

- Overload. These clients make about 1,000 calls a second, so promises 20 and 21 were tried only with slow stores and a crowd on one attribute. No disk was filled.
- A build that takes more than seconds, or a move of machines during one.
- The recorded check is still a checker of its own, and runs only on request.
