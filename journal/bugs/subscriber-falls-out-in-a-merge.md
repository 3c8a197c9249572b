# A subscriber that keeps up with live traffic can fall out during a large merge

## How it showed

Subscribers got `too_old` 170 times while [a backlog of 50 million](../flow-control.md) was merged, and 85 times in a later run. An independent check saw it again, on disks of 1 GB
and a starved machine, after a partition of all three regions. The error is true, and nothing is skipped silently.

## Cause

A stream keeps a fixed number of bytes, a sixteenth of a shared disk, and a backlog may be several times that. It is merged as fast as the
stores allow, which can be many times as fast as it was written. A subscriber that cannot match that falls further behind than the stream reaches.

A [false `too_old`](prompt-subscriber-falls-out.md) in a rejoining region was another bug, and is fixed.

## Fix

Slowing the merge for a subscriber would keep a region closed, against promise 20. So the stream goes over its budget instead. It keeps whatever
a subscriber that has [asked in the last minute or two](../../crates/stores/src/replica/subscribers.rs) has yet to read, up to 64 times the budget.

It only borrows that room. Once less than a quarter of the disk is free (256 MiB at least, 8 GiB at most), it gives all of it back, with a save
of its own if it is idle. That is far above the reserve, at which other roles begin to suffer. So a slow subscriber still slows nobody.

A subscriber in the rejoining region reads abroad while its own copy catches up. That copy is probed with the same queries, and they count as they
arrive, so it has what the subscriber needs when that comes back. A copy that restarts keeps what it had borrowed for a minute.

An independent review found that a cut of two minutes ended the lease. A gateway sends no query for a subscriber that is at the head, so the merge could outrun its first one. A stream that stands still
now takes the subscribers that it had to be waiting at its head. With real processes, one that came back 23 s after a cut of 135 s kept its place.

That still left out a subscriber that a copy had never heard of: one that began in the cut or on an idle log, whose copy had restarted since, or that failed over to another region.
So once a second, each gateway now [tells every copy of each shard](../../crates/roles/src/gateway/stores/retention.rs), in every region, of the oldest subscriber that it has served or that is waiting. It does so with a query whose answer it ignores.

An independent review saw that a copy which was being seeded would be sent all that its donor had borrowed, whether or not its own disk had room. A test showed eight times the budget being sent. A checkpoint now holds only the budget.

## What is left

A subscriber still falls out if what it has yet to read does not fit on the disk. No fix exists for that: the entries must be kept somewhere, or else the log must wait.
It also falls out if it is beyond the budget when its region's copy has just been seeded. That is the price of the smaller checkpoint: one subscriber's true `too_old`, where a full disk would stop other clients.

An earlier version of the test with real processes and a cut failed once under load. No copy had heard of its subscriber, which may be why; but in 31 further runs the only failures, nine, were on cores so starved that the region took over a minute to rejoin.

## Test

`crates/stores/src/stream/tests.rs`: `so_does_one_that_is_half_as_fast`, and those after it. With real processes, in `crates/cli/tests/processes/full_disks.rs`:
`a_subscriber_keeps_its_place_further_back_than_its_streams_budget` and the next, which has the cut. Expected to fail: `a_subscriber_follows_a_merge_on_a_disk_with_no_room_to_spare`.
In the first file too, `a_copy_that_is_being_seeded_is_sent_no_more_than_its_budget` and the next. In `crates/roles/tests/gateway/retention.rs`, `a_subscriber_that_has_only_ever_waited_at_the_head_is_made_known` and the next two.

## Cost

While a subscriber is behind, a node's streams may take up to 64 GiB of a shared disk, where they took 1. That goes for every region's copy.
A gateway that has subscribers sends each copy of their shards one small query a second.
