# A failed page erased the console's hits

## How it showed
A trial of the console in a browser killed the node and pressed More. Only the error was left.

## Cause
The error replaced the whole list.

## Fix
It is shown under the hits, and More can be pressed again.

## Test
`test_hits_stay_when_their_next_page_fails`, in `testing/interop/test_console.py`.

## Cost
None.
