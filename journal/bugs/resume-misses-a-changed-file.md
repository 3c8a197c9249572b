# A resumed import skips corrected rows

## How it showed
An independent test of import and export changed `held` to `sent` in a file, and kept its size and time. The rows that had been acked were skipped, and counted.

## Cause
The checkpoint was named for the size and the time.

## Fix
It is named for a hash of the contents. A file that was only touched now goes on.

## Test
`testing/interop/test_transfer.py`, `test_a_changed_file_of_the_same_size_and_time_is_imported_anew`.

## Cost
Each file is hashed before and after the import.
