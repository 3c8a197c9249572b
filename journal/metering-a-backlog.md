# A backlog crosses at 3.5 times its own speed

*Superseded by [credit](flow-control.md).*

**The problem.** A region that rejoins after ten minutes must be merged within five, without the others'
stores falling behind, since transactions read from them.

**Options.** We built only the last.

- *Limit the folds.* The data would still cross at full speed, and fill the healthy regions' disks' queues
  ahead of their own writes.
- *Fetch only a window ahead of what is folded.* A block can name more batches than the window holds, and
  then nothing moves.
- *A rate in bytes.* No figure suits both a laptop and the peak.
- *Feedback from the stores' lag.* It finds the limit by passing it, again and again, and each time shows
  in the p99.
- *Chosen: pace the shipping by the tape's own clock.* Batches and blocks carry log time, and a source sends
  another region 3.5 seconds of tape in each second. The merger folds what has arrived, so everything after
  it is paced too. A cut is made up in two fifths of its length: 244 s for 610. The healthy regions carry
  1.8 times their usual load meanwhile, and the rejoined one 3.5 times. Thin stretches go at 256 KB/s at
  least, and half a second of tape may go at once, so that an election is made up without delay.

The weakness is the other side of needing no setting: a large, idle cluster could merge faster, and one
with no room to spare falls back on [refusing updates](overload.md).

**What we guessed wrong.** We expected the first rejoin to flood the others. Instead the rejoined region
never caught up at all: 150 s after a cut of 100 s, its stores were 640,000 positions behind and its nodes
did not answer for seconds at a time. A replica reads old records one at a time, from several tapes in
turn, and the disk engine reads and checks a whole write, of up to 8 MiB, to find one. Tapes now read a
megabyte ahead for each reader. The same cut was then made up in 40.3 s, against the 40 that the meter allows.

**A second wrong guess,** which only the full ten-minute cut showed. We thought that pacing the shipping was
enough. But each voter fetches the backlog for itself, and at equal speeds one that falls a few seconds
behind never makes them up. The leader folded what *it* had, and every fold waited at the other voters'
gates. The backlog was merged in 249 s with no breach, while the healthy regions' commits fell from 500 a
second to none. Cuts of 70 and 100 s had not shown it. Voters now tell each other how far they are ready, and
a region that is not level is folded only that far ([`log/backlog.rs`](../crates/log/src/backlog.rs)). That is
the slow rule that [the merger](merger.md) avoids, used for the one region that can afford it.

**A third.** Waiting for the healthy voters alone left behind any that stalled, and we needed feedback after all:
[a backlog pays for whatever is slow](a-backlog-pays.md).
