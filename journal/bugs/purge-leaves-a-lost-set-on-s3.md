# A purge passed over the objects of a set that the log had lost

## How it showed
An independent test of erasure rolled a cluster back to before a reshard, so that the purged set got the lost set's numbers. `purge` exited with 0, and an object still had the value.

## Cause
The lost set's generation was set aside under the prefix of a role that the node runs, and the purge looked only under the others.

## Fix
Every generation of every role is judged by its own stamp. One of a lost set is clean through nothing, and only an operator deletes it, as with its twin on a disk. Before, such a generation was deleted unasked once its role had left.

## Test
[`test_purged_copies.py`](../../testing/interop/test_purged_copies.py): `test_a_purge_names_the_objects_of_a_set_that_the_log_has_lost`.

## Cost
In a cluster that has been purged, each look takes two more requests for each archive on the node.
