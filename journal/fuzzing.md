# Every decoder is fuzzed, and a peer is trusted about the log and nothing else

**The problem.** Random bytes stop at the first checksum or the first length, and a message means
little to a role that has only just started. Both prove nothing.

So `testing/fuzz` records a few seconds of a real nine-node cluster, and mutates what it finds there.
Checksums are made good again after the mutation. Roles are pure, so a role is replayed to any moment
of the recording, given one senseless message, and run on until its next upkeep.

| bytes | target | guided runs |
|---|---|---|
| hellos | `hello` | 2.2 M |
| frames, and every `Message` | `frame` | 1.6 M |
| batches, blocks, folds, rulings, shares | `record` | 1.6 M |
| any message, from any peer to any role; Raft's bodies | `message` | 1.9 M |
| JSON requests, into a gateway | `json` | 520 k |
| session framing and protobuf requests, into a gateway | `session` | 820 k |
| protobuf responses | `response` | 2.1 M |
| bookmarks and page tokens, forged | `token` | 64 k |
| feed batches, into each kind of store | `feed` | 50 k |
| seeding chunks, and so every kind of row | `checkpoint` | 470 k |
| tables, notes and manifests; Parquet and postings | `file` | 180 k |
| recipes, cluster files, workloads | `recipe`, `cluster`, `workload` | 300 k or more each |

`cargo test` runs them all in 3 s on six threads, and fails an input that panics or holds 32 MiB. The
runs above were under libFuzzer, for one to eight minutes of a core each, on a shared machine. The
log's own files are covered by `node/disk/tests.rs`. Parquet is never parsed before its checksum has
passed, so the library's parser is not reached with bad bytes, and is not fuzzed here.

## What it found

- **Damage to a table's last page asked for 78 GB.** The tree allocates for a count before it checks
  it, so the node would have aborted at every start. We now look at that count first.
- **A bad index row looped for ever**, filling a set up to a slot number that it had read.
- **An absurd stripe length** was sealed into the log, and overflowed in every judge.
- **An append that follows "term 0"** matched a record that the replica lacked, and panicked Raft. Only
  the guided run found this one.
- **A whole sound table from another store** gave wrong answers until the scrubber reached it, and the archive's
  files had the same hole. The manifest now has [a hash that leads to every block](own-tables.md).

## The trust boundary

Nodes may crash, lag and lose their disks, but they do not lie. A hub or a stripe replica therefore
stores the records and checkpoints that another sends it without looking inside. With those mutated,
154 of 15,000 messages caused a panic, a tick or more later: a record that did not decode, a fold that
took back a block, a regional log with a gap.

We keep those panics. Decoding on arrival would cost CPU for every copy of every write, and could not
catch a record that is well formed and false. One that contradicts the log means that a peer has a
bug, and stopping is better than building on it. The same goes for a role's own notes, once their
checksum has passed. `is_trusted_record` in `fuzz/peers.rs` is that boundary, in code. Anything else, and
anything at all from a gateway or a store, must be survived.

At first the fuzzer skipped those messages. It now sends them, and allows only a stop: no unbounded allocation, and no
arithmetic overflow, which a release build would not notice. In 60,000 messages there were 608 stops: 491 for a record that did not decode,
90 for one that contradicted the log, and 27 for a stripe or region that does not exist, caught only by a bounds check.

It follows that the port between nodes must be closed to strangers ([a known issue](bugs/forged-record-stops-a-replica.md)).
