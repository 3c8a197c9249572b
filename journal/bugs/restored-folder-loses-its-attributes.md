# A restore into a started folder dropped the backup's attributes

## How it showed
An independent test of the operator's tools. A bare `start` had run in the folder, with no write. After `restore --dir`, a plain write could overwrite a transactional attribute.

## Cause
The backup's attributes went only into a new cluster file.

## Fix
A folder whose cluster has other attributes is refused, unless the command names attributes itself. Any restore warns of each attribute that stops being transactional.

## Test
`test_a_folder_that_was_started_without_the_backups_attributes_is_refused`, in `testing/interop/test_restore.py`.

## Cost
Nothing.
