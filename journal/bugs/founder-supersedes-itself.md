# A rebuilt replica with a slow disk could be superseded by its own registration

## How it showed

In simulator seed 1000021236, one stripe of a rebuilt region never had a leader again, though all three replicas were up.

## Cause

`meridian rebuild` tells each empty replica to found the group, and it counts once that is synced. One sync took 0.9 s. Meanwhile the other two elected a leader, which saw an empty member and proposed its registration.
The sync ended, and the replica became a founder, whose incarnation is zero. Then its registration arrived, which fences off earlier incarnations until it has committed: here, the very process that it names.
The leader restarted before that commit. One registered member, one restarted and one superseded are no quorum.

A first founding had the same fault, and any one member's restart or absence at that moment was enough.

## Fix

A registration fences off every earlier incarnation *except the boot that it names*. The founder counts before, during and after its registration, as it would have with none. That weakens nothing: the fence is there
so that two processes never count as one member, and here there is one. The exhaustive model has always retired only the replaced machine.

The exception holds for a committed registration too, since the founder may not have heard of the commit when the leader restarts. A sync notice names no boot, so a founder's notices are ignored until it has its incarnation; its acks are not.

The other way was to keep the replica empty if it hears a leader before its sync ends. That leaves a gap: a request to be registered that is sent before the sync ends can arrive after it.

## Test

[`crates/replication/tests/replicas/founding.rs`](../../crates/replication/tests/replicas/founding.rs) slows one founder's disk, and restarts each member in turn, with the registration on each set of members, committed or not.
Four of its tests failed before the fix. The fifth shows that such a founder is still fenced off by a successor.
The seed is `a_rebuild_ends_though_one_disk_is_slow_and_the_leader_restarts`, in `testing/sim/tests/seeds.rs`.

## Cost

None. No format changes.
