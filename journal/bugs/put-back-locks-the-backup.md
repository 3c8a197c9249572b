# A cluster that was put back could not extend its backup

## How it showed
An independent test of the operator's tools. A quiet cluster was put back to a snapshot that lacked no write. Every later backup failed as "malformed".

## Cause
The cluster had lost only empty folds, and used their numbers again. A recipient refuses a checkpoint whose fold is before its own.

## Fix
A backup drops its fold's number once the donor has been found to continue its writes. If no copy has reached the backup's position, the run asks the log whether that is lost, and so advises a new folder at once.

## Test
`a_cluster_that_was_put_back_and_lost_only_empty_folds_extends_its_backup`, in `crates/stores/src/archive/backup/tests.rs`.

## Cost
Nothing.
