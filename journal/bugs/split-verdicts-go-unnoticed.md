# Hubs that disagreed all went on serving

## How it showed
An independent test of replicas split one verdict in an upgrade. An ordinary transaction then gave a taken container to a second truck. Every node was ready, and no log complained.

## Cause
The log's hash covered folds and blocks, and no verdict.

## Fix
From edition 4 the hash takes in each verdict batch, so a hub, a stripe replica or a store with another verdict stops as on a fork. [The decision](../rules-in-the-fold.md#comparing-verdicts) has the options.

## Test
[`split_verdicts.rs`](../../crates/cli/tests/processes/split_verdicts.rs) plants a mistake in one of three processes. [`verdicts/main.rs`](../../testing/formats/tests/verdicts/main.rs) shows that each of eight planted mistakes fails the replay.

## Cost
One XXH3 of each verdict batch. Any disagreement now costs availability, even one that no caller would have noticed. The first wrong answer is not prevented, and nothing is compared under editions 2 and 3.
