# A leader that was suspended dates a fold too early

## How it showed
The simulator found it, at 8e424e25. Every date was right, and a fold had the time 3.39 s, though one of its blocks was not final until 4.20 s. So a read at a time between those would show writes too soon. It has not been seen on processes.

## Cause
It has not been traced. The merger's leader was suspended from 2.72 s until 5.01 s, with its monotonic clock stopped, and the fold's time lies inside that span.
So it may have borrowed the date of heartbeats that had waited for it, whose ages its stopped clock made look short. `Calendar::stepped_at` is meant to prevent that.
The rule by which dates are agreed is that of release 0.4.0, but no seed has been looked for that shows it there.

## Not fixed yet
Replay the seed with `--trace wire`, and find which date that leader went by when it resumed.

## Test
[`families.rs`](../../testing/sim/src/families.rs) runs seed 2500000109, and expects it to fail so. A change of timing can make it pass with no fix, and the sweep then says so. Another seed must then be found.
