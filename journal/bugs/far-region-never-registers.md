# Under load, a distant region that restarted never voted or opened again

## How it showed

West was 800 ms from the others, and east had 500 transactions a second. After a restart west's hubs stayed
unregistered, and it refused calls, until the load stopped.

## Cause

A leader registered a member only within 200 records of its commit index. An ack is a round trip old, and the near
regions commit up to 333 folds a second. A member whose gate or disk was 600 ms late was never that near either.

## Fix

A member is also registered once it has acked all that the log held when its boot was first seen. That is safe at any
distance, since it counts only when it has synced the registration. The same limit kept a leader from handing over to a
distant member, and now allows for the round trip.

## Test

`testing/sim/src/progress/recovery.rs`: `a_distant_region_is_registered_under_load` and
`a_region_whose_gates_are_late_is_registered_under_load`. The hand-over has no test of its own.

## Cost

None.
