# An empty backup was outrun by the retention in silence

## How it showed
An independent test of the operator's tools. A backup first ran on an empty cluster. The next run came after a trim, and exited with 0 without that history.

## Cause
A shard at position 0 asks for everything, as a first run does, and takes a trimmed base as its start.

## Fix
That run finishes the backup, since the old one holds nothing to keep. It then exits with 1, once, and says where the backup starts.

## Test
`test_an_empty_backup_that_the_retention_outruns_says_so`, in `testing/interop/test_backup_faults.py`.

## Cost
Nothing.
