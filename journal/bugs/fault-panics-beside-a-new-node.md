# `meridian fault` panicked while a node was being added

## How it showed
Seed 5007 of [the drill](../drill.md) cut a region off during `node add`. The fault began, and the command panicked.

## Cause
The command looked the nodes that were hit up in the configuration that it had read beforehand, and the demo had a later one.

## Fix
It lists such a node as "a new node".

## Test
`a_fault_hits_a_node_that_its_command_has_not_heard_of`, in `crates/cli/tests/processes/nodes.rs`.

## Cost
None.
