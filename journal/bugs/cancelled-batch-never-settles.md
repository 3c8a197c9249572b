# A cancelled batch was unknown for ever

## How it showed
An independent test of the clients cancelled Python's `settle` of `prepare_write_many` as a client's first call. It was never written, and every later `settle` raised `Unknown`.

## Cause
Its writes were marked as in doubt before their stamp had been fetched. A write in doubt is never given a stamp, and a gateway refuses one that has none.

## Fix
They are marked when their request is built, as a single write is. Go and Rust already mark theirs only for a send.

## Test
`test_a_batch_that_is_cancelled_before_it_has_a_stamp_can_be_settled`, in `testing/interop/test_settling.py`.

## Cost
None.
