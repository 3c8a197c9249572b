# `upgrade finish` missed a false erasure in a region's backlog

## How it showed
An independent test of the upgrade to edition 4 had 0.3.0 ack such a write in a cut-off region. The command was run in the cut and again after it, and never asked for `--vouch`.

## Cause
[The search](old-release-forges-an-erasure.md) runs once, through the end of the merged log.

## Fix
It does not begin until every region is open. Every node runs the new build by then, so no more such writes are acked.

## Test
[`upgrading.rs`](../../crates/cli/tests/processes/upgrading.rs): `an_upgrade_from_edition_2_does_not_begin_to_finish_while_a_region_may_have_a_backlog`.
