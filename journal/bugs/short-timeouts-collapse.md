# Commits collapse in a flood of transactions with short timeouts

**Since [the one flow control](../reported-capacity.md):** fixed. The hubs' queue is held to 120 ms, and a call waits for at most a third of its timeout. `a_flood_of_transactions_with_timeouts_of_300_ms_is_served` passes. The rest of this page describes the code before it.

## How it showed

An independent review offered one gateway 3,000 transactions a second, each with a timeout of 500 ms, on a simulated clock. Its log took 1,000 a second, and reported no queue. After the first second, no verdict came in time.
The same happened with timeouts of a second, if verdicts came in bunches 300 ms apart or pre-reads were slow. With the default of 5 s it did not. It has not been tried with real processes. No answer is wrong.

## Cause

A gateway limits its transactions in the log by how long their verdicts take. One that timed out freed its slot, though the log still had it, and its verdict was not measured.
So once the log was a whole timeout behind, the limit heard of no delay, and grew. The log's queue then grew too, for every caller.

## Fix

A gateway [remembers](../../crates/roles/src/gateway/admission/mod.rs) a light transaction that has timed out, for up to 5 s from when it was sent, and measures its verdict like any other. So a fault teaches it no more than it did with the default timeout.
That alone cured timeouts of 400 ms or more. Shorter ones still freed their slots faster than the log worked. So such a transaction also keeps its slot until its verdict, or until a second after it was sent.

In the same flood, 750 and then 500 of the log's 1,000 a second are served, and all of them from the third second. With timeouts of 20 ms, the log stays under half a second behind. Those are on a simulated clock too.

## Not fixed

The limit aims at a delay of two round trips and 200 ms, and allows 150 slots more. A flood whose timeouts are shorter than that delay still gets no verdict in time, though the log works at its full rate. Aiming at the callers' own timeouts would let
one impatient caller lower everybody's limit. Refusing those that cannot be served in time is done only while calls are being refused already. We have tried neither.

## Test

In `crates/roles/tests/gateway/overload.rs`: `a_flood_of_transactions_with_short_timeouts_is_served_too`, `and_goes_on_being_served_from_its_fifth_second` and `callers_who_give_up_at_once_do_not_fill_the_log`.
`and_so_is_one_whose_timeouts_are_shorter_than_the_queue_that_is_aimed_at` is expected to fail.

## Cost

A gateway keeps up to 24,000 more ids. After a lost message or leader, the slots of callers with short timeouts stay taken for up to a second.
An independent review found that a flood with timeouts of 200 or 300 ms used to get about 20% or 60% of the log's rate in time, by waves, and now gets none. Another token's calls beside it are served more evenly.
