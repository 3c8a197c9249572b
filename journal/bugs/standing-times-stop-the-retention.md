# `status` did not say that the retention had stopped

It was a lead from a review of the fixes to times.

## How it showed
While times stand still, the archive's date does too, so no more history expires. After a date that was a year ahead, that lasts a year. `status` spoke only of `at_time`.

## Cause
History must be [old by both clocks](clock-deletes-history.md), and the archive hears only entries' times.

## Fix
The finding on times says so, in a cluster that has a retention. Deleting by log time alone meanwhile was turned down: no one clock may delete history.

## Test
`test_a_restore_from_before_a_leap_leaves_its_doubt_behind`, in `testing/interop/test_misdated_backups.py`.

## Cost
None. The history is still kept until the date has caught up.
