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

`a_hub_that_a_lost_change_placed_does_not_spread_that_before_the_log_goes_on` and `hubs_that_have_moved_are_believed_together_once_a_former_one_agrees` hold the rule.

## Two such hubs

Two new hubs of one region still spread their configuration, though every node that had been put back was running. A second reader of this file noted that a node could ask those.
On real processes, after two of three machines had been removed, all three that were put back took the lost retention. None does now.

A node that hears only new hubs asks every hub's node that it knows of. It believes most of a region's new hubs once:

- a node that it knows as a hub's has sent the same version; or
- that version has *removed*, or never had, all the others that it knows as hubs of that region, and each has left its question unanswered for 10 s.

Tests: `two_new_hubs_are_not_believed_against_all_those_that_were_put_back`, and the two after it.

It costs only a node that finds the later configuration on no hub's node that it knows, in any region. That waits 10 s. If one of those is dead and has not been removed, it waits for `node remove`.
If one runs with an old disk too, it waits until that is stopped: two such nodes are just what a cluster that is being put back looks like. `status` names the node in both cases, and says what to do.

A second reader found that the first version said nothing in the second case, and waited for ever for hubs that only a lost change had added. Test: `a_node_does_not_wait_for_hubs_that_only_lost_changes_added`.

## The lost changes can still return, but delete nothing

The lost changes removed those machines, and one node is put back and started over 10 s before any of them. It hears just what it would if it alone had an old disk, and they were gone for good.
So it must take up the lost configuration. These are the ways of refusing that were considered:

| option | why not |
|---|---|
| Wait for a known hub, or for an operator, however long. | It closes this, which is outside the fault model, and breaks promises 19 and 22 inside it. A region that was away while another's machines were replaced would never rejoin that one while the third is down: `a_region_that_was_away_learns_the_configuration_from_nodes_that_it_never_knew`. Nor would an emptied node of a region whose other two machines are new. |
| Let any known hub with an older version object. | The same region's own hubs would. |
| Always ask the seed of `--join`. | The flag stays in service files, and the seed may be a node that was not put back. |

What can be prevented is the harm. Of all the changes, only a retention deletes data with no further evidence: a move deletes a folder only once its heirs are refilled. So a retention now counts only if the log has it.

- A hub attests no version that is ahead of its log and has another retention. An archive or a stream ages its history only through a time that most of its region's hubs have attested.
- The merger's leader knows every change that the log has. If its node has another retention, it commits the log's again, ahead of any other change. Otherwise the next amendment would have carried the lost one into the log, and until then the node would never have been confirmed.

Attesting no version at all that is ahead of the log would be simpler. But after a blackout the log may need a move that only another hub knows of, and a recall is never in the log.

Tests: `a_hub_that_was_put_back_attests_no_retention_that_its_log_lacks`, which replaces the expected failure, and `a_retention_that_the_log_has_lost_deletes_nothing_though_every_node_has_it`, on real processes.

A region in which most hubs were not put back still has the later log, with its retention, and trims by that. It has not been put back in any sense that a node could see.
