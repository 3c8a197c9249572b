# One misread row outvoted 99 of one cell

## How it showed
An independent test of import and the command line put a header with a comma above rows with semicolons. The one row with a decimal comma was stored as the entity `p99;2`. It was never released.

## Cause
To let a short table have a footer, no line of one cell was counted among the rows' lengths.

## Fix
Only those after the last row are left out, and only if no other delimiter would divide them.

## Test
`testing/interop/test_misread_files.py`, `test_rows_of_one_cell_are_not_outvoted`.

## Cost
A footer whose lines have another delimiter, and outnumber the table's rows, refuses the file. They have the form of such rows.
