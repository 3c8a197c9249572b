# Importing Parquet skips the nulls

## The problem
An export of 50,000 entities, each with 3 of 5,000 attribute names, took 0.7 s to write and 40 s to import. The same rows in JSON Lines took 0.8 s.
The library's row reader builds a named field for every column of every row, and the import reads a file twice.

## Options
| option | verdict |
|---|---|
| Skip the first pass. | It would halve the time, and lose the check that a damaged file writes nothing. |
| Read through Arrow. | It adds many crates, and its arrays still have a slot for each null. Not built. |
| Decode the run-length levels ourselves. | Only this is wholly free of the nulls, but it duplicates the library's page decoding. Not built. |
| **Read each flat column with the library's column reader, and merge the values by row.** | Chosen. The import took 3.3 s, on a busy machine and in the test profile. |

## What is left
The library still expands each null to a two-byte level, which is scanned once. Nested columns still go through the row reader; an export has none.
