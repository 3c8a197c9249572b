# A batch is unpacked once, and its format stays

**The problem.** A plain write cost 81 to 103 µs over three regions, and was decoded over twenty times. An independent review's prototype
packed each write once, with numbered attributes, FSST strings and a table of key hashes, and took its part of the path from 39 to 10 µs.
**We gained about 8 of those 29 µs,** with no change to the log.

## Options

| | by the prototype's figures, µs a write | what it needs | |
|---|---|---|---|
| **Screens chain keys, and index fields when probed** | 12 | nothing in the log | built |
| Key hashes and ends in the batch record | under 1: one walk over a batch that feeds must decompress anyway | 8 more bytes in 130, on nine disks, and two readers | not built: each replica makes the table as it unpacks |
| Symbol tables in the log, so that no replica decompresses and the stores keep the bytes | 3 for zstd, 3 in feeds, 8 in the key-value store, 4 in the stream | tables that three regions' logs agree on through a cut-off, and that every stream, seeding, replay and backup keeps for ever | not built |
| The key-value store keeps today's self-contained bytes | [under 1% of all, when it was tried](store-cpu.md) | twice the disk and memory | not built |
| Stores take borrowed entries | under 1 | a new `Store` trait | not built: an entry's only write is inline instead |
| Screens keep batches compressed | half their memory | a probe of a busy entity would decompress all its stripe's recent writes | not built |

A write's changes keep their bytes, in transactions too, since fingerprints and commit batches are frozen with them. Symbol tables are
the largest gain that is left here, about 4 cores at the whole peak. No self-contained format that we thought of gets it.

## What each change gained

03902ea4 against the same with only these changes; release builds on 32 cores, three alternating pairs of 25 s. The load was `peak.toml` at
`--scale 0.2 --data-scale 0.005`, altered to 120,000 writes a second, 400 transactions and 1,000 gets.

| | before | after |
|---|---|---|
| cores | 15.9, 15.4, 17.9 | 15.1, 16.7, 17.3 |
| thousands of attributes acked a second, of 720 | 484, 525, 719 | 557, 719, 719 |
| east's cold p99, ms | 4,000, 2,372, 212 | 1,650, 270, 90 |
| heap of all nine nodes, GB | 15.3, 15.4, 14.9 | 14.4, 14.3, 14.2 |
| heap of the largest, MB | 1,769, 1,767, 1,715 | 1,674, 1,674, 1,673 |

The host took cores away during the first two pairs, so only the third compares like with like. There, user time fell from 13.05 to 12.12 cores,
and the kernel's rose from 5.16 to 5.53. One pair of the unaltered workload, also disturbed, took 17.5 and 17.0 cores.
The changes were not run one at a time. This is the third pair's profile, by the name of the sampled function, in µs a write over three regions:

| | before | after | the change |
|---|---|---|---|
| screens | 7.3 | 1.1 | fields are indexed when probed |
| the allocator | 8.3 | 6.4 | see below |
| the codec, and checks of text | 9.5 | 8.0 | a replica parses a batch once, not three times |
| decompressing | 3.5 | 2.7 | the dedup table shares the unpacked batch |
| compressing | 8.2 | 8.3 | |
| copying | 7.6 | 7.9 | |
| the key-value store, and the engine | 6.3 | 6.4 | |
| the archive, without its compression | 3.6 | 3.8 | |
| the index | 2.6 | 2.7 | |
| dedup tables, feeds and reference counts | 3.9 | 3.9 | |
| gateways, hubs, Raft, event loops and shared generic code | 40 | 41 | |
| the kernel | 45 | 48 | |

**The roofline of this format** is about 17 µs, from the review's primitives: seven compressions (4.6), nine decompressions (2.2), six packings of strings (3.6),
six puts and saves (6.1) and nine screens (0.4). Those rows now come to 18.5. So what remains is in the last two rows, and not in how a write is laid out.

A screen holds 16 bytes for each write beside its batch. It held about 105, and 8 for each attribute.

## Allocations

One allocation in 199 was traced, in a development build, at 3,000 and at 15,000 writes a second. The figures are for each added write, and a watch delivers each write once.

| | allocations |
|---|---|
| before | 44 |
| an entry's only write is inline | −12 |
| bookmarks, stamps, fingerprints and changes are built in a buffer that the thread keeps | −12 |
| a run's only write is inline | −2.5 |
| not explained: fewer were seen in the Parquet library | −2.5 |
| after | 15 |

Of the 15, the watch takes 4 and the gateway 4. Three later changes should save 1.7 more, by the same trace: changes are cloned without allocating, a row group's columns
are sized first, and a table's index reuses a buffer. **The target of 10 is not met.**

A get of twelve attributes makes about 8 in the store, where it made 14, and about 27 in all. Ten of those are its strings of over 24 bytes, once in the store and once in the gateway.
Answers that stay encoded would end that, but `EntityState` is also the Rust client's type.

## The first probe of a busy entity

It indexes what the old screen had indexed write by write, back to the probe's read, and that is one pause. Later probes add only what is new. CPU time, in a development build:

| the entity has taken, since the read | buckets | first probe, ms | each later one, µs |
|---|---|---|---|
| 7,500 writes of 6 attributes, as the peak's busiest does in 2 s | | 3 | 1 |
| 150,000 writes of 40 attributes, all distinct | 375,000 | 1,600 | |
| | **at most 16,384** | 810 | 7 |
| | at most 4,096 | 330 | 20 |

That flood is twice the whole peak's attributes, on one entity, for the 2 s after which a gateway checks reads itself. We have not run it on a cluster.

## The log's confirming write

It is written whenever the writer's queue is empty. We tried waiting 50 ms for another write to make it needless. The review counted 2,100 of 12,500 writes a second at scale 0.025.
**At scale 0.2 we saw no gain in CPU:** the logs' writes fell by 3% in both comparable pairs (12,133 to 11,723, and 14,088 to 13,715), and their threads took 1.42 → 1.55 and 1.76 → 1.81 cores.
A busy log's queue is probably seldom empty. And damage to a replica's last write could pass for a tear if its process was killed within those 50 ms. **So the timer is not kept:** its code is [a patch](confirm-timer.patch).

## What failed, and wrong guesses

- Checking text is 2.5 µs a write. `simdutf8` took the same 32 ns as the standard library, on lengths like those of changes, so it was not kept.
- We expected to need the table of hashes in the log. A screen cannot use a hash that callers can predict, so it would have hashed each key again.
- The archive's pages are [left to the library](archive-layout.md#the-library-writes-the-pages-again), at about 3 µs a write.
