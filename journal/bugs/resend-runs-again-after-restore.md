# A resend with no stamp ran again after a restore

## How it showed
An independent test of the known leads. An `add` of 100 was sent again after a restore, and gave 200.

## Cause
A restored cluster's dedup tables are empty. A stamp names its log, so a resend with one was refused, but nothing told of an id without one.

## Fix
The restore's entry carries [the former log](../former-log.md), with each client name's highest sequence. A gateway answers `too_old` to an id with no stamp that is no higher.

The names come from the backup's writes, and three kinds were still missed.

| missed | now |
|---|---|
| Names that had a token, in a cluster that has none | A name's hash has its holder in the low bits, so it is found under any. One holder's ids still refuse no other's. |
| All but the last 25,000 names | The former log says that it lacks some, and every unknown name with no stamp is refused. A second pass gives the known ones their highest sequences. |
| Writes that the retention had deleted before the first backup | Any name's highest sequence may be among them, so every id with no stamp is refused. |

The dedup tables have exactly the names that are needed, and would let fewer be refused. But they are in the certifiers and in every region's stripes, and no call reads them.

## Test
`test_a_request_with_no_stamp_does_not_run_again_after_any_number_of_restores` and `test_a_request_that_the_retention_has_deleted_does_not_run_again_after_a_restore`, in `testing/interop/test_restore.py`.
`no_id_runs_again_however_many_names_have_written_since`, in `crates/stores/src/archive/backup/tests.rs`. `a_name_that_had_a_token_is_known_without_one_but_not_under_another`, in `crates/model/src/former_log.rs`.

## Cost
It takes edition 2. A name that counted its writes and its transactions apart must go on from the higher of the two.
A cluster that is restored from a trimmed history takes no id without a stamp, ever; after over 25,000 names, it takes no new name without one. `restore` says so. Requests with no id, and the libraries' own ids, are not affected.
