# On a single node, one fast clock lets a resend run twice

## How it showed

The documents admitted it, against promise 22. Ids were kept for 35 minutes of the log's time, which with one replica is that node's monotonic clock. In the simulator, with that clock at ten times its rate,
a request that was resent after four minutes ran again.

## Cause

Larger clusters [compare their clocks](request-ids.md#a-clock-that-races). A single node has nobody to ask, and the machines of one region may share a fault.

## Fix

Ids are dropped only to bound memory, so a cluster of one region no longer drops them by time alone. A client that has been silent for 35 minutes goes only when its room is wanted, oldest first: once its holder has used
a sixteenth of its quota, or all holders an eighth of the table ([`Expiry`](../crates/replication/src/dedup/mod.rs)). That is some 16,000 client names at one address, or 2,700 for a default token, in each stripe and among transactions.
Below that, **no clock can make a resend run twice,** at any rate. Clients that never settle their ids weigh more.

## What is left

With more names than that within half an hour, and a clock that is over a sixth too fast, the oldest still go early.

No whole fix exists. Take one run in which a crowd comes in 20 minutes and the clock is twice too fast, and another in which it comes in 40 and the clock is right. The node sees the same in both. In the second it must in the end forget, or refuse new clients for good,
since its memory is finite. So it does the same in the first. Only a second clock tells them apart, and these two were weighed and not built:

- *The date.* Linux counts it from the same oscillator as the monotonic clock, so it is just as fast until something steps it. Slowing the log's time after each step back would also hold old versions and transactions' deadlines on every
  healthy node whose date is corrected, and would do nothing for a node that has no time service.
- *The client's clock.* A resend could state its age, but a node that finds no such id cannot tell a forgotten request from one that never arrived, unless it already knows that its clock is fast. To learn that it would have to believe its clients' clocks,
  and any one client could then make it keep every id, or refuse every resend.

## Test

`a_cluster_of_one_region_runs_nothing_twice_though_all_its_clocks_race` in [`fast_clocks.rs`](../testing/sim/src/fast_clocks.rs), and `with_no_clock_to_trust_silent_clients_go_oldest_first_and_only_to_make_room` in
[`dedup.rs`](../crates/replication/tests/dedup.rs). Beside that, `a_lone_replicas_fast_clock_does_not_age_the_ids_of_a_crowd` is expected to fail. It replaces a test which demanded that a lone node's log keep true time, as nothing can.

## Cost

In a cluster of one region, each table of ids and its checkpoints may be up to 14 MiB larger. A burst of new names finds up to a sixteenth of a quota taken, until the next sweep a minute later.
An id that is used again by mistake is noticed for longer: it gets its first outcome, or `invalid`, where after 35 minutes it used to run.
