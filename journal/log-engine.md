# Tapes are kept in a log of our own

**The problem.** A hub or a stripe replica needs ordered, atomic, synced writes to a few tapes, and
must never be given a wrong record. Times are from a shared machine and a shared disk.

We began with raft-engine, as the second half of this page tells; it is last in bcdef16. At a tenth of peak its 6,400
syncs a second made 23,000 writes to the disk and took 1.2 cores, because each append also changed the file's size
and extents, and filled fresh pages of the cache.

| 18 logs syncing 400 times a second each, one run | a small log's median | cores |
|---|---|---|
| append to allocated space, as the engine does | 0.52 ms | 0.81 |
| the same, bypassing the cache | 0.44 | 0.59 |
| overwrite | 0.42 | 0.63 |
| **overwrite, bypassing the cache** | 0.36 | 0.50 |

The engine can do neither safely, so [the log](../crates/storage/src/log) is now ours, in 800 lines, against 400 for the
ways round the engine. Dead files are renamed and written over. Until there are any, a small write that makes a
file longer takes 128 KB of zeros along. A checksum is salted for each use of a file, so that old contents cannot
pass for new, even if a client chose them. Every boot starts a file, and each file says where the last one ended.

In the cluster, a hub's mean sync fell from 0.7 to 0.5 ms, and the writing threads from 1.2 cores to 1.0. That is less
than the table promised, since a short run is over before files are used again. Damage before the last write of the
newest file is now told from a tear, which the engine could not do. The costs: a restart reads the whole log, and a
reader that is catching up goes to the disk and not to the cache.

**What failed.** The first scrubber went tape by tape, and so read each file five times; the test that flips a bit
under a running hub timed out. It now goes file by file.

## Before that: raft-engine, with its housekeeping switched off

| median to write and sync | 300 bytes | 64 KB |
|---|---|---|
| **raft-engine** | 0.20 ms | 0.51 ms |
| a bare append | 0.28 ms | 0.50 ms |
| a bare overwrite, which is what recycling files would give | 0.18 ms | 0.24 ms |

The engine costs nothing over an append, so we used it: one for each role, so that a bulk write does
not queue ahead of a block, and one role's damage is not another's. While other work was saturating
the same disk, the engine's medians were 0.8 and 4 ms, and its p99 18 and 28 ms.

### What reading and testing it found

- **It can return another engine's records.** It keeps the last block that each thread read, under
  the file's number and the offset alone. Two engines on one thread, each given one record of the
  same size: the second read back the first's. Each disk now reads on a thread of its own, and a
  test holds that. It costs two hand-offs for each read from disk, which only catching up does.
- **`Engine::sync` does nothing,** since it writes an empty batch and those are skipped. On opening
  we sync every file ourselves.
- **Recovery checks the records of only the last batch in a file.** Two unsynced batches could leave
  a torn one under a whole one, and a power cut would then look like damage, on every replica at
  once. So every batch is synced before the next is written.
- **A missing file silently hides all those before it.** We look for gaps first. Recycling leaves
  gaps of its own, which is why it is off, though the table says it would halve a large write.
- **Damage to the framing of the newest file is taken for a torn tail.** We leave that: the result
  is the disk as it was earlier, and every restarted replica is already treated as an old copy.
  A test flips a bit in every byte of a log, bar one unused field: each gives an error or a past state.
- **No checksum covers the flag that says a batch is compressed.** Flipping it gave an error that
  we first took for a failed disk, which would have stopped the node for good. It is now damage.
- **It frees old files by copying live records forward,** so a region's backlog would be written
  twice. We never call that. Tapes are trimmed only from the front, and notes are written again in
  each new file, so a file can simply be deleted.

### The sweep

Starting a file and deleting the dead ones cannot overlap a write. It took 15 ms at the median (23 at
worst), and 2 ms when there was nothing to delete. The time was in freeing the file, which happens
at its last close. With that on another thread a sweep takes 3 to 4 ms (11 at worst). Replicas write
the same bytes, and would sweep together, so each draws its file's size at random, near 32 MB.
