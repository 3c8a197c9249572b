# A region that had stopped first gave other verdicts than the rest

## How it showed
An independent test of the upgrade to edition 4 stopped a cluster that ran 0.4.0 and had not finished its upgrade, one region a second before the others. It started every node with this build.
That region then committed transactions that the others had declined, and `status` said `Healthy`.

## Cause
A hub that was a little behind certified in preference to copying. The folds did not state their rules, and it [assumed](../rules-in-the-fold.md) those of 0.3.0. Verdicts of such folds are not hashed.

## Fix
If a fold with a transaction states no rules, a hub copies its verdicts whenever another offers them. For its first second it certifies no such fold, since it has yet to hear the offers.

## Test
[`upgrading.rs`](../../crates/cli/tests/processes/upgrading.rs): `a_hub_that_was_away_takes_the_verdicts_that_the_others_gave_before_edition_4`. It is a race, and failed in four of six runs without the fix.

## What remains
A hub that can fetch such folds, but hears no offer of their verdicts, still makes them again. That is [the open bug](unfinished-upgrade-redoes-a-decline.md), and has the same way round.
