# Acked payments were lost in an upgrade of one region

## How it showed
An independent test of upgrades rolled three nodes from 0.3.0 to 0.4.0. Four or five of nine payments were acked as `committed`, and were missing.

## Cause
That of [upgrade-splits-a-verdict](upgrade-splits-a-verdict.md). The gateway took its verdict from one hub, and the stores took theirs from another.

## Fix, test and cost
The same.
