# An idle index drops a paged search after five minutes

## How it showed
An independent test of the stores paged a search every 20 s, after a million writes. It got `too_old` after 320 s, with 16 writes since its first page.

## Cause
A position was held only while all the recent changes took under half of their memory. A flush waits for three quarters, so an index could rest between the two, and hold nothing.

## Fix
Only the changes after the held position count, as the guide says. Those before it can be flushed whenever the room is needed. Their memory is estimated from their number.

## Test
`a_listing_is_held_however_many_changes_came_before_its_first_page`, in `crates/stores/tests/index/ageing.rs`.

## Cost
None.
