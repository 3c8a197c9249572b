# Hubs of two releases gave one transaction opposite verdicts

## How it showed
An independent test of upgrades rolled one region from 0.3.0 to 0.4.0, and sent payments that also wrote through a pointer to `_meridian/log`. Old hubs committed them, and new hubs declined them.
An acked payment was missing in one region for good, and `status` said `Healthy`.

## Cause
The rule that guards reserved keys began at the first fold with dates. That was taken for the first fold of edition 3, but 0.3.0 dates its folds too.

## Fix
A fold states the number of its rules, and older folds go by the release that the cluster was upgraded from. [The decision](../rules-in-the-fold.md) has the options.

## Test
[`verdicts/main.rs`](../../testing/formats/tests/verdicts/main.rs) certifies a real log of 0.3.0 again, and shows that 0.4.0's rules fail it. [`upgrading.rs`](../../crates/cli/tests/processes/upgrading.rs) has the rule on real processes,
and the refusal to run beside an unfinished 0.4.0. The test `a_pointer_reaches_no_reserved_key_once_folds_have_dates` asserted the mistake, and is replaced in [`rules.rs`](../../crates/certifier/tests/stories/rules.rs).

## Cost
Six bytes in each fold. A pointer can write a reserved key until an upgrade from 0.3.0 is finished. Under edition 2, a start waits up to 0.5 s for nodes that do not answer, and each old node logs one refused connection.
