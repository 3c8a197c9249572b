# With one replica, a restored disk led at once

## How it showed

With `replicas = 1`, a node that was restored from a backup, and knew it, committed another record under a number that it had used, and would have given `regional` acks on that fork.

A smaller case was argued beside it. On a file system with no time of birth, a second start with `--restored` could be taken for the original disk.

## Cause

A group of one starts registered, and only unregistered replicas were held back. And when it might not lead, the Raft library's own timer elected it all the same.

Without a time of birth, a disk's id was the inode of `node.stamp`. `--restored` writes that file anew, and a file system soon gives a freed inode back.

## Fix

Whether a replica may lead now depends on [its comparison](restored-region-forks-log.md), and not on its registration. A lone stripe replica waits for the sequencer too, and the library's timer never runs for a lone replica with no leader.

The id now also covers the time at which the file was written.

## Test

`a_group_of_one_does_not_lead_from_a_copy_that_it_has_not_compared` in [`restored.rs`](../../crates/replication/tests/replicas/restored.rs), and `it_waits_for_a_region_that_is_away_until_that_is_back_or_an_operator_vouches` in
[`restarts.rs`](../../testing/sim/src/restarts.rs). For the id, `an_owner_file_that_is_written_anew_has_another_id_though_its_inode_is_the_same` in [`folder/mod.rs`](../../crates/server/src/folder/mod.rs). It was not run on such a file system.

## Cost

With one replica in each of three regions, every restart of a hub is a whole group's, and waits for both other regions or for `meridian vouch`. A single node is ready a heartbeat later.
