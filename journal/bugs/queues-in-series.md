# A flood that passes two queues left the second stage idle

## How it showed

An independent review flooded a gateway, on a simulated clock, once [a call's waits were added up](refusals-come-late.md).

- Transactions with pre-reads were offered at three times what the log could take, and the stores were only a fifth faster than that. 54% of capacity was served over 9 s, and in one second nothing. With each wait limited apart it was 83%, and half in the worst second.
- Of [the longest texts](index-falls-behind.md#the-longest-texts), all 10 went in when 10 were offered in 10 s. When 500 were offered, 2 did.

## Cause

A queue that stands serves the calls that it was about to refuse, so they reach the next with almost no time left.

- A transaction holds its slot for only 250 ms of its pre-read. If that took longer, it queued for one again, behind newcomers. Those then held every slot for their own pre-reads, and lost them in turn.
- A text paid for its terms, and then waited for a permit. That takes a heartbeat even if nobody else wants one.

## Fix

Both are in [admission](../../crates/roles/src/gateway/admission/mod.rs). A light transaction that has its pre-read goes ahead of those that have not; tokens and sessions keep their turns. All of the capacity is then served.
A text that will need a permit keeps back a quarter of a second of its wait for that. Of the 500, 19 then go in.

## Test

In `crates/roles/tests/gateway/`: `transactions_that_wait_for_the_stores_and_then_for_the_log_keep_the_log_busy` and `more_such_texts_do_not_make_fewer_go_in`.

## Cost

A text of over 150,000 terms that waits for index credit is refused a quarter of a second sooner.
