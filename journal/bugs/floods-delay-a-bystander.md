# Some floods still keep a bystander waiting for just over a second

## How it showed

[The extreme requests](../../testing/extremes/README.md) were run with ten new seeds, 101 to 110, on eef6d5e. Each run had twelve cores of a machine whose others were in use. Seven passed.
The other three failed in the cluster without tokens, and so did seed 125 later. No node passed its memory or died, and no answer was wrong.

| seed | the flood | the bystander |
|---|---|---|
| 104 | `light-writes`, 2,048 at once at each of three gateways | A read waited 1.09 s. |
| 105 | `beside-large-writes`, with 4,096 JSON calls at once at one gateway | A new connection was reset. |
| 109 | `conditions`, with 1,000 tests each, 64 at once at each of three gateways | A write waited 1.05 s. No thread was busy for long, and a sync took 136 ms. |
| 125 | `histories`, 64 large pages at once, over the Rust client's frames | A search waited 1.07 s, while its node's thread ran without a break. |

Seeds 101 and 103 first failed by the test's own mistake: it sent a huge key outside its token's prefixes, and did not allow the answer `forbidden`. It now allows that, and no longer allows such a request to succeed. Both seeds then passed. At first any invalid request with a token could be `forbidden`; now only one that reads a key outside that token's prefixes may be (`only_a_key_outside_the_tokens_prefixes_may_be_forbidden`).

## Causes and fixes

The waits here are the longest of each run, with that flood alone.

**104: a full store saved at its lowest rate.** A store with twice its usual unsaved data applies nothing until it has saved. A save was hurried only by writes that came after it began, and there were none.
So it slept for three quarters of its 600 ms, and reads waited. The engine, and the archive, now hurry a save that begins full. Before: 505 to 769 ms in four runs. After: 314 to 350 ms in three.

**105: a full node evicted its newest connections.** See [one caller filling a plain node](one-caller-fills-a-plain-node.md). The reset is gone, but the wait is not: see below.

**109: probably the disk, and not the flood.** That flood gave 194 to 208 ms in three runs. A write with a `global` ack waits for about six syncs in a row: with 136 ms added to each and no flood of writes, a bystander waited up to 936 ms.
What made the shared disk slow is not known. Nothing was changed.

**125: large answers were encoded on the node's thread.** JSON and gRPC left that to other threads, but a session of frames did not. It now does, from 256 KiB. Before: 654 to 1,184 ms in three runs. After: 202 to 263 ms in three.

## Not fixed yet

These floods still pass 1 s now and then, so the extremes are not part of `cargo xtask test`.

| seed and kind | waits | why |
|---|---|---|
| 105, `beside-large-writes` | 807 to 1,383 ms in six runs; 1,107 ms once with tokens | New connections from one address are served in order, at about 6,000 a second, and 4,096 are always ahead. Before its request nothing tells the bystander's from the flood's. A profile showed no one large cost. |
| 106, `middling-queries` | 1,102 and 1,290 ms | All twelve cores were busy, and a history waited beside 2,048 others of the same archive shard. Where it queued was not found. |
| 101, `many-writes` | 913 and 1,048 ms | Nearly all twelve cores were busy, and threads waited 400 ms for one. |

Whole seeds, each run once on twelve cores, with the longest wait in ms:

| code | passed | failed |
|---|---|---|
| with the fixes for 104 and 105 | 104 (880), 105 (790), 109 (877), 121 (404), 122 (532), 123 (510), 124 (837) | 125, as above |
| and with that for 125, and other work | 125 (637), 126 (894, in `light-writes`), 127 (576) | none |

## Test

These fail without their fixes: `a_flush_is_hurried_if_its_writer_has_had_to_stop`, in `crates/storage/src/engine/disk/tests/mod.rs`; `a_save_is_hurried_if_applies_wait_for_it`, in `crates/stores/src/archive/tests.rs`;
and `a_large_answer_is_encoded_on_another_thread_while_pings_are_answered`, in `crates/server/tests/frames.rs`.

`a_new_client_overtakes_a_flood_of_new_connections`, in `crates/server/tests/addresses.rs`, is expected to fail.

`nor_on_a_slow_one`, in `testing/sim/src/progress/bursts.rs`, sends seed 101's writes one by one to simulated nodes that share one core. It passes now that [writes in flight are bounded by time](../flight-time.md).
The real seed sends them in bulk, which that bound does not cover, and still waits up to 1.08 s. Nor does it cover [the first burst of a flood with global acks](../flight-time.md#not-done).

Seed 106 has no test but the extremes, which go by the clock. On that shared core, 2,048 such histories kept a bystander's waiting for only 0.24 s. Until it is known where the real one queued, a test could only fail for some other reason.

## Cost

A save that begins full writes at up to 100 MB a second, not 20, on the disk that the log shares. A large answer over frames changes threads twice, and waits for others of its size, whoever they are for. Its session's later answers wait behind it, though pongs do not.
It holds its memory meanwhile, so about a seventh of seed 125's flood is now refused.
