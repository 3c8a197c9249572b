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
