# A region opens before it can decide in time

West's links carry 1 MB a second, and its `regional` writes outrun them through a cut and after it. Once its backlog was merged it opened, and its first verdict and `global` ack came 0.3 s after promise 19's bound.

The story had passed until [sync notices grew](late-notice-commits.md#cost).

## Cause

We had guessed that the region opens with seconds of writes still queued. It does not: its blocks then wait 0.5 s.

After a cut, [the blocks' wait is excused](../../crates/roles/src/hub/log_usage.rs), and the excuse shrinks by a fifth of the time that passes. Here the writers were held back, the backlog drained, and 1.8 s of excuse was left.
So the link reported no queue and looked idle. It was granted up to 3.7 MB a second just as the region opened. The wait grew to 4 s, and the region closed again.

## Not fixed yet

In [a patch](../three-limits.patch), [not applied yet](../loosened-tests.md#three-limits-of-time), a wait of twice the excuse ends it.

| the longest verdict in 16 s after opening, in s | seed 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| without that | 3.8 | 1.5 | 1.3 | 1.5 | 1.6 | 2.4 |
| with it | 1.0 | 1.3 | 1.1 | 1.9 | 2.0 | 2.1 |

Both rows have the patch's shorter queues. Three of the six also opened 4 to 8 s sooner. Ending the excuse when the region opens, as well, changed nothing.
The cost is that writers who have outrun the link stay slowed until all of the backlog is merged.

## Test

`a_region_that_has_rejoined_over_a_full_link_decides_in_time`, in [`backlogs.rs`](../../testing/sim/src/progress/backlogs.rs), is expected to fail.
