# An emptied node passed `/readyz` before it knew its roles

## How it showed

Two independent tests, of the operator's tools and of durability, moved roles to spares and then replaced machines as the runbook says. Each emptied spare passed the probe within a second, so the next was emptied too. Both archives were destroyed, or two hubs of three.

## Cause

A node with an empty folder starts from the cluster file, which gives a spare no roles. The probe asked whether all its roles were refilled, which is true of none.

## Fix

The probe fails until most of the region's hubs have [confirmed](../confirmed-configuration.md) the node's version in this boot. Until then the node discards no folder either, and `node add` waits for it.
It also fails at both ends of a move that has stopped a replica, which then runs nowhere.

## Test

`crates/cli/tests/processes/configuration.rs`: `an_emptied_node_is_not_ready_until_it_has_the_roles_that_were_moved_to_it`. `crates/steward/src/agent_tests.rs` has the rule.

## Cost

A node is ready up to a second later. One that starts while most of its region's hubs are down or unregistered is not ready at all.
A hub of 0.2.0 is taken at its word, so the protection is whole only once the region's hubs run the new build.
