# `index add` and `reshard` waited in silence for a node that could not hear of them

## How it showed
An independent test of the fixes saw `index add` still running after 75 s, while a region was cut off from its peers but not from the command. [The drill](../drill.md) saw the same of a reshard beside a hung disk.

## Cause
After the switch, the command waited for every node that answered it to have the new configuration. A node that is cut off from the hubs, or is stuck saving an earlier one, answers and never has it.
The transaction that fences such a node off was also always sent to the first region, which may be the one that is cut off.

## Fix
Such a node gets 5 s, and is then treated as one that does not answer: [its lease on the old index runs out](../../crates/cli/src/index.rs). The fence goes through a region that is open.

## Test
`an_index_is_added_beside_a_node_that_answers_the_command_but_hears_of_no_change`, in `crates/cli/tests/processes/configuration.rs`. It also checks that the stale gateway refuses a search.

## Cost
None. A gateway that has missed a reshard answers exactly from the old shards, or refuses.
