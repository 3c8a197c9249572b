# The console's search terms moved to other fields

## How it showed
A trial of the console in a browser typed two terms and ran `index add`. They then stood in other fields, and found nothing.

## Cause
The page reuses elements by their place, and what has been typed stays with the element.

## Fix
Terms and the focus are put back by each field's label.

## Test
`test_search_terms_keep_their_fields_when_an_index_is_added`, in `testing/interop/test_console.py`.

## Cost
None.
