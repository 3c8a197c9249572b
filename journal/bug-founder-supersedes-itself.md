# A rebuilt replica with a slow disk can be superseded by its own registration

## How it showed

In simulator seed 1000021236, one stripe of a rebuilt region never had a leader again, though all three replicas were up.

## Cause

`meridian rebuild` tells each empty replica to found the group, and it counts once that is synced. One sync took 0.9 s. Meanwhile the other two elected a leader, which saw an empty member and proposed its registration.
The sync ended, and the replica became a founder, whose incarnation is zero. Then its registration arrived, which fences off earlier incarnations until it has committed: here, the very process that it names.
The leader restarted before that commit. One registered member, one restarted and one superseded are no quorum.

## Not fixed yet

It was found too late to change the quorum's rules safely. The replica may not go back to calling itself empty, since it may have helped to commit by then.
The way to try is to have it stay empty, and wait to be registered, if it has heard a leader before its sync ends.

By those rules, restarting that replica should end the wait, since a group goes on when all its members are back. We have not tested that.

## Test

Expected to fail: `a_rebuild_ends_though_one_disk_is_slow_and_the_leader_restarts`, in `testing/sim/tests/seeds.rs`.
