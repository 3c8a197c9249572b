# An emptied node stops if the cluster file's nodes were reordered

## How it showed
An independent test of the operator's tools took a replaced node out of the cluster file. A node that later lost its disk stopped at each start, and said that the cluster had been restored.

## Cause
A node's number is its place in the list, and is fixed while its process runs. An emptied node takes it from the file.

## Fix
When it hears of the cluster's list, the node stops its roles, discards any folder that it made for another lane, and saves that configuration. It then replaces its process with a new run of the same command, which takes its number from the folder.
The process keeps its id, so a service manager sees nothing. The other nodes know it by its name, and never took it for the wrong lane.

Asking the others for the configuration before starting would need a token, which a secured node lacks. Changing the number in place would mean a second way to start the transport and every role.

## Test
`an_emptied_node_starts_from_a_file_that_was_reordered_after_a_change`, in `crates/cli/tests/processes/founding.rs`.

## Cost
Such a node starts twice.
