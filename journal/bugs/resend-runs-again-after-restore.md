# A resend with no stamp ran again after a restore

## How it showed
An independent test of the known leads. An `add` of 100 was sent again after a restore, and gave 200.

## Cause
A restored cluster's dedup tables are empty. A stamp names its log, so a resend with one was refused, but nothing told of an id without one.

## Fix
The restore's entry carries [the former log](../former-log.md), with each client name's highest sequence. A gateway answers `too_old` to an id with no stamp that is no higher.

## Not fixed yet
The names come from the backup's writes. So a name is unknown if the retention had deleted all of its writes before the first backup, or if 25,000 other names have written since. The archive does not say which ids had stamps, so those count too.

The dedup tables have exactly the names that are needed. But they are in the certifiers and in every region's stripes, and no call reads them. Refusing every unknown name without a stamp was the other choice: it would stop `--id`, for good, in any cluster that had a retention.

## Test
`test_a_request_with_no_stamp_does_not_run_again_after_any_number_of_restores`, in `testing/interop/test_restore.py`. `test_a_request_that_the_retention_has_deleted_does_not_run_again_after_a_restore` is expected to fail.

## Cost
It takes edition 2. A name that counted its writes and its transactions apart must go on from the higher of the two.

A secured cluster's names begin with their holder's, so an unsecured cluster that is restored from it does not recognise them. That has no test yet.
