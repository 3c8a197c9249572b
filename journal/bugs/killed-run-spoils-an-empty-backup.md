# A killed run spoiled the finished backup of an empty cluster

## Who found it
An independent test of the fixes to backups, from reading the code.

## How it showed
The next run began to copy a trimmed base, and was interrupted. The backup then "restored no position".

## Cause
A shard starts where its base does, and that was past the summary's position, 0.

## Fix
A backup through position 0 starts there, whatever its shards have gained since.

## Test
`a_run_that_ends_inside_a_trimmed_base_leaves_an_empty_backup_whole`, in `crates/stores/src/archive/backup/tests.rs`.

## Cost
Nothing.
