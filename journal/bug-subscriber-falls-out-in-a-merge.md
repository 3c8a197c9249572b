# A subscriber that keeps up with live traffic can fall out during a large merge

## How it showed

Subscribers got `too_old` 170 times while [a backlog of 50 million](flow-control.md) was merged. An independent check saw it again, on disks of 1 GB
and a starved machine, after a partition of all three regions. The error is true, and nothing is skipped silently.

## Cause

A stream keeps a fixed number of bytes, a sixteenth of a shared disk, and a backlog may be several times that. It is merged as fast as the
stores allow, which can be many times as fast as it was written. A subscriber that cannot match that falls further behind than the stream reaches.

A [false `too_old`](bug-prompt-subscriber-falls-out.md) in a rejoining region was another bug, and is fixed.

## Not fixed yet

No fix has been tried. Slowing the merge for a subscriber would keep a region closed, against promise 20. The stream could keep what an
active subscriber still needs for as long as the disk has room. But a merge is just when the logs need that room, and a subscriber
would still fall out of a backlog that is larger than it.

## Test

`crates/stores/src/stream/tests.rs`: `a_subscriber_that_is_as_fast_as_a_merge_follows_it_to_its_end`. Expected to fail: `so_does_one_that_is_half_as_fast`.

## Cost

None yet.
