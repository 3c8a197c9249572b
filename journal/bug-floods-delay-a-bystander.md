# Some floods still keep a bystander waiting for just over a second

## How it showed

[The extreme requests](../testing/extremes/README.md) were run with ten new seeds, 101 to 110, on eef6d5e. Each run had twelve cores of a machine whose others were in use. Seven passed.
The other three failed in the cluster without tokens, and each run stopped there. No node passed its memory or died, and no answer was wrong.

| seed | the flood | the bystander |
|---|---|---|
| 104 | `light-writes`, 2,048 at once at each of three gateways | A read waited 1.09 s. A node's thread had waited 448 ms for a core. |
| 105 | `beside-large-writes`, with 4,096 JSON calls at once at one gateway | A new connection was reset. |
| 109 | `conditions`, with 1,000 tests each, 64 at once at each of three gateways | A write waited 1.05 s. No thread was busy for long, and a sync took 136 ms. |

Seeds 101 and 103 first failed by the test's own mistake: it sent a huge key outside its token's prefixes, and did not allow the answer `forbidden`. It now allows that, and no longer allows such a request to succeed. Both seeds then passed.

## Cause

Not found. Seed 105 is probably [one caller filling a plain node](bug-one-caller-fills-a-plain-node.md): a node of that size now takes about 3,000 connections, and the flood opens more.

## Not fixed yet

There was no time to try, and the seeds were not run again. So the extremes are still not part of `cargo xtask test`.

## Test

`cargo run -p meridian-extremes -- --seed 104`, and likewise 105 and 109. They go by the clock and may pass, so none can be marked as expected to fail.
