# An import leaves an index overflowed for hours

## How it showed
An independent test of the stores imported three million rows into one shard. Counts and sorts still took 2 to 5 s after 13 minutes.

## Cause
A flush was paid for by later changes, and by 64 KiB for each fold. A quiet log has two folds a second, and the flush needed gigabytes.

## Fix
While there is an overflow, each second of log time pays as 65,536 changes would. That is done in the background, and never by the writer.

## Test
`what_a_bulk_load_left_in_the_overflow_is_flushed_soon_after_it_expires`, in `crates/stores/tests/index/ageing.rs`.

## Cost
An overflowed index rewrites up to 64 MiB more of its pages in a second, until it has flushed the overflow.
