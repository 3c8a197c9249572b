# `status` blamed the other regions for an empty disk

## Who found it
A test of power loss on real processes, in five runs of seven. One run of 0.2.0 did not show it.

## How it showed
A region restarted whole with one empty disk, and waited, as it must. `status` said to bring back the other regions, which were all up, and did not mention the missing replica.

## Cause
[Every comparison had become provisional](late-lost-branch-displaces-new-acks.md), until the group's leader has a new record copied. A provisional replica said that it was uncompared, which hides a group that is short of a quorum. Such a group has no leader.

## Fix
A replica that has been compared, and is not registered, says the latter.

## Test
[`restoring.rs`](../../crates/cli/tests/processes/restoring.rs): `a_region_that_restarts_beside_an_empty_disk_does_not_blame_the_other_regions`.

## Cost
None.
