# `status` blamed the network for a node that had skipped a release

## Who found it
[An independent check of edition 3](../check-of-the-third-edition.md#rolling-one-node-of-an-edition-1-cluster-by-mistake).

## How it showed
One node of a cluster that still wrote edition 1 was given the new binary. It never became ready, and `status` said that it was cut off, and advised repairing its network.

## Cause
The new build cannot speak edition 1, so its peers refuse it, and its roles report that they hear nobody. Every node's answer has its editions, but the diagnosis did not compare them.

## Fix
A node whose build cannot speak the edition that another running node requires has one finding, `A release was skipped`, in place of all its others. The advice is to put the earlier binary back, or to stop every node and start all on the new one.

## Test
`a_node_that_has_skipped_a_release_is_not_blamed_on_the_network`, in [`advice.rs`](../../crates/admin/tests/scale/advice.rs).

## What is left
The `status` of 0.3.0 still says that no node can go back, which is not so. Use the new binary's.
