# A joined file with another delimiter made false keys

## How it showed
An independent test of the clients and connectors found it. Under `id,kg` and then `id;kg`, the row `p2;1,5` became the entity `p2;1`.

## Cause
Later headers were sought only by the first one's delimiter.

## Fix
A line that is too short for a row refuses the file if another delimiter sets off one of the header's names in it.

## Test
`testing/interop/test_misread_files.py`, `test_a_file_with_two_readings_is_refused`, in the cases `joined-with-another-delimiter` and `joined-with-quotes-and-tabs`.

## Cost
None for a valid file.
