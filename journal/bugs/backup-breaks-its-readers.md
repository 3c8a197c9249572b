# A backup's run made checks and restores call it damaged

## How it showed
Independent tests of backups, and of connectors. With a backup each second, 3 of 10 restores failed.

## Cause
A run deletes the date files and postings that it has merged, and a reader kept the manifest that it had begun with.

## Fix
A failed read counts only if the manifest is still the same afterwards. Otherwise the reader goes on with the new one, and a check skips the files that it has read. A local listing leaves out a file that has just gone.

A lock was not used, since readers may have no right to write. Nor are the dates read at the start: a busy year has more than fit in memory.

## Test
`a_backup_is_checked_and_restored_while_a_later_run_merges_its_files`, in `crates/stores/src/archive/backup/tests.rs`.

## Cost
Each manifest is read once more.
