# The console's search found no bytes

## How it showed
A trial of the console in a browser searched for `{"base64":"AP8="}`, as the page had shown it, and got no hit.

## Cause
Only JSON's scalars were read as values. The rest was text.

## Fix
That form is read as bytes.

## Test
`test_bytes_are_found_as_they_are_shown`, in `testing/interop/test_console.py`.

## Cost
None.
