# An entity of any size

**The problem.** Plain writes are acked before any store sees them, so they can grow an entity without bound. Reading one attribute
walked all of it. Past 16 MiB it stopped every snapshot that covered it, for everybody. A digest held it whole, the archive's took
quadratic time, and PostgreSQL rewrote it at every write and stopped at 256 MiB.

**Options.** Only the last was built.

- *Refuse the write.* A stripe does not know an entity's size, and a region that is cut off cannot know what the others have added.
- *Ack it, and have stores ignore what passes a limit.* That breaks promises 1 and 15.
- *A row for every attribute of every entity.* An ordinary write would be up to eleven rows, and an ordinary get a range.
- *A row for each attribute past the first 127 names.* It needs no state, but any cluster with many names would pay that price.
- *Chosen: split an entity once its image passes 64 KiB.* Small entities stay as they were. The writer keeps a list of the large ones, whose
  writes go straight to their attributes' rows. Those are keyed by a short id, since a long key would be repeated in each. A removal only ends the id.

A large write now counts for more towards the next image, so the deltas before a split are bounded in bytes. The chance of an image is seeded
at each start, so that a client cannot aim its writes at positions that get none. A scan may end a page inside an entity, which is how one
is read back whole. Removed attributes do not count against a read, so emptying an entity makes it readable at once.

**The index** had a fault of the same class. It noted every word of a fold before filing any, and made room only between folds. It now
works in steps of 128 KiB, and may settle part of the fold in hand. A long search lets go of the writer's lock between steps.

The pages of a fold's new words still stayed in memory until it ended, and 1.2 million of them (7 MB of text) passed a heap of 160 MiB. We
guessed that the limit on a fold's cost kept them fewer. An independent review found that it does not: it counts a plain write by its bytes,
and a fold takes its last block whole, which may have over 32 MiB for one stripe. A lower limit would have to count words in every stripe, and cut
blocks. So the index now takes a large fold in parts of 512 KiB, and is saved between two if it is full. After a crash there, it is sent the
fold again and skips what it has. 5.4 million words (35 MiB) now fit in that heap.

**Measured.** With a heap of 160 MiB, `crates/stores/tests/large.rs` digests an entity of 200 MiB, and indexes 2 KB of text copied
6,000 times in one fold. Both ran out of memory before. Reading three attributes counts the same work among 20,000 as among 200,000.

`kv_load --shipments 300000 --seconds 10 --writes-per-s 30000`, side by side, three times, on a busy machine. These include the budgets.

| us | before | after |
|---|---|---|
| decode and apply a write | 3.1, 3.1, 3.3 | 3.4, 3.6, 3.5 |
| get on the Zipf, mean | 13.3, 13.5, 12.7 | 13.1, 14.4, 13.7 |

At 50,000 writes a second, in two more pairs, applying took 3.3 and 3.1 before, and 3.2 and 3.1 after. So a get is about 4% slower, and
applying may be a little.

**What is weak.**
- The archive answers a read at an old position by going back through the entity's writes. Names past its first 126 share a bit, so a read of
  one may open every row group of the entity.
- A settlement of the index reads every page of a zone, so text of ever new words makes it slower for good. Writes of long text are paced,
  but by a fixed rate, and not by how the index is doing.
  One fold of 5.4 million new words took it 140 s of CPU, where 1.2 million took 7 s.
- The index takes an entry whole, so the new words of one transaction, which may have 2 MiB of them, are in memory together.
- In PostgreSQL each write to a split entity is a round trip, and its removal rewrites every row.

The `kv_load` example has since been removed. Commit b5a9967 has it.
