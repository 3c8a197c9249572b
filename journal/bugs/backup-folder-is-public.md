# Any local user could read a backup

## How it showed
An independent test of PostgreSQL and S3 noticed that a backup's folder had mode 0755, where a node's has 0700.

## Cause
It was created with the default mode.

## Fix
`backup` creates it with 0700. As with a node's, a folder that already exists keeps the mode that its owner gave it.

## Test
`test_a_backups_folder_is_as_private_as_a_nodes`, in `testing/interop/test_privacy.py`.

## Cost
A job that copies backups as another user needs to be given access.
