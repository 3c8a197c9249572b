# A Python watch of an enum member gives nothing

## How it showed
An independent test of the clients and connectors used a member of a `(str, Enum)` as a prefix. Writes and scans took it, but a watch passed every matching entry, and so `find_in_stream` denied a commit.

## Cause
A watch's filter goes in the URL, through `str()`, which gives the member's name. Other calls go through JSON, which gives its value.

## Fix
The watch takes the string's own value. Anything that is no string is a `TypeError`.

## Test
`testing/interop/test_client.py`, `test_a_watch_goes_by_the_value_of_a_key_that_is_an_enum`.

## Cost
None.
