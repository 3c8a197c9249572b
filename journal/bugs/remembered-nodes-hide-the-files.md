# Commands asked only dead machines, while the cluster file's nodes ran

## How it showed
An independent test of the operator's tools replaced every node of the file, lost the cluster, and brought it up again from that file. `init --found`, `restore` and `status` reached nothing.

## Cause
`cluster.latest.json` took the file's place, and only its present nodes were asked.

## Fix
If none of those answers, and the file has other addresses, its nodes are asked.

## Test
`commands_find_a_cluster_on_its_files_nodes_though_they_remember_only_others`, in `crates/cli/tests/processes/configuration.rs`.

## Cost
Up to a second more for a command whose cluster is out of reach.
