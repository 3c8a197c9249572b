# A region opens before it can decide in time

West's links carry 1 MB a second, and its `regional` writes outrun them through a cut and after it. Once its backlog was merged it opened, and its first verdict and `global` ack came 0.3 s after promise 19's bound.

The story had passed until [sync notices grew](late-notice-commits.md#cost). It has not been traced. We suspect that the region opens while seconds of its writes are still queued on the links.

`a_region_that_has_rejoined_over_a_full_link_decides_in_time`, in [`backlogs.rs`](../../testing/sim/src/progress/backlogs.rs), is expected to fail.
