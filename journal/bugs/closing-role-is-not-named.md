# `status` did not say that a node waited for a role to close

## How it showed
A second reader of [the fix that lets such a node hear of changes](busy-full-node-runs-on-when-removed.md) noted it.

## Cause
A node saves no configuration, and so starts no role, until those that it has lost have closed. Its report promises that they have stopped, so that wait stays. The steward takes it for absent, and gives it nothing.

## Fix
After 10 s the node names the role in `status` and in its log, and says what to do.

## Test
`status_names_a_role_that_has_left_its_node_and_does_not_close`, in `crates/cli/tests/processes/configuration.rs`.

## Cost
None.
