# `node add` ignored a corrected zone

## How it showed
An independent test of the operator's tools added a spare with no zone, and then again with one. The command exited with 0, and changed nothing.

## Cause
A machine that is already a node is taken for the same command run again, by its address alone.

## Fix
`node add` and `node replace` refuse another zone than the node has, and say to remove it first.

## Test
`a_machine_that_is_a_node_is_not_taken_to_be_in_another_zone`, in `crates/cli/src/node/mod.rs`.

## Cost
None.
