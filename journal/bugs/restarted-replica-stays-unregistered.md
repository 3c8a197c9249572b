# A restarted stripe replica is never registered

## How it showed
Two of 20,000 fresh seeds hung, on 26c826e2. Neither lost data or answered wrongly. In both, a replica restarted at about the time that its neighbour's bad disk was taken in. They looked like one bug, and were two.

## An ack that nobody asked for again
In seed 9102504, one replica was being refilled when a second restarted. The first acked the second's registration while it was still `Empty`, so that ack counted for nothing. It then became `Registered`.
But the leader saw that it had acked the last record, and sent it nothing more. The stripe had no other writes, so the registration never committed.

The library used to send such a record again and again, and so hid this. Since a leader sends its own appends, nothing is sent twice.

**The fix.** A leader asks again whenever a follower has not acked the last record *in its present state*. That also covers a follower that has been vouched for since its ack, so the special case for that is gone.

## A registration that was not yet on disk
In seed 9103923, an old disk was registered, said so, and crashed before it had synced the note of that. It came back looking old again, and had no vote. Its neighbour had restarted on its word, so the group had no quorum.
An operator who waited for `/readyz` could meet this, if the first machine lost power within moments.

**The fix.** A replica that had been empty already waited for that sync. Now every restarted one does. It costs one sync for each restart.

## A claim that came late
The runs that move roles found a third. A boot's first messages carry a claim that does not list it yet. One arrived after that boot had been registered, so a follower took the disk for one that had missed a boot, and told it so.
Followers seldom talk, so it was never told otherwise, and it refused the operator's word. A registration now never fences off the boot that it names, as the module's own comment had said.

## Tests
Each has a story in `crates/replication/tests/replicas/old_disks.rs`, which failed before its fix. Our first try at the first story passed without it: it waited so long that the leader stepped down, and the election cured the fault.
