# A removal waits, and does not say for what

## How it showed
An independent test of changing machines replaced a node while another's disk was full. Every move ended, and the command then waited in silence.

## Cause
A leaving node keeps its old folders until their roles' other holders are refilled. Nothing reported that wait.

## Fix
Once its moves have ended, the command names each node of the region that is not refilled, whose trouble `status` gives. A new kind of impasse would have put the wait in `status` too, but a released command could not parse it.

## Test
`a_removal_names_the_nodes_of_its_region_that_are_not_known_to_be_refilled`, in `crates/cli/src/node/progress.rs`.

## Cost
The command polls every node at the end. It may name a node that shares no role with the one that leaves.
