# Transactions stay slow for over five seconds after a burst

## Who found it
[The runs that checked the collapse of commits](commits-collapse.md).

## How it showed
One run of conditional transactions in four had not recovered 12 s after its burst. A simulated story missed its limit of 3 s on two of eight other seeds.

## Cause
Not traced. In the simulator it takes callers that heed the level and back off. With callers that ignore it, the same core was normal within 2 s.

## Not fixed
No fix has been tried.

## Test
Expected to fail: [`a_busy_shared_core_is_back_to_normal_five_seconds_after_a_burst`](../../testing/sim/src/progress/bursts.rs). It is not known whether this is the cause that was seen on processes.
With half the capacity offered afterwards, recovery took 4 to 5 s. The older story, `and_after_one_of_seven_seconds`, met its limit on each of seeds 2 to 13, so it cannot show the bug.
