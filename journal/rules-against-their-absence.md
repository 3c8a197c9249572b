# Each rule of overload, against its own absence

**The problem.** Five mechanisms were meant to go once clients shed their own excess and hubs named slow machines. They had stayed, and [the code had grown](counting-overload-code.md).
So 36 rules were switched off, one at a time, under the tests that guard them, with no limit changed. **None of the five could go as a whole, and nothing was deleted.** Two rules showed no gain, and they are six lines.

[A patch](overload-switches.patch) against 8b72c17b has the switches, which `WITHOUT=name` sets, and four new simulated loads, which are called *trials* below.
Every rule first met 144 tests of `flow` and the gateway, or the tests of its own crate. One that passed those then met the simulator's stories of bursts, text and overload that could need it.

## The five that were meant to go

| without | what needs it |
|---|---|
| the stall detector | Six tests in `crates/replication/tests/replicas`. A leader that freezes for a third of the time keeps its office. [On processes](stalling-machines.md), a stalling leader had added 23 ms to the other regions' p99. |
| the stores' pings | `an_index_that_answers_late_fails_no_search_that_another_regions_could_serve`: about 200 searches a second are served, where 480 of 500 must be. The trial by which gets move abroad cannot replace them, since a flood of searches must never leave its region. |
| the bound on writes in flight by time | Both stories of a flood beside a bystander, who waits 1.03 s on the fast core and 1.48 s on the slow one. Promise 23 allows 1 s. |
| every bound on bytes in flight | Ten tests. All of a burst of 30,000 transactions is in the log at once. |
| the pacer of HTTP connections | **No test, but promise 23.** On a secured demo, one token sent 350 pipelined HTTP/2 calls on each of 600 connections, far past its rate. Another token's longest read took 113, 121 and 74 ms with the pacer, and 4.5, 3.2 and 2.3 s without, in alternating runs. |
| the hubs' grant | Six tests. Floods with short timeouts commit nothing from their second second. |
| the key-value stores' grant | Five tests. Writes no longer give way to a transaction. |
| the indexes' grant | Six tests. Nearly four million words go in within a second. |
| the conflict window's grant; the link's | One test each. |
| the bulk changes' grant of the link | No test. In a trial with regional writes of 100 KB on links of 4 MB a second, the transactions' p90 rose from 378 to 1,037 ms. At 2 MB it rose from 635 to 1,207, and 25 of 993 failed. With global acks nothing changed. |
| the bulk changes' grant of the cores | No test. In a trial on one core, the transactions' median rose from 733 to 1,017 ms on one seed, and from 646 to 706 on another. |
| the stripes' grant | **Nothing that we found.** See below. |

The pacer was thought to be redundant since its test floods with sessions, and those have moved to the session table, which paces them itself. It is now the only gate on the bytes of HTTP and gRPC.

**The stripes' grant is the next to try.** In a trial with slow stripe replicas in every region, at six settings, every figure was the same with it and without. At three of those the load was too much, so something else refused it first.
It stays, because the simulator charges a stripe only for the bytes of its messages, and no real run has had stripes as its bottleneck. Its row must also stay on the wire, so deleting it would save about one line.

## The smaller rules

| without | what needs it |
|---|---|
| measuring a store's capacity by its processor time | Eight stories failed with this off, beside three rules of which two are harmless alone. Writes stopped a search for 2.1 s. |
| beginning to shed early in a burst | Three stories. Callers that ignore the level get 47% of the capacity, where they got 85. |
| a target that follows the callers' timeouts | With timeouts of 300 ms, 52% is served, where 80 must be. |
| counting the part of their timeouts that changes take | No test. A trial of writes with 300 ms acked 2,270 and 2,420 a second, where it acked 3,120 and 3,100. |
| the longer wait for commits; or shedding for a queue for permits | A burst in a flood of writes is served at 70%, where it was 86. Its test allows just that. |
| keeping to the same copy of a shard until another is twice as good | Callers that ignore the level got 84, 87, 77, 77 and 86% on five seeds, where they got 85, 83, 82, 84 and 88. The limit is 80. |
| remembering the gets of the round before | The same callers got 86, 80, 84, 83 and 77%. |
| the quick first rise of the allowance; its return to the best that was served | No test, but the real runs below. |
| any one of eleven others | One to four tests each. They are the gentler cut for transactions, the late hints, the shorter wait in a sustained flood, refusing reads at once, giving up shedding that does not help, prepaying for very large calls, the newest costly query going first, the trial of remote copies, keeping gets abroad, a lone region's index, and counting a machine's silence. |
| **a new queue's calls asking for all their resources** | **Nothing that we found.** On 17 seeds, callers that ignore the level got 82.0% on average, where they got 82.8, and seeds differ by ten points. On five, those that heed it got 90%, where they got 89. |

