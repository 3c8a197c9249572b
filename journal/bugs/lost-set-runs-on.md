# A store of a lost set ran on in place of the log's

## How it showed
A reading of [an earlier fix](lost-change-stops-a-later-one.md) found it. A node started with a lost configuration, in which `index/1` was of one attribute, and then adopted the log's, in which it was of another. It kept the lost index open under that name.

## Cause
A role went on running if the new configuration had its name. Its folder's stamp is checked only when it opens.

## Fix
A role goes on only if its stamp would be the same. Otherwise it is retired and started as a new one, which sets the folder aside.

## Test
`a_store_of_a_lost_set_stops_when_the_log_has_given_its_number_to_another`, in `crates/cli/tests/processes/configuration.rs`.

## Cost
None.

## Before the node has heard of the log's configuration
For about a second after its start the lost store still ran. If it had saved nothing of the lost branch, its stripe confirmed it, and it could answer for the wrong buckets or attributes, seed a sibling, or let the log be trimmed.

A store of any set but the founding one now counts as `unconfirmed` until most of its region's hubs have attested its node's very version. One hub would not do, since the node may have that hub itself.
The founding sets have the same shape on every branch, so they wait for nothing. The others answer up to a second later after a start.

Test: `a_store_of_a_later_set_answers_nothing_until_its_configuration_is_confirmed`, in `crates/stores/tests/replica/replay.rs`.
