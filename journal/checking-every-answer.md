# Checking every answer

The memory and the thinned staircase described here were later [replaced](checking-in-shares.md).

## The problem
The benchmark must hold every answer against the promises, on the machine that ran the cluster. The
two sizes that matter are 13 million exchanges in two minutes over 11 million imported entities, and
94 million in sixteen minutes, most of them regional acks with no position. The aims were to cost the
load generator almost nothing, to finish in well under the run's length, and to fit in about 25 GB.

## The design
`testing/checker/README.md` maps each promise to its check. Five choices make it fit:

- **The record stays packed.** Each thread appends frames to its own buffer, and one more thread
  compresses and writes them. The checker loads the frames and points into them.
- **No state is built.** Each written entity has a list of versions for each attribute. A value at P
  is a binary search and a look at the write, or else a call to the function that makes `S(0)`. So
  answers can be checked in any order, on any core. Only the replay of committed transactions is
  serial, because a `from` target depends on earlier ones.
- **Searches are indexed, not data.** Each search is filed under its least shared term, and every
  version of every entity is shown to that index once. Running each search over the data would be
  15,000 times 11 million tests.
- **Order is a staircase:** the highest position answered before each moment. Bookmarks are checked
  one exchange at a time, and the chain follows by induction.
- **A write with no known position is a doubt** on its attributes, not a branch in a search for a
  valid order. Positions are public, so there is one candidate log; such a search would be exponential
  in just the runs with most faults. An answer that a doubt bears on is counted as unchecked.

The alternatives named here were reasoned about, not built.

## Measured
With `cargo run --release -p meridian-checker --example scale`, on made-up records with a subscriber
for every entity. They have no histories, closing reads or doubts, so those paths are not timed. Each
figure is one run on a shared 32-core machine whose load average was 80 to 100 throughout, so CPU time
says more than wall time.

| | peak at a quarter | the long cut |
|---|---|---|
| length of the run | 120 s | 960 s |
| writes, transactions, reads | 7.5 M, 1.2 M, 4.2 M | 89 M, 1.9 M, 2.9 M |
| searches, imported entities | 15,097 over 11.5 M | 9,677 over 2.4 M |
| recording one exchange with its events, on the caller's thread | 1.8 µs | 1.3 µs |
| the record on disk, and in memory | 3.9 GB, 6.5 GB | 9.5 GB, 18.2 GB |
| loading and checking: wall time, CPU time | 23 s, 227 s | 144 s, 703 s |
| peak memory | 10.5 GiB | 30.2 GiB |

## What went wrong
- **The long cut misses its 25 GB.** I guessed 11 GB for its record, and it is 18: an ack and its event
  each spell out the key, the id and the value. The first version peaked at 37.7 GiB. Merging the
  staircases as they are made, capping them, and trimming the timelines gave 34.7. Joining the 256 KiB
  blocks on loading, which the allocator had been rounding up, gave 30.2. The next step is to deal the
  record into files by entity and check a share at a time, which full scale will need anyway.
- The cap on a staircase is the one place where memory was bought with strictness. Past four million
  steps, a request sent within a few dozen acks of the one that it overtakes may pass.
- Random records showed that one lost transaction with a `from` target left every later search
  unchecked, even under a subscriber that saw everything. Such a doubt now ends where all buckets are
  watched. They also showed that recording a transaction that nests too deeply made the checker panic.

The `scale` example has since been removed. Commit b5a9967 has it.
