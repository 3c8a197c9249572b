# `node add` and a repair wait for each other

## How it showed
An independent test of changing machines added a fourth machine to a region of three, of which one had just died. The command never ended, and the dead replica was never rebuilt.

## Cause
A live replica's move to the new node waited for its group to be whole. The repair was refused that node, since the move had reserved it.

## Fix
When a dead node's replica has nowhere else to go, the steward drops such a move, and gives the repair its place, in one amendment. Dropping every waiting move would not do: a leaving node's would be queued again at once.

## Test
`a_planned_move_gives_way_to_the_repair_that_it_waits_for`, in `crates/steward/src/tests/waits.rs`.

## Cost
The command that queued the dropped move exits with 1, and says to run it again.
