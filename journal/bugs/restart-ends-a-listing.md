# A restart ends a listing that was keeping up

## How it showed
An independent test of the four stores paged a search every 50 s, and restarted its index as the listing turned five minutes old. The next page was `too_old`.

## Cause
A store forgets its readers in a restart, and waited for them only if it had already been holding its horizon.

## Fix
A key-value store or an index that starts with data holds its horizon for one lease.

## Test
`a_listing_that_was_still_young_at_a_restart_is_waited_for_but_not_for_ever`, in `crates/stores/tests/replica/readers.rs`.

## Cost
Old versions are kept for two minutes longer after a start, if there is room.
