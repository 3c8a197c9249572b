# Rebuilding a region: close its log, and start from a testament

**The problem.** A destroyed region's log has a folded prefix, which two other regions hold, and a
tail of any length, which some nodes elsewhere may hold and others not. If its new machines simply
started a log, two different blocks would have one number. And the memory of request ids, which makes
a resend safe, lived only in the region that is gone.

**Closing is a fold.** The merger's leader moves the region to its next *epoch* at the last folded
block. Each fold is made from the one before, so none can name the old log again. Judges work out
where each stripe ends, and hubs repeat the list of closings in every heartbeat. A holder cuts its
copy back and renames it in one disk write. Numbering goes on across epochs, so a role still has one
tape for each region, and nothing downstream of the shares knows of epochs.

**The one rule.** An epoch's tape can stand in for an earlier one's in anything that is committed, and
never for a later one's. The gate, `lay_out`, `holds` and `stock` each make that comparison. Raft
terms start at `epoch << 32`, so "the later term is the newer leader" stays true everywhere.

**What the new region starts from.**

- *Copy its old tape back from the other regions.* This was the first plan. It needs a follower that
  writes into a Raft log, and a rule for when it has finished. It buys little: the other two regions
  both hold those records, or the closing could not have committed.
- *Chosen: a checkpoint at the closing, and no records.* That is the state a Raft snapshot leaves, so
  every later path existed already. The price is that the region's stores are always re-seeded.

**Where that checkpoint comes from.**

- *Every replica keeps every region's ids.* Simple, but each write is then remembered nine times
  instead of three, for ever, for a day that may never come.
- *Origins ship checkpoints, and copies keep whatever follows the last one.* A dead region would then
  stop the others from trimming; and a checkpoint runs ahead of the folds, so it might need undoing.
- *Chosen: testaments.* A shipped checkpoint counts only as far as it was folded, so it is good in
  every epoch. A holder about to trim past it brings it up to date itself. Shipping only saves work:
  with no shipping at all, the answer is the same.

We chose by counting work and failure cases, and built only what we chose.

**The command founds the sequencer last.** Until then the region can ack nothing, so an interrupted
rebuild needs no resuming: the next run closes another epoch. That also settles a case that cannot be
told apart from the outside, a region that was rebuilt and at once destroyed again. Its steps are a
pure function, which the simulator drives as the command does.

**Two commands at once.** One could found an epoch while the other's order to close it was on its way, and
the regional acks given in between were lost. A lock in the command would not stop an order that is already
sent, or a command on another machine. So a command first has the region's blank hubs *abandon* the epoch,
and closes it only when too few are left to found it. That need not be on disk, because an order to found
names a boot from before the epoch. The simulator runs a second command whose orders are up to 2 s late.

**What we got wrong.** The simulator found all three.

- A write need not wait for its own region's blocks, because the log puts it after them. A new epoch
  does not. We made a gateway give up what it was sending when the epoch changed, and missed a
  transaction that was still gathering evidence. It now gives up every call.
- We took any term on a hub as a sign that its region was alive. A blank hub can pick one up from a
  message that outlived its sender, and the command then refused to help.
- A blank hub noted that others had blocks which it lacked, and went on waiting for those numbers
  after the closing had cut them off. Its region stayed behind for ever, in 3 runs of 2,000.

**Measured,** in a debug build on one shared machine. In the demo the command took 0.9 to 1.2 s, three
times of three; twice it was 14 s more until every store was re-seeded, and the archive is the slow
one. `testing/workloads/destroyed-region.toml` destroys two regions in turn: 24,536 answers were checked, with
no breach. The other regions' longest stall was 0.13 s for west, and 1.6 s for central, which leads
the merger.

**What is weak.** When a region falls silent, the others bring its testament up to date in one step,
over up to a checkpoint interval of its writes; we have not measured that pause at peak load. A
testament over 8 MB is not shipped, so that work then recurs at every trim. A holder that was away for
longer than the log is kept knows the positions of only the last 256 runs that it skipped; if it is the
one that answers, the rest must be [claimed from another](request-ids.md).
