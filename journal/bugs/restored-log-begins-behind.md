# A restored log began below positions that the old one had used

## How it showed
An independent test of the fixes to backups. A date had once been a day ahead. The old cluster acked a write three hours after its backup, and the restored one gave lower positions.

## Cause
Such a log's positions stay a day ahead of the date. The restore went by the date, or an hour past the backup's end.

## Fix
The date index shows how far positions lead the date, and the restore keeps that lead, plus the hour. If the history's own times are in the future, it leaps by 30 days' positions.

## Test
`a_log_whose_positions_lead_the_date_is_taken_to_have_kept_its_lead`, in `crates/stores/src/archive/backup/tests.rs`.

## Cost
One more reading of the date index. A lead that began after the last backup cannot be known.
