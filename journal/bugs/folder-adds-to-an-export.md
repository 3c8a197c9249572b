# A folder's name adds to an export

## How it showed
An independent attempt to break the fixes of import found it. An export in `day=2027-01-09/` gave every entity the attribute `day`. 0.2.0 did not.

## Cause
Every file was taken for part of a partitioned table.

## Fix
A file that `export` wrote takes nothing from folders. The writer's name tells, since pyarrow keeps the metadata when it partitions an export.

## Test
`testing/interop/test_misread_files.py`, `test_folders_add_to_an_export_only_once_it_is_partitioned`.

## Cost
None. A copy by another tool still takes the column, with a note.
