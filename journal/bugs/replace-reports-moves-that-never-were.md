# `node replace` reports moves that were never made

## How it showed
An independent test of the operator's tools killed the new machine. The command exited with 0, and listed seven roles as moved to it. They were on a spare.

## Cause
A move counted as done once its old node lacked the role.

## Fix
The planned node must have the role too. Any other move counts as given up, so `node add`, `remove` and `replace` exit with 1. A shard that has retired meanwhile counts as neither.

## Test
`a_move_is_made_only_if_its_role_has_reached_the_node_that_was_planned`, in `crates/cli/src/node/progress.rs`.

## Cost
A removal whose roles found other nodes than were planned exits with 1, and with 0 when it is run again.
