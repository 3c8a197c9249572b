# restarted-replaced-machine

## How it showed

A machine was replaced, and its successor helped to commit a record. Another member then came back with an old disk, and the replaced machine was restarted. With the third member
they overwrote that record, though only one of the members' own disks was bad.

## Cause

[A registration](replaced-machines.md) fenced off only a process that said it was registered. Restarted, the old machine said that it was not, and counted as its member's possibly old disk.

## Fix

A registration also names the disk. An unregistered process says which disk it is on, and which it was on when it was last registered. If its member has been registered on any other since,
it counts for nothing, and unlike an empty replica it proves nothing. That lasts until a registration of its own has *committed*, which takes both other members. A deposed leader could otherwise
propose one, and count the old machine towards it. It is heard only while its successor is silent.

**No fix is possible** if the successor is a clone of the whole disk, and was not started with `--restored`. The old machine then has the same disk id, and sends exactly what the successor would
after being put back to a snapshot. The group must count that one, to get through a power cut with one old disk. Refusing every disk that is older than its member's last
registration would close this, but would stop a group for [any old disk beside a restart](bug-earlier-disk-stops-its-group.md). And a machine's own identity is no help: a clone has the same `machine-id`, and a container a new one at each start.

## Test

[`crates/replication/tests/replicas/replaced.rs`](../crates/replication/tests/replicas/replaced.rs): `a_replaced_machine_has_no_vote_after_a_restart_either`,
`a_restarted_machine_takes_its_place_back_only_from_a_successor_that_is_silent` and `a_successor_counts_after_a_power_cut_even_if_it_has_been_moved`.
Expected to fail: `nor_has_one_whose_whole_disk_was_cloned_for_a_successor_that_was_not_told`. The exhaustive model does not have this rule.

## Cost

A member that is started from a snapshot of an *earlier* disk of its own looks the same as a replaced machine. If another member restarts before it has been taken in, the group has no leader until
it is started with `--restored`: see [earlier-disk-stops-its-group](bug-earlier-disk-stops-its-group.md). New versions of the `peer`, `records` and `checkpoints` formats.
