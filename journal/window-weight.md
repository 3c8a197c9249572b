# A weight for the conflict window, named by each fold

**This is not in the product,** because it does not yet size the window by time. [The patch](window-weight.patch) has the code, without the formats' golden files.
Only the change to blocks, below, was kept.

**The problem.** The window is meant to last 10 s, but may weigh only 384 MiB. The peak weighs about 150 MB a second, so it lasts 2.7 s, and under 1 s at 400,000 transactions a second.
All certifiers must have the same constant, so larger machines cannot raise it. The figures here are arithmetic, from measured sizes.

**Time costs memory.** Screens keep two windows of plain writes, at 275 bytes each; it was 410 before they indexed lazily.

| option | lasts, at the peak | a lane's screens, MB |
|---|---|---|
| as it is | 2.7 s | 550 |
| **the same weight by default, and a setting** | 2.7 s, or more | 370, or more |
| 10 s, whatever it weighs | 10 s | 1,380, and no bound |
| weigh a plain write at 16 bytes of overhead, not 128 | 3.3 s | 450 |
| that, with separate limits for writes and transactions, and half of the second window | 5 s | 520, and 25 more in each hub |
| keep only hashes of older writes, and read their batches again on a hit | 10 s | about 200 |

The last is the only one that gives 10 s for nothing. It needs a bound on the batches that one probe of a busy entity may read, and reads off the stripe's thread, so it is not built.
The two before it change the rule for verdicts, to gain little.

**In the patch,** the merger's leader puts `conflict_window_mib` in every fold, so nodes need not agree on it. Folds from before have none, and keep the old constant.
The write filter grows in proportion, so it lasts as long as gateways take a read to be fresh.

**Two traps.**

- A hub works out a fold's horizon before the folds ahead of it are certified. If the weight had just grown, a hub with more folds open would reach further back than one with fewer,
  and their verdicts would differ. So a horizon is never before that of the fold before, certified or not.
- Raft adds an empty fold at each election, which names no weight. Under the old constant it would cut a larger window short.

**Blocks.** One block of 2 MiB every 3 ms held a region to 240,000 transactions a second. A full block is now sealed at once, so only the four that may await the disks limit it.

**Left.** Even with the patch, by default the window is as short at the peak as it was. No command changes the setting in a running cluster, since nodes divide their memory as they start.
A fold still takes at most 4 MiB from a region every 3 ms, which is about 470,000 transactions a second.
