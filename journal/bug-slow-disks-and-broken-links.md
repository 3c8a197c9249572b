# A slow disk beside broken links can stall a region past the bound

## How it showed

Two of 2,000 fresh simulator seeds that break and slow links missed promise 19's bound, each with a `global` write in west.

- In 750021013, one of west's machines is down, another has a slow disk, and the links between them take 159 ms. The write had no answer half a second after its bound of 5.2 s.
- In 750021751, a machine in west and one in central have slow disks, and nine links are broken. The write was acked 0.8 s after its bound of 3.7 s.

## Cause

In the first, the two replicas that were left needed up to four elections for a stripe, which took 4 s. We did not trace the second.

## Not fixed yet

They were found too late to try a fix. [Other elections](bug-far-elections.md) miss the bound in a like way.

## Test

Expected to fail, in `testing/sim/tests/seeds.rs`: `a_region_with_a_dead_machine_a_slow_disk_and_slow_links_acks_in_time` and `so_does_one_with_a_slow_disk_and_many_broken_links`.