Two of those 17 seeds miss the story's limit of 80%, with that rule or without. So any change that redraws the story can fail it.

The deletion of that rule was built. It passed 369 tests and stories, and the scripts for overload, the noisy fleet and a slow machine on real processes, once each: 107 and 110% were served, 100% of updates were acked, and no p99 was over 1.01 times the usual.
`a_region_with_a_quarter_of_the_disks_rejoins` was stopped unfinished after 400 s, and the sweeps were not run. It was left out, since five lines were not worth redrawing every story just before a release.

## On processes

Nine nodes on two cores were offered three times their capacity for 20 s, as [before](shedding-at-the-client.md#on-processes). Four variants of one release build ran side by side on a quiet machine, six times, and changed cores each time. No run had a breach.
The last variant is without six rules: the demand of new queues, the same copy, the earlier gets, the gentler cut, and the grants of stripes and of the link for bulk changes.

| without | timeouts of 1 s: served, % | 300 ms: served, % | its third second | normal after, s |
|---|---|---|---|---|
| nothing | 124, 122, 126, 109, 120, 120 | 112, 109, 119, 101, 108, 113 | 106 to 147 | 2, 2, 2, 2, 2, 3 |
| the return to the best | 118, 105, 115, 114, 116, 118 | 118, 114, 110, 106, 103, 107 | 95 to 134 | **4, 3, 6, 3, 5, 4** |
| the quick first rise | 112, 121, 118, 122, 112, 123 | 102, 102, 106, 97, 104, 105 | **58 to 103** | **over 9**, 2, **over 9**, 3, 2, 2 |
| those six | 114, 118, 119, 111, 117, 117 | 114, 100, 120, 121, 107, 114 | 98 to 143 | 2, 2, 2, 3, 4, **over 9** |

Over 100% means that the one ramp understated the capacity. With 300 ms, the first second served 16 to 58% in every variant, and 8,000 to 33,000 calls of a run ended as `unknown`.

**Wrong guess:** that a rule which no test needs is redundant. Of the rules that passed every test, six were then shown to be needed by one trial or by real processes. Those six still have no test.

## The run over HTTP that did not end

It does end, 63 s after its load, and the fault was the benchmark's. Each HTTP caller kept up to ten connections for good. In the overload those pools took their token's whole share of a node's connections,
so a caller that had none could never resend. The run waited out its 30 s for settling, and reported 14 to 2,228 outcomes as never settled, in four runs of four. Callers now close idle connections, and five runs of five settled every outcome.

**At three times the capacity, that load still collapsed** in five runs of five, with and without the fix, at times to under a tenth of the capacity. Those were of a dev build on a crowded machine. A connection beyond the share is closed, and its caller dials again at once. Handshakes then took a third of the nodes' time, and kept the load generator 5 s late, so the run cannot say which side gave way.
With half as many callers, whose pools fit, the same load did not collapse, and waits were normal 4 s after it. That was one run.

## The index after a large import

[On 99 machines](the-advised-cluster-at-the-peak.md) the slowest index was 5 s behind for the first 30 s, in two runs. The first refused 40% of the writes for 25 s, and the later build refused calls for 6 s. **The cause is not known, and nothing was changed.**
By reading, it is not the directory of keys, whose caches an import fills. Our guess is that a search holds the index's lock for reading while it fetches cold pages from the disk, so that applies wait for it. That needs a shard larger than its machine's memory to test.
