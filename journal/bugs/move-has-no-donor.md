# A moving stream had no donor

## How it showed
An independent review of the journal found this admitted, and not among the known issues.

## Cause
Seed 400010289 [hangs](changes-never-end.md) at f165ad53. A stream's only copy was draining when its successor's node was killed for 14 s. The steward took that node for dead, and began a move to a third.
But the log had been trimmed behind the successor, so the old holder could not catch up, and seeded nobody. The only whole copy lay unused in the first successor's folder.

## Fix
The fix for seed 400020199 had already closed that: a move waits for a node that may have the last copy.
The trace showed one more way there. If the old node also died for a while, the move became a repair, and a repair was dropped as soon as its old node answered. It is now kept until the old holder is whole.

## Test
`a_streams_move_returns_to_the_node_that_has_the_only_whole_copy`, in `crates/steward/src/tests/waits.rs`, has both.

## Cost
A repair of an only copy may go through though its node has just come back.
