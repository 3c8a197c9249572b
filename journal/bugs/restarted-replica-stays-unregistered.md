# A restarted stripe replica is never registered

## How it showed
Two of 20,000 fresh seeds hung, on 26c826e2. Neither lost data or answered wrongly. In both, a replica restarted at about the time that its neighbour's bad disk was taken in.

- **9102504.** One replica's disk is emptied, and a second restarts 0.7 s later. The first is registered, and the group has a leader and goes on. The second stays unregistered and not backfilled, though it has fed every fold. So the group has no spare.
- **9103923,** in one region. A replica comes back with an old disk and is registered. Within half a second it and the leader restart. It is then superseded again, the other is unregistered, and the group has no leader.
  The simulator's operator does not vouch. We have not established whether this is a wait that promise 19 allows, which that operator fails to see, or a refusal of a good disk.

## Not fixed yet
The causes are not traced, and no fix has been tried. Nor is it known whether they are one bug, or whether 953ad49e has either: its seeds draw other runs.

## Test
Both seeds are in `testing/sim/tests/seeds.rs`, and are expected to fail. A change to a role may redraw them, so each needs a story of its own.
