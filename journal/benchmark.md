# How the benchmark measures

Later work is judged by `meridian bench`, so an error in it would steer everything. These are the places
where the obvious way gives a wrong figure. All numbers are from a 32-core machine that was shared, with a
load average of 70 to 130, so they say how the instrument behaves and not how fast Meridian is.

## Starting on time
A wait counts from the scheduled start, so the generator's own lateness is in every figure. The target
leaves 25 ms above the floor.

| 4,000 starts, 337 µs apart | late p50 | p90 | p99 |
|---|---|---|---|
| the async runtime's timer | 1.06 ms | 1.67 ms | 2.06 ms |
| a thread that sleeps for at least 100 µs | 0.08 ms | 0.10 ms | 0.28 ms |

So one thread keeps time and hands arrivals to workers. Each worker owns its connections and its buffer of
the record. The report gives the lateness, and says that the generator could not keep up when its p99
passes 5 ms. On the shared machine it said so in nearly every run.

We first gave a worker 12,000 operations a second, which put `peak.toml` at scale 0.02 on one thread. When
that thread was starved, starts were 723 ms late at p99. It now gets 10,000, up to half the cores,
and works in [rounds](seats-and-rounds.md). Later each worker [took over its own timekeeping](cost-of-a-call.md).

## Visibility
- **Probes through a gateway** measure the wrong thing, since a gateway goes round a copy that lags. With one
  region's archive held for 8 s of a 50 s run, histories had a p99 of 0.7 s.
- **Timing each ack against polled positions** is only as fine as the polling, and polling is paid for in
  server cores.
- **The age of the oldest ack that some region has not applied,** sampled at random moments, has the same
  distribution as the waits when acks come evenly, at any rate of polling. It gave 7.4 s in that same run.

We take the third, about ten times a second. It errs long: it waits for every shard of a store, and dates a
position by when the node's whole status arrived. A regional ack has no position, so one every 2 ms is
followed by its id into the stream. A two-minute run has 1,200 samples, so its p99 rests on twelve.

The first version took a wiped store's position as it came. A wipe of three seconds, 85 s into a run, then
showed as 89 s, because every old write looked unseen again. A copy now counts as the furthest it ever was.

## What a fault cost
`longest_stall_ms` is the longest wait of any cold transaction, from a second before the fault until five
after all has caught up. We expected that to be the fault's doing, and it is not always. A cold transaction
draws its shipments evenly, so now and then it draws one whose `status` is written dozens of times a second,
and is rightly rejected again and again. In one run the longest wait round a fault was 4,887 ms, and 1,298 ms
among transactions that were never rejected. The report gives both; the second is `longest_unrejected_ms`.

Something is *current* when it is well, and has all that any node had a second before and at the fault's end.
A role that a fault is aimed at gets nodes of its own, so such a run has more hops and uses more cores than
the same load without faults.

## Choices where the description is silent
- Clients stay in their region. Nothing delays the way from a client to a far gateway, so leaving would be free.
- That the slot is taken is a final answer, and counts among the cold waits.
- A retry starts from the values in its rejection, as the client's transaction closure does.
- `attempts_per_commit` counts every verdict and every unknown outcome, declined conditions among them.
- Only a get that follows the client's own write carries a bookmark, and those are reported apart.
- An unknown outcome is an infinite wait. It is resent until it is settled, but not during a fault or a burst,
  where resending would add load that the workload did not ask for. One that never settles fails the run.
- A crashed node, or a cluster that stops catching up, fails the run too. The record is still checked.
- Statuses are plain words. Every other value takes its length from `value_bytes`.

## The data
Any entity is a function of its key and the recipe, so neither a store nor the checker keeps a copy of `S(0)`.
A shard finds its share by walking all the keys in order and hashing each. One sixty-fourth of the full 460
million entities took 41 s on one core.

## What it found in its first runs
- A session could have 256 calls in progress. With `small.toml` at scale 0.2, the one writer in west had a
  p50 of 377 ms beside 68 ms in east. The limit is now 1,024, and west is the 40 ms behind east that
  its distance explains (144 and 104 ms, on a busier machine).
- A gateway cut off from its own region still answered pings, so its clients stayed, and waited 4.2 s for a
  cut of 3 s. It now gives calls up when it has heard nobody for 600 ms; the longest wait in a cut of 4 s,
  rejections apart, was then 1.3 s.
