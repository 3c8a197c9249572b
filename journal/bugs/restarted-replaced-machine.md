# restarted-replaced-machine

## How it showed

A machine was replaced, and its successor helped to commit a record. Another member then came back with an old disk, and the replaced machine was restarted. With the third member
they overwrote that record, though only one of the members' own disks was bad.

## Cause

[A registration](../replaced-machines.md) fenced off only a process that said it was registered. Restarted, the old machine said that it was not, and counted as its member's possibly old disk.

## The first fix

A registration also names the disk. An unregistered process says which disk it is on, and which it was on when it was last registered. If its member has been registered on any other since,
it counts for nothing, and unlike an empty replica it proves nothing. That lasts until a registration of its own has *committed*, which takes both other members. A deposed leader could otherwise
propose one, and count the old machine towards it. It is heard only while its successor is silent.

It left two cases, which we thought impossible to fix within the promises. One is if the successor is a clone of the whole disk, and was not started with `--restored`. The old machine then has the same disk id. The group sees one member that is behind its last registration,
and another that has restarted. It sees exactly that when the first has been put back to a snapshot and the second has only lost power, which is one bad disk, and which promise 19 requires it to get through. Going on loses a record
in the first case, and stopping breaks the promise in the second. The first has two old disks in the group's three places, which is more than is promised; so it goes on.

Refusing every disk that is older than its member's last registration would make the other choice, and stop a group for [any old disk beside a restart](earlier-disk-stops-its-group.md). That was not built. A machine's own identity does not
tell the cases apart: a clone has the same `machine-id`, a container a new one at each start, and a snapshot may be put back on any machine.

The other is if the old machine comes back emptied. The group then sees just what it sees when a member's only disk has been lost and another
member has lost power. One that comes back with `--restored` is still fenced: [a rule that let it count](earlier-disk-stops-its-group.md) lost the record, and was taken out.

## Fix

Promise 19 yielded. [A disk that missed a boot has no vote, and an empty one proves nothing.](../missed-boots.md)

## Test

[`crates/replication/tests/replicas/replaced.rs`](../../crates/replication/tests/replicas/replaced.rs): `a_replaced_machine_has_no_vote_after_a_restart_either`,
`a_restarted_machine_takes_its_place_back_only_from_a_successor_that_is_silent` and `a_successor_counts_after_a_power_cut_even_if_it_has_been_moved`.
`an_emptied_machine_that_was_replaced_helps_to_overwrite_nothing` is the second case. The exhaustive model has both.

## Cost

One old or empty disk beside a restart [stops its group](earlier-disk-stops-its-group.md) until an operator vouches.
