# The console showed an old snapshot as the present

## How it showed
A trial of the console in a browser cut east off, and wrote through central. East's page showed the old value, with three stores that agreed, and no word of doubt.

## Cause
A region that is cut off serves its last snapshot, and the page said so only far from the answer.

## Fix
A look-up or a search has a note above it if its region was not open, or its node not healthy, when it was asked.

## Test
`test_answers_in_a_region_that_is_cut_off_are_said_to_be_old`, in `testing/interop/test_console.py`.

## Cost
None.
