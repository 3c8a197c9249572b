# A call of many writes stayed unknown, however often it was resent

## How it showed

An independent test of the client libraries sent 1,000 writes with a saved id, under a token's rate of 100 a second. After eight sends only 500 to 600 had run.

## Cause

Each resend began again with the first write, and spent the token's allowance on writes that had their acks. Rust kept no results between sends. The others kept them, but reopened every regional ack.

## Fix

Rust's prepared request keeps its results while any is unknown. In all four, regional acks are reopened only once the whole call has been answered.

That alone would have reported acks that a rollback had voided meanwhile. Such a loss makes the client's bookmark invalid, so nothing goes on until the caller forgets it. The acks are therefore also reopened after that.

## Test

`test_many_writes_that_are_admitted_only_in_part_are_settled` and `test_regional_acks_are_sent_again_once_the_bookmark_has_been_forgotten` in `testing/interop/test_doubt.py`.

## Cost

Rust copies the results of many writes once more. A new process knows no results, so one that restarts after each timeout still needs a timeout that covers the call.
