# One flipped bit in `configuration` kept a node from starting

## How it showed

An independent test of the operator's tools damaged that file on a node whose lanes two repairs had changed. The node refused to start, and advised taking away its hub's sound folder.

## Cause

A node whose configuration is damaged starts from the cluster file, and its folders were checked against that file's lanes.

## Fix

While the file is damaged, a replica whose folder is another lane's is held back, and the folder is left alone. The node learns the configuration from the hubs, and then starts the right replica.
Fetching it before the start would take a token, which a secured node does not have.

## Test

`crates/cli/tests/processes/configuration.rs`: `a_node_whose_configuration_is_damaged_learns_its_lanes_again`.

## Cost

None.
