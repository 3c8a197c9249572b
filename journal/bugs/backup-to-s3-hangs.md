# A backup or a check on S3 hung after about a hundred requests

## How it showed
An independent test of the fixes to backups. A first backup of 32 shards hung before its summary, which was new. `--check` hung on a backup of 31 runs, as it does in 0.2.0 after 42 (check-on-s3-hangs).

## Cause
Requests to S3 block their thread. Inside a Tokio task they use up its cooperative budget, which only a yield renews.

## Fix
Every request, and each step of a listing, is made outside that budget.

## Test
`a_task_may_wait_for_any_number_of_requests_without_yielding`, in `crates/stores/src/s3/tests.rs`.

## Cost
Nothing.
