# A removal through 0.3.0 passed for an erasure, and crashed the hub that went back

## How it showed
An independent test of replicas sent a gateway of 0.3.0 a removal that also set `_meridian/erased`. Hubs of 0.4.0 then dropped the values of an unrelated decline, and old hubs did not.
After a return to 0.3.0, each resend of that decline killed the node.

## Cause
The certifier took the marker for an erasure in any fold. It then padded the outcome with zeros in a checkpoint of edition 2, which 0.3.0 cannot decode.

## Fix
The marker counts only under [rules](../rules-in-the-fold.md) that reserve it.

## Test
[`rules.rs`](../../crates/certifier/tests/stories/rules.rs): `the_marker_drops_no_values_until_the_rules_are_known_to_reserve_it`. The recorded log of 0.3.0 has such removals too.

## Cost
A hub keeps the keys of such removals in memory until it restarts.
