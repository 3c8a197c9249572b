# A stripe commits nothing after its region restarts beside an old disk

## How it showed
The simulator found it, at 8e424e25. During a cut, one replica of a stripe was given an older disk, and then its whole region crashed and started again.
The stripe elected a leader, but all three replicas stayed unregistered, with a provisional comparison of their logs, for the 30 s that the run waits. The region's hubs were open, and its plain writes waited. Nothing was lost or answered wrongly.

## Cause
It has not been traced. The replica with the old disk stayed six records behind its leader. Promise 19 lets such a group wait for `vouch` if `status` says so, but the simulator's operator never acted.
No seed has been looked for that shows it in release 0.4.0.

## Not fixed yet
Find why that replica takes no records, and why the group is not among those that `awaiting_word` names.

## Test
[`families.rs`](../../testing/sim/src/families.rs) runs seed 650000012, and expects it to fail so. A change of timing can make it pass with no fix, and the sweep then says so. Another seed must then be found.
