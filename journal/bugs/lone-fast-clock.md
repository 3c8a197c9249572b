# On a single node, one fast clock lets a resend run twice

## How it showed

The documents admitted it, against promise 22. Ids were kept for 35 minutes of the log's time, which with one replica is that node's monotonic clock. In the simulator, with that clock at ten times its rate,
a request that was resent after four minutes ran again.

## Cause

Larger clusters [compare their clocks](../request-ids.md#a-clock-that-races). A single node has nobody to ask, and the machines of one region may share a fault.

## Fix

Ids are dropped only to bound memory, so a cluster of one region no longer drops them by time alone. A client that has been silent for 35 minutes goes only when its room is wanted, oldest first: once its holder has used
a sixteenth of its quota, or all holders an eighth of the table ([`Expiry`](../../crates/replication/src/dedup/mod.rs)). That is some 16,000 client names at one address, or 2,700 for a default token, in each stripe and among transactions.
Below that, **no clock can make a resend run twice,** at any rate. Clients that never settle their ids weigh more.

Past that, **the date is the second clock.** Linux counts it from the same oscillator, but a time service that finds it ahead steps it back. Ids then age that much less
([`clock_quorum`](../../crates/log/src/clock_quorum/mod.rs)). A fold keeps this apart from the log's time, so deadlines, turns and trimming are as they were. Since the date may be the wrong one, at most 35 minutes are owed at once,
and ids never age at less than a sixteenth of the clock's rate.

## What is left

With more names than that within half an hour, a clock that is over a sixth too fast, and nothing that steps the date back at least once in each five minutes that it gains, the oldest still go early.

No fix exists for that. Take one run in which a crowd comes in 20 minutes and the clock is twice too fast, and another in which it comes in 40 and the clock is right. The node sees the same in both. In the second it must in the end forget, or refuse new clients for good,
since its memory is finite. So it does the same in the first.

The client's clock does not help. A resend is the same request again, as any HTTP client may send it, and states no age. If it did, a node that finds no such id could not tell a forgotten request from one that never arrived. It would have to
refuse good resends on healthy nodes too, or else believe its clients about its own rate, and any one of them could then make it keep every id.

## Test

`a_cluster_of_one_region_runs_nothing_twice_though_all_its_clocks_race`, `nor_for_a_crowd_while_one_clock_of_three_races` and `nor_does_it_for_a_crowd_if_a_time_service_keeps_setting_its_date_back` in [`fast_clocks.rs`](../../testing/sim/src/fast_clocks.rs), and `with_no_clock_to_trust_silent_clients_go_oldest_first_and_only_to_make_room` in
[`dedup.rs`](../../crates/replication/tests/dedup.rs). Beside that, `a_lone_replicas_fast_clock_does_not_age_the_ids_of_a_crowd` is expected to fail. It replaces a test which demanded that a lone node's log keep true time, as nothing can.

## Cost

In a cluster of one region, each table of ids and its checkpoints may be up to 14 MiB larger. A burst of new names finds up to a sixteenth of a quota taken, until the next sweep a minute later.
An id that is used again by mistake is noticed for longer: it gets its first outcome, or `invalid`, where after 35 minutes it used to run.
A date that is set back on a healthy node keeps ids for up to 35 minutes more, and a crowd that has filled its quota waits that much longer. A fold and a verdict batch are two bytes longer.

## Closed by stamps

The sections above describe the time before [stamps](../stamps.md). No clock now decides whether an id is new, and a silent name is kept for six hours. The claim above that no fix exists assumed that an id's age must come from a clock. Tests: `a_lone_replicas_fast_clock_does_not_age_the_ids_of_a_crowd`, and the one after it.
