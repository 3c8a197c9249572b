# Commits collapse in a flood of transactions with short timeouts

## How it showed

An independent review offered one gateway 3,000 transactions a second, each with a timeout of 500 ms, on a simulated clock. Its log took 1,000 a second, and reported no queue. After the first second, no verdict came in time.
The same happened with timeouts of a second, if verdicts came in bunches 300 ms apart or pre-reads were slow. With the default of 5 s it did not. It has not been tried with real processes. No answer is wrong.

## Cause

By reading: a gateway [limits its transactions in the log](../crates/roles/src/gateway/limit.rs) by how long their verdicts take. One that times out frees its slot, though the log still has it, and its verdict is not measured.
So once the log is a whole timeout behind, the limit hears of no delay, and grows.

## Not fixed

No fix has been tried. A timeout could count as a delay, but so would every one in an election, and each fault would then be followed by a slow start. That needs runs with real processes.

## Test

`a_flood_of_transactions_with_short_timeouts_is_served_too`, in `crates/roles/tests/gateway/overload.rs`, is expected to fail.

## Cost

None.
