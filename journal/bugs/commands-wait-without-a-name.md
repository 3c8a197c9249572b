# A command that waited did not say what for

## How it showed
In [the drill](../drill.md), a reshard showed only its stage for 75 s beside a paused S3, and a backup said nothing for a minute. `status` named the cause each time.

## Cause
Each command named only the waits that its author had thought of.

## Fix
While `node`, `reshard`, `index`, `retention`, `backup` or `restore` runs, [one thread](../../crates/cli/src/changes.rs) takes the status every 5 s, and shows each new finding on standard error.

## Test
`a_command_that_waits_names_the_node_that_holds_it_up`, in `crates/cli/tests/processes/configuration.rs`. The drill now requires both the command and `status` to name a wait.

## Cost
One poll of every node each 5 s. A finding may have nothing to do with the command.
