# A backup lost its time, and `--at-time` refused every time

## How it showed
An independent test of backups. One run while no gateway answered, or just after a restart, was enough.

## Cause
The summary's time came from a gateway's status, and replaced the old one even if there was none.

## Fix
A run waits for a gateway, and keeps the greatest of the old time, the gateway's and that of the last entry. Opening a backup applies the last of those too, which mends the summaries that have none.

## Test
`a_summary_with_no_time_takes_one_from_the_last_entry`, in `crates/stores/src/archive/backup/tests.rs`.

## Cost
Opening a backup reads one file of its date index.
