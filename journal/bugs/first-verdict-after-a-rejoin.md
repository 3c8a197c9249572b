# A region opens before it can decide in time

West's links carry 1 MB a second, and its `regional` writes outrun them through a cut and after it. Once its backlog was merged it opened, and its first verdict and `global` ack came 0.3 s after promise 19's bound.

The story had passed until [sync notices grew](late-notice-commits.md#cost).

## Cause

We had guessed that the region opens with seconds of writes still queued. It does not: its blocks then wait 0.5 s.

After a cut, [the blocks' wait is excused](../../crates/roles/src/hub/log_usage.rs), and the excuse shrinks by a fifth of the time that passes. Here the writers were held back, the backlog drained, and 1.8 s of excuse was left.
So the link reported no queue and looked idle. It was granted up to 3.7 MB a second just as the region opened. The wait grew to 4 s, and the region closed again.

## Fix

A wait of twice the excuse ends it. Writers have then outrun the link, so there is nothing left to excuse.

| the longest verdict in 16 s after opening | seeds | over the bound of 3.6 s | worst, s | opened after, s |
|---|---|---|---|---|
| without that | 1 to 16 | 4 | 10.6 | 23.5 to 33.5 |
| with it | 1 to 16 | 0 | 3.1 | 23.5 to 25.5 |
| with it | 17 to 48 | 3 | 6.5 | |

Ending the excuse when the region opens, as well, changed nothing.

## What is left

The worst of those, seed 23, has another cause. With no excuse left, the link's estimate still overshoots once its queue has drained, and the queue reaches 1 s.
The link then delivers as little as a tenth of its width, though writers have been cut to a quarter. We take that for [records that are sent again](rewinds-clog-the-link.md#not-fixed-yet-each-source-sends-its-own-window), and list it there; the bytes were not counted in this story.

Three ways to overshoot less were tried: growth of at most 5% a round, a link that counts as busy at a shorter queue, and both. On 12, 12 and 24 seeds the worst verdicts took 3.0, 3.1 and 3.0 s.
That is too few to tell from no change, and each would slow a sudden load on a wide link. None was kept.

## Test

`a_cut_excuses_no_queue_once_writers_have_outrun_the_link`, in [`log_usage.rs`](../../crates/roles/src/hub/log_usage.rs), has the cause.
`a_rejoin_ends_under_regional_writes_that_outrun_the_link`, in [`backlogs.rs`](../../testing/sim/src/progress/backlogs.rs), has its seed and its limit back.

## Cost

Writers who have outrun the link stay slowed until all of the backlog is merged.
