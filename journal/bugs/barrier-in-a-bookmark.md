# A bookmark that covered no lost write was refused as lost

## How it showed

In an independent check, four clients got `invalid` after a region had been destroyed and rebuilt: their bookmarks were said to cover lost `regional` writes. None of them had lost any.

## Cause

A gateway that is asked about a position that it has not heard of sends a barrier through its region's log, and waits for that block to be folded. It did so by adding the block to the caller's bookmark.
A read at a named position, or a resend, could be answered before then: once the position had arrived, or the region knew that it was cut off. The answer's bookmark kept the block, which could be lost with the region.

## Fix

The call itself remembers the barrier's block, and the bookmark is left as it came.

## Test

`no_answers_bookmark_depends_on_a_barrier_that_has_not_been_merged`, in `crates/roles/tests/gateway/positions.rs`, has both ways to an early answer.

## Cost

None.
