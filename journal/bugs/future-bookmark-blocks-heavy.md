# future-bookmark-blocks-heavy

## How it showed
One transaction of 1 MiB, whose bookmark named a position far in the future, closed that size class of a gateway to every token for two minutes. About 90 closed all six classes.

## Cause
The gateway admitted the transaction, and it then held its share of the class while its pre-read waited for a position that never came. Any other slow pre-read held it in the same way.

## Fix
A transaction that reads anything waits for the region to reach its bookmark before it is admitted. So a forged bookmark no longer gets a read from the future into the log either.
A heavy transaction whose pre-read takes over 250 ms gives up its place, and queues again with what it has fetched.

## Test
`crates/roles/tests/gateway/heavy.rs`, `a_transaction_whose_bookmark_is_in_the_future_keeps_no_other_waiting` and `a_transaction_whose_pre_read_is_slow_makes_way_and_is_sent_when_that_ends`.

## Cost
A transaction whose bookmark is ahead of its gateway waits there, and not at the store. One with a slow pre-read pays for credit twice.
