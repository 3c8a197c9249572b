# `node add` put both copies of a shard in one zone

## Who found it
An independent test of upgrades and changes of machines.

## How it showed
One node was down for a few seconds when `node add` ran. The command moved a key-value shard to the new node, in the zone of its only other copy.

## Cause
It took roles from a node that had not answered its one poll. Such a move counts as a repair, which may give up a zone.

## Fix
`gather` and `fill` take nothing from a silent node. If that stays dead, its repair moves its roles, and gives up a zone only as a last resort.

## Test
[`cells.rs`](../../crates/steward/src/tests/cells.rs): `gathering_and_filling_take_no_role_from_a_node_that_is_silent`, which failed first.

## Cost
A node that was silent keeps its stores until the command is run again.
