# The stores' CPU is spread thin

At a quarter of peak the four stores take 27% of the nodes' CPU: the key-value store about half of that, with its gets. No
function of theirs has 2%. On separate machines with two copies, the largest was the packing of strings.

Each pair below ran side by side on a shared machine, once, with two key-value copies. Figures are µs of CPU for each entry,
summed over three regions, of about 240 in all.

| | key-value threads | other | |
|---|---|---|---|
| a fold's hash slots are prefetched, and a get allocates less (ebee5ca) | 43.8 → 41.9 | stripes 41.4 → 40.6 | kept |
| strings are packed only at import, as in 6b07fa1 | 45.1 → 40.4 | saves and merges 27.4 → 30.2 | no: under 1% before the first large merge, for twice the bytes |
| abbreviated keys in a table's index, as in 5b2e1fa | the same samples, in another function | | no |
| a batch's sessions are prefetched | | more samples than before | no |

We expected more from taking the packing off the thread that answers gets. But each byte that is not packed is a byte of fresh
memory, first in a layer and then in the page cache, and that costs half as much as packing it did. A second copy of the
store repeats every apply, and is the larger cost.

## A second look, at the whole peak

There the stores took 34 of 76 cores, and we set out to halve that. **We did not.** Summed over 24 workers, the profile was as flat as before.
The packing of strings was 8% of the stores' time, the allocator 6%, fresh pages 8% and zstd 5%; most of the rest was single loads that miss the cache.
Writes were blind already, and a quarter of the applies went to the blocking pool only because a beat's batch was near the size that counted as small.

Figures are CPU time from `kv_load`, side by side on a shared machine, at 20,000 writes a second.

| | µs a write, to apply | µs a get, on the Zipf | |
|---|---|---|---|
| before, in two runs | 2.2, 2.0 | 11.5, 10.0 | |
| the feed is decoded only as far as a store needs; blocks are found by abbreviated keys, and read into a buffer that is kept | 2.1 | 10.3 | kept |
| and strings are packed 4 KiB at a time, not a write at a time (f956870) | 1.8, 1.7 | 10.7, 8.0 | kept |
| symbols are matched by masks, with a third fewer instructions | 1.7 → 2.1 | | no |
| a save touches all of each row before it copies any | saving: 0.52 → 0.62 | | no |
| an image every 12 writes, not 32; 190 s | 2.4 → 2.7 | 16.1 → 12.5 | no: a copy has about ten writes for each such get |
| a save every minute, not every 20 s; 190 s | in all: 3.2 → 3.2 | 16.1 → 15.5 | no: 82 bytes written for 151, but 460 MB of memory for 183, and three times the replay |

The last four changed a few lines each, and were not committed. Abbreviated keys had failed before. These keep 16 bytes after the prefix that a table's keys share.

The same commit has two changes that `kv_load` cannot show. An apply of up to 192 KiB stays on the store's thread. And the archive's objects and the rising tables
leave the page cache as they are synced, so they take no fresh pages and push out no key-value block; a history, or a subscriber that is seconds behind, reads the disk.

**In a cluster** on one machine, at `--scale 0.25 --data-scale 0.015` for 24 s, in three alternating pairs, the stores' threads took 4.77, 4.45 and 4.24 cores before,
and 4.17, 4.11 and 3.99 after. Only in the last pair did the host leave the cores alone. It shows 6% less, with 15.5 → 15.2 cores in all, and the same waits:
cold p99 59 / 59 / 99 → 59 / 57 / 98 ms, and a history's 18 → 19. This has not run on separate machines.

**What we guessed wrong.** We expected packing to be four times as quick without its chains of loads. It is bound by its instructions, about 75 a symbol.
And we first stopped checking changes in all four stores. The fuzzer showed that a bad one then made the stream think that its disk was damaged, so the stream still checks.

**Packing stays.** It halves the disk for about 0.6 µs a write. zstd on blocks costs the stream 0.9 µs a write, and every get would have to unpack a block.

**What would halve it** is less work, not quicker work: a second copy that holds only what transactions read. It needs a filtered feed, import and digest, and
gateways that route by attribute, and plain gets would lose their second copy in the region. It is not built.

The `kv_load` example has since been removed. Commit b5a9967 has it.

## Each tuning by itself

Four tunings above had been measured only in bundles, or had shown nothing. We took three out (bcf7156), and `kv_load` got slower in three
pairs of three. So each was switched off alone, in one binary: a million shipments at 20,000 writes a second for 22 s, five rounds, with all
variants side by side on a shared and overloaded machine. Figures are means of the five, in µs.

| | a write, in CPU | a get, on the Zipf | a cold get | |
|---|---|---|---|---|
| nothing off, twice | 2.34, 2.32 | 11.5, 11.3 | 7.1, 6.9 | |
| no abbreviated keys | 2.34 | 12.4 | 8.2 | put back: cold gets were slower in all five rounds |
| no prefetch before an apply | 2.48 | 11.7 | 7.2 | put back: writes were slower in four of five |
| no buffer kept between gets | 2.28 | 11.7 | 7.3 | removed |

The fourth is the feed's own decoder. By itself it takes 0.10 µs a write, against the codec's 0.20, so it stays.
