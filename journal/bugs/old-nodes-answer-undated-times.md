# Nodes of 0.3.0 answered `at_time` inside an undated span

## Who found it
An independent test of the faults that the journal admitted.

## How it showed
During a rolling upgrade, a quorum needed a wrong clock, so a new leader left entries undated. An old gateway, and a new gateway with an old archive, then showed those writes at times before they were sent.

## Cause
The mark of an undated entry is in its time's last digits, which release 0.3.0 does not look at.

## Fix
While that release may still run, the leader sets an undated fold's proposed date back by 5.1 s. Old hubs take that for a step back, and have their gateways refuse the span. New hubs recognise the flag, undo it, and doubt the span too, since their gateways may ask an old archive.

Flagging only the span's last fold was turned down. An old hub may be elected in mid-span, and would end it with no flag.

## What is left
What a leader of 0.3.0 misdates before it is upgraded cannot be mended afterwards, since its folds do not say that the hubs disagreed.

## Test
[`doubtful_times/tests.rs`](../../crates/log/src/doubtful_times/tests.rs): `beside_release_0_3_an_undated_span_passes_for_a_step_back_and_is_given_up`. It holds the folds to that release's own test, since CI has no old binary.

## Cost
About 25 lines, which can go with the rolling upgrade from 0.3.0. An old hub also refuses about as long again before the span, or a day if the cluster was stopped during it.
