# A move's retries used up its shard's numbers, and it then waited in silence

## How it showed
A reading of the steward found it. In the test below, a new node that kept falling silent for half a minute took all 256. That shard could then never move or be repaired.

## Cause
A move was begun again whenever its new node had been silent for 10 s, and each beginning takes a number. The refusal of the 257th looked like a move that waits for its turn.

## Fix
A store's move is not begun again while its new copy fills, since the old one still serves. It is only if the new node is leaving, the repair is needless, or another copy's move waits for it.
A move that would have no number is refused, or given up if it is already queued. `status` and the command then say why.

## Test
`a_new_copy_keeps_its_number_however_often_its_node_falls_silent` and the two after it, in `crates/steward/src/tests/waits.rs`.

## Cost
A silent new copy stays in the configuration until its node is dead, as any silent copy does. A shard still has only 256 numbers in a region.
