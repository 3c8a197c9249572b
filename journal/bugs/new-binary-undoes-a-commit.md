# A new binary took back the last commits of a killed node

## How it showed
An independent test of replicas had one node of 0.3.0 ack 50 payments, killed it, and started 0.4.0 on its folder. Some payments were gone, and `verify` agreed.

## Cause
A verdict is answered before its batch is on disk, so a restart makes it again. 0.4.0 did so by another rule: see [upgrade-splits-a-verdict](upgrade-splits-a-verdict.md).

## Fix
A stored fold is decided by the rules of the release that the cluster ran. One case is left, which no build can tell apart: a killed lone node of 0.4.0 whose upgrade was never finished.
[The decision](../rules-in-the-fold.md#folds-that-are-stored-already) has the proof.

## Test
[`verdicts/main.rs`](../../testing/formats/tests/verdicts/main.rs): each release's log gives the same bytes, straight through and from checkpoints.

## Cost
None of its own.
