# A snapshot's page token fitted any wider watch

## How it showed
An independent check of clients' records resumed a snapshot of `shipment/` with no prefix. It ended as if whole, without the earlier keys.

## Cause
A snapshot's tokens were made without their question, so only their last key had to match.

## Fix
They have it from edition 2, as a scan's do. It now also has the watch's share, and whether it is of one entity.

## Test
`testing/interop/test_watches.py`, `test_a_snapshots_page_fits_no_other_filter`.

## Cost
A few bytes more in edition 2's scan tokens. A token of edition 1 still fits any filter that passes its key.
