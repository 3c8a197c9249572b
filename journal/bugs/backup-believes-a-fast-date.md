# A backup whose last run fell while the date was ahead recorded no doubt

## Who found it
An independent test of the fixes to times, from reading the code.

## How it showed
The date leapt an hour ahead, and a backup ran over a minute later. Once that hour had passed, `restore --at-time` answered for a time in it, with the state from before the leap.

## Cause
A cluster takes a leap for an outage until its date goes back, and no run followed that.

## Fix
`backup` compares the cluster's date with its own machine's. If the cluster's is over a minute ahead and does not know it, every time so far is in doubt, until a later run finds that they agree.
If that machine has the same wrong date, nothing has contradicted it, and [nothing can notice](../times.md#wrong-dates).

Refusing every time just before a new timeline would need no second clock. But the backup cannot tell a leap from an idle night that ended in a restart.

## Test
`test_a_backup_doubts_a_date_that_is_ahead_of_its_own`, in `testing/interop/test_misdated_backups.py`.

## Cost
A backup that was last run from a machine whose clock is over a minute slow takes only `--at`, and a cluster that is restored from it refuses `at_time` for the restored history.
