# A hub that has been away for long starts again from a checkpoint

**The problem.** At the whole peak, a region that had been cut off took 328 s to decide transactions again. For 270 s of those its hubs were nearly full, replaying 23 million verdicts.
Each also fetched every block and fold of the cut, though it needed none. A checkpoint and the last window stand for them all.

| option | |
|---|---|
| A hub that is far behind asks for a checkpoint | Not built. The verdict batches, two mirrors of blocks and the merger's Raft log would each need such a request, and would have to agree on where to skip to. |
| [Its peers stop keeping the log for it](../crates/roles/src/hub/maintenance.rs) | Chosen. All four tapes are already trimmed together, and skipped, when a log outgrows its budget. It also frees the other hubs' disks during a cut. |

A hub is left behind once it has been silent for a minute, if the verdict batches are over 4 MiB and four times the checkpoint. Stripes keep their logs as before, and a returning region's take their commit batches from abroad.

**One rule had to be added.** After a rebase, a hub checked only that its region held the *next* fold's batches. It could so announce a position whose data was still minutes away, and a second cut would leave
the region unable to serve it. It now waits until each stripe has a replica that has fed all that was skipped.

## Measured

[Simulated](../testing/sim/src/progress/long_cuts.rs): after a cut of 80 s, each returning hub learns under half of the cut's verdicts.

On 18 real processes at 7,000 transactions a second, with no delay between regions, one region was paused for 95 s. The worst region's median was back to 29 ms in the fourth second after its return, with no breach.
That is one run, and there was none without the change. **It has not run at the whole peak.**

## What is left

- It still replays what was decided since the last trim, and during that wait.
- The checkpoint travels as one message, and is decoded on the ordering thread.
- A stripe replica that is down holds its own region's hubs' logs, and a returning hub replays from those.
- A backlog's credit still starts again at each change of leader.
