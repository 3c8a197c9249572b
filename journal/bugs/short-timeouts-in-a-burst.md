# The first second of a burst with short timeouts is mostly wasted

## Who found it
[Runs of the rules of overload against their absence](../rules-against-their-absence.md#on-processes).

## How it showed
Nine nodes on two cores were offered three times their capacity, with timeouts of 300 ms. The first second served 16 to 58% of the capacity, and thousands of calls ended as `unknown`.

## Cause
By reading, gateways shed only once they have measured a queue. The calls that they let in before that wait for longer than their timeouts, and take the cores all the same.

## Not fixed
No fix has been tried.

## Test
Expected to fail: [`one_shared_core_serves_most_of_its_capacity_in_the_first_second_of_such_a_burst`](../../testing/sim/src/progress/bursts.rs). On two seeds it served 31 and 37%, where the aim is 80.
