# The weight of the conflict window

## What was kept: a limit for each part

The limit of 384 MiB was on the whole window, but no role holds the whole. A certifier holds the transactions, and a screen one stripe's writes.
The window may now weigh more while the transactions are within 384 MiB and each stripe within 128. Stripes are counted by load, so this needs no setting and no new field in a fold.

At the peak it lasts 9.6 s with 8 stripes and 10 s with 11, where it lasted 2.7. At twice the peak the transactions hold it to 5 s. Those are from a test of the window alone, with the freight load's weights.
It is never shorter than it was. The most memory of a hub, or of a node with up to three stripes, is unchanged. The memory in use at the peak is not: by the table below, a lane's screens take 1,380 MB and not 370.
Gateways re-check a read at the same age as before, since an older one would miss the write filter and ask the screens.

The old rule goes by the *older* of the two folds. By the newer, a horizon would move back at the first fold with dates, and hubs would differ: see the first trap below.

## What was not: a weight named by each fold

It did not size the window by time. [The patch](window-weight.patch) has the code, without the formats' golden files. Only the change to blocks, below, was kept.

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
