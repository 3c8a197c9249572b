# How the key-value store lays out versions

**The problem.** Every region applies every write, and answers only its own gets: at peak about
370,000 entity writes a second against about 75,000 entity reads. The data is larger than memory,
and a get must be exact at any position of the last five minutes.

The figures here are from the first engine. Deltas and images stayed when it was replaced, and
[its own tables](own-tables.md) has today's figures.

**Options.** Both were built, and both pass the contract suite.

- *An image for each write* (`606385b`, "Try an image for every write, so that a get is one point
  read"). A write reads the entity, moves the old image to a history row, and stores a new one.
- *A delta for each write* (`9275172`, "Add the key-value store, which writes deltas without
  reading"). A write is stored as it came. A get merges rows back to the last image. A busy entity
  gets an image every 32 writes, and any other write has one chance in 128 of being one. Compaction
  drops the attributes that a newer row hides.

`cargo run --release -p meridian-lab --example kv_load -- --shipments 2000000 --seconds 80`: one
shard with 256 MiB, 50,000 writes a second (Zipf 0.9, 1 to 11 attributes), 10,000 gets a second, and
15 s of versions. One run each, side by side. The machine was shared and badly overloaded (a load of
about 90 on 32 cores), so gets are timed without their waits for a core. All files were in the page
cache, which flatters images most: there, each write to a cold entity would read the disk.

| | deltas | images |
|---|---|---|
| CPU for a write: apply + save + compact | 4.3 + 1.6 + 6.4 = **12.3 us** | 15.7 + 3.6 + 13.8 = 33.1 us |
| get on the same Zipf, p50 / p99 | 49 / 124 us | **18 / 94 us** |
| get of a cold shipment | 43 / 104 us | **20 / 51 us** |
| get of a cold slot, mostly absent | 18 / 51 us | **5 / 26 us** |
| get of the hottest entity, a second ago | 9 / 31 us | 8 / 28 us |
| disk, from 660 MB imported | **945 to 1,135 MB** | 1,155 to 1,303 MB |
| time to apply the 80 s | 80.0 s | 85.5 s |

**Chosen: deltas.** Images save a get 30 us, on a path of 40 ms, and cost every write 21 us more.

**Disk is flat.** With 500,000 shipments (164 MB) and 64 MiB, ten million writes in 200 s left it
between 495 and 543 MB from the 70th second on. A written entity can keep one old delta for each of
its attributes beside its image, so the steady size is two to three times the import. Compaction
took 11.4 us a write in that run: it grows as the levels fill, and as memory shrinks.

**Tried, and not kept.**
- An image every 12 writes: writes went from 10.0 to 11.4 us, and gets only from 50.7 to 49.0 us.
- No compression: 9.8 us against 10.0, for 37% more disk.
- Levels that grow by 4 instead of 10: 14.1 us against 14.3, for more disk and slower gets.

**What we guessed wrong.** The tree holds its one lock while it syncs its manifest, and we blamed
that for the slowest gets, of 10 to 25 ms. `eb400aa` takes reads and writes off that lock. On this
machine it made no difference that we could measure: p99.9 was 219 us against 222, and both had
outliers of tens of milliseconds. It stays because it also makes every range a snapshot. The
outliers want another look on a quiet machine.

**Removals.** A sweep that sees only some of an entity's rows cannot drop a removal: an older value
might come back. So a removal is forgotten, after an hour, when it is part of an image or when a merge
reaches the oldest run. A store that nobody writes to does not merge, and keeps them.

The `kv_load` example has since been removed. Commit b5a9967 has it.
