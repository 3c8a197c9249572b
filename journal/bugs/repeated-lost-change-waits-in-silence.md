# A reshard or an index that the log had lost waited in silence when it was repeated

## How it showed
An independent test of the operator's tools put the log back to before an `index add`, and ran that again. No copy became ready, and `status` said `Healthy`.

## Cause
The new set had the lost one's numbers and stamp, so it opened that folder, which was ahead of the log. `status` took `unconfirmed` for a usual part of being built.

## Fix
`status` and the waiting command name such a copy if it has more folds than a hub, and ends on a timeline which that hub has left. The operator empties it, as any store that is newer than its log.
It is not set aside by itself: with the same stamp, nothing on its node tells it from a copy whose log is yet to be put right.

## Test
`a_new_shard_that_is_unconfirmed_is_a_problem_only_if_its_folder_is_of_a_lost_branch`, in `crates/admin/tests/scale.rs`.

## Cost
None. A log that has taken no write since it was put back names the copy only once it has as many folds.
