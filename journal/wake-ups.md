# A wake-up costs more than the work done in it

**The problem.** At a fiftieth of peak the nine nodes of a local cluster took 7.3 cores. Their metrics showed
68,000 messages, 9,900 syncs and 93,000 turns a second, for 8,000 calls. In the profile, 57% was the kernel, and
over half of that was switching threads and waking them. The roles' own logic was about a sixth. The cost came
from the number of folds, blocks and batches, and hardly at all from what was in them.

**What we changed in the protocol** ("Send half as many messages for each fold, block and batch"):

| | before | after |
|---|---|---|
| "I hold this fold" | every voter to every other: 64 | the leader's region to the others, and each other region to itself: 32 |
| a record in a group of three | append, answer, commit, answer: 8 | append, answer, and the leader's "I hold this": 6 |
| least time between folds; blocks; batches | 2; 2; 4 ms | 4; 3; 8 ms |
| feed of the index, archive and stream | every fold | at most every 20 ms |

The second row also takes a hop off a transaction's path. A follower that has synced a block, and hears that
the leader has, knows of the commit before the leader does.

**What it gave.** At a quarter of peak, in alternating runs on a quiet machine with 32 hardware threads, the
baseline took 21.8, 20.2 and 20.0 cores, and this change 19.5 and 19.0 (with three and two threads to a node).
Both saturated the machine, so their waits say little: p99 in east was 1,160, 554 and 298 ms against 386 and 348.
The change's runs also refused 6 to 8% of updates, as [overload](overload.md) is meant to. So it was needed and
not nearly enough, and the rest had to come from the host and the stores
([transport-and-threads.md](transport-and-threads.md), [kv-layout.md](kv-layout.md)).

**What failed.** One thread for each node avoids every wake-up between threads. At that load the thread was full:
15.2 cores, but a third of the updates refused.

**Not tried then** (the head start [has been since](stalling-machines.md))**.** A block names batches as soon as they commit, so a transaction in it also waits for those to
be synced abroad. Naming them a few milliseconds later would give them a head start, and take the stripes' slowest
syncs off a transaction's path. A transaction also waits for a block and then for a fold; sealing blocks just in
time for the leader's next fold would make that one wait.
