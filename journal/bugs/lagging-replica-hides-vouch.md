# After a power cut, `status` advised rebuilding an intact region

## How it showed
All three regions lost power, and one stayed down. Another waited to be compared, as it should. But `status` said `Old disks` of one of its hubs, named `meridian rebuild`, and never named `meridian vouch`.
An operator who rebuilt would have lost the region's unmerged `regional` acks.

## Cause
That hub had lagged at the cut, so it had less of its log than another region. A leader would have caught it up, but a group that waits has none. And old disks were taken to explain the wait.

## Fix
A short replica is reported as old only if no other replica of its group has every known record and merely waits: for the other regions, or for its third member.

## Test
[`scale.rs`](../../crates/admin/tests/scale.rs): `a_replica_that_lagged_when_the_power_failed_is_no_reason_to_rebuild`.

## Cost
None. The replica's own log and metrics still say that it is short.
