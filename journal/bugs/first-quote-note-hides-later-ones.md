# One note on quotes hides the others

## How it showed
An independent attempt to break the fixes of import found it. Two ditto marks swallowed a row, and the only note was about an earlier, sound address.

## Cause
A file kept one remark on quotes and one on headers. Spaces after its commas made the swallowed row pass for an address.

## Fix
Lines that look like rows refuse the file if the closing quote follows a delimiter, as a ditto mark does. Each kind of doubt has its own note, the gravest first, which lists ten rows and counts the rest.

## Test
`testing/interop/test_misread_files.py`, `test_a_file_with_two_readings_is_refused`, in the case `ditto-after-a-space`, and `test_no_doubt_hides_a_later_one`.

## Cost
Up to four such notes for a file.
