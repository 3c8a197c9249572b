# An emptied node stops if the cluster file's nodes were reordered

## How it showed
An independent test of the operator's tools took a replaced node out of the cluster file. A node that later lost its disk stopped at each start, and said that the cluster had been restored.

## Cause
A node's number is its place in the list, and is fixed while its process runs. An emptied node takes it from the file.

## Not fixed yet
The message now names the cause and the remedy. Asking the others for the configuration before starting would need a token, which a secured node lacks.
Taking another number later means starting the transport and every role again. That was not built.

## Test
`an_emptied_node_starts_from_a_file_that_was_reordered_after_a_change`, in `crates/cli/tests/processes/founding.rs`, is expected to fail.
