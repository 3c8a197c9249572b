# A gateway brought a lost retention back into a cluster that had been put back

## How it showed

An independent test of suspected faults undid `retention set 1s` by putting back every node with data. A gateway kept its folder, and once it started, the restored history was deleted.

## Cause

A node adopted any higher version from any node.

## Fix

A node [takes a configuration](../confirmed-configuration.md#lost-configurations) only from one that has a hub in it, and a hub's node takes none from a timeline that its log has left. It has the log's own committed again instead, which outranks the lost one.

## Test

`crates/cli/tests/processes/configuration.rs`: `a_node_that_was_not_put_back_loses_its_configuration_and_does_not_spread_it`. `crates/steward/src/agent_tests.rs` has the rules.

## Cost

A node that reaches no hub's node, in any region, hears of no change.

## What is left

A node that has a hub, and is not put back with the rest, can still pass its configuration on until the log has gone on. `a_hub_that_a_lost_change_placed_does_not_spread_that_before_the_log_goes_on` is expected to fail.
A node that was put back alone hears just the same, and must believe it. Believing only the hubs of its own configuration would strand it once those have moved. That was reasoned, and not built.
