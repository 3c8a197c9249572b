# A late summary set a backup on S3 back

## How it showed
Independent tests of backups, and of connectors. An earlier run's put of `backup.json` landed after a later run had finished, and a restore had 100 of 200 entities.

## Cause
Manifests were conditional puts, but the summary was a plain one.

## Fix
It is replaced by compare-and-swap, and only by one that is no earlier. A run that loses the swap reads the file again, so one that has been overtaken succeeds, and reports the later position.

The first try retried only on a failed condition. The library does not repeat a conditional put that times out, as it does a plain one, so one slow put failed the run.

## Test
`test_a_late_summary_does_not_set_a_backup_on_s3_back`, in `testing/interop/test_backup_faults.py`.

## Cost
One more GET for each run.
