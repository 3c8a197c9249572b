# A backup joined two branches of the log

## How it showed
An independent test of the known leads. After a trim, a reshard and a disk that was put back, a backup restored one container in two slots.

## Cause
A shard that is built from trimmed ones has no checksum of its whole history. The lack of one was taken for a match.

## Fix
Without a checksum, the log must confirm the shard's end, as it does a bookmark's point. It is asked after the donor has taken its checkpoint.

It is also asked about the shard's last write on each earlier timeline. If it has the end but not one of those, the backup was joined before this fix. The run then notes the position in `backup.json`, and `--check` and `restore` refuse what comes after. Without the cluster, a join looks like any election.

## Test
`test_an_archive_with_no_checksum_extends_no_backup_of_a_lost_branch`, in `testing/interop/test_backup_faults.py`; `a_backup_that_mixes_two_histories_restores_only_the_first`, in `crates/stores/src/archive/backup/tests.rs`.

## Cost
A few reads for each such shard. Such a backup cannot be extended while the log has no quorum; one in a new folder can be made.
