# `upgrade finish` took silent nodes to run the old release

## How it showed
An independent test of the operator's tools upgraded two nodes of three, and paused both. `upgrade finish` exited with 0, and said that no node knew a later edition.

## Cause
The edition to finish was the newest that any answering node knew. Silent nodes were waited for only if that was new.

## Fix
The command also waits for them if its own build knows a later edition than the cluster writes, and then exits with 1. `status` is unchanged: a dead node is no sign of an upgrade.

## Test
`a_command_does_not_take_silent_nodes_to_run_the_old_release`, in `crates/steward/src/upgrade.rs`.

## Cost
None.
