# A drained replica is not given back while a disk hangs

## How it showed
An independent test of changing machines hung one replica's syncs while another of its group drained. The region acked nothing for the 75 s that were tried, and `vouch` did not help.

## Cause
A replica that cannot sync still reports that it is refilled, so its group counts as whole.

## Not fixed yet
The steward could give the role back once the group's commit index has stood still. But the move is then queued again, and would drain at once beside the same disk, since the two sound replicas commit.
A report does not say how far a replica has synced, and adding that changes a format.

## Test
`a_drained_replica_is_given_back_while_its_group_commits_nothing`, in `crates/steward/src/tests/waits.rs`. It is expected to fail.
