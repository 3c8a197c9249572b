# A long search loses its values

## How it showed
An independent test of aged clusters paged a search with `attributes` for longer than the retention. It was `too_old` after 22 hits of 50.

## Cause
Its later pages held only the index at their position, and the values come from the key-value store.

## Fix
They hold that too.

## Test
`a_search_with_values_that_is_being_paged_holds_the_key_value_store_too`, in `crates/roles/tests/gateway/retention.rs`.

## Cost
The key-value store keeps old versions for such a search, as it does for a scan.
