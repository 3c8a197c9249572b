# A backlog took the other regions' p99 to the very edge of its bound

## How it showed

After some unrelated changes to the roles, the simulator's rejoin with slow stores failed: the others' p99 went from 54 ms to 82, where 1.5 times is allowed.
It was no accident of one seed. Seeds 1 to 6 gave 76 to 82 ms, and an independent review had already seen 83 on the code from before those changes.

## Cause

A backlog's [credit](../flow-control.md#a-backlog) settles where the longest queue is a little over its window, which was 10 ms. Stores that are kept that full add about 27 ms to a transaction's p99.

## Fix

The window is 8 ms. Over the same six seeds that gave 73 to 77 ms. A smaller burst, and more patience with the slowest voter, were tried and changed nothing.
A window of 9 ms with slower probing gave 76 and 79 ms on the test's two seeds, where this gives 76 and 77 with one constant fewer.

The margin is still small, and it cannot be widened this way: at 5 ms the p99 is 71 to 73, but the merge takes up to 58 s, where 50 are allowed.

## Test

`testing/sim/tests/rejoin.rs`: `it_slows_for_the_stores_that_transactions_read`, unchanged.

## Cost

Where stores are the bottleneck, the simulated merge takes 44 to 50 s, and took 40 to 44. With room to spare it takes 5.6 s, as before. It has not been measured on real processes.
