# A restarted replica that was short of room never counted in full

## How it showed

In a review of [second-wipe](second-wipe.md), in the simulator. West was cut off while it held part of east's backlog. A stripe replica that had been down came back, with its disk half full. When another machine then failed, west took no more `regional` writes.

## Cause

After a restart, a replica counts in full only once it holds as much of every log as its neighbours did. But one that is [short of room](partition-fills-disks.md) fetches only a window ahead of what is folded, and a cut-off region gets no fold.

## Fix

Until it counts in full, such a replica also fetches what its neighbours held. It stops at its budget, past which it would refuse writes anyway.

## Test

`a_cut_off_region_can_lose_any_machine_after_one_that_is_short_of_room_has_restarted` in [`restarts.rs`](../../testing/sim/src/restarts.rs).

## Cost

That replica reaches its budget sooner, though with no more of the other regions' logs than its neighbours have.
