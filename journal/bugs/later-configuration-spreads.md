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

## A hub that a lost change placed

Its node had no hub when the snapshots were taken, so it is easily left out, and it passed the lost configuration on until the log had gone on.
A node now believes one sender only if its own configuration gives that a hub too, or is moving one there. Otherwise most hubs of the sender's region must send the same version.
Believing only the hubs that it knows would strand it once those have moved. An emptied hub gets no exception, since the others would then believe that.

`a_hub_that_a_lost_change_placed_does_not_spread_that_before_the_log_goes_on` and `hubs_that_have_moved_are_believed_together` hold the rule.
It costs a node that knows none of the running hubs a wait for a second one, or a start with `--join`.

## What is left

Two such hubs of one region still spread their configuration. A node that hears most of a region's hubs hears just what it would if it alone had been put back, and must then believe them.
Such a cluster has not been put back whole, and [the fault model](../../docs/operations/fault-model.md) says so.

A second reader rejected that as a proof. The cases look alike only while every hub that the node knows is silent, and it could then wait for one, or for `--join`. So this stays open.
Expected to fail: `two_new_hubs_are_not_believed_against_all_those_that_were_put_back`.
