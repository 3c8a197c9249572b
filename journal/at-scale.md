# On separate machines: a tenth of the peak, and no further

The plan was to run at 0.03, 0.1 and 0.3 of the peak and then the whole. **We could get 34 VMs, with 110 cores,** over
an hour of asking, and that bounded us at 0.1. The most that served one cluster was 30. The runs did not predict success at
full size either: they held the load, and missed the p99. [The figures](#on-separate-machines-measured-at-a-fraction) are below.

## Where the cores go

At 0.1, on 54 cores, the machines were busy for 24.3, and the nodes' own processes for 9.9. The rest is the network: it is a
tunnel in user space, which was the busiest thread on nearly every machine. Our busiest was a hub's, at 0.28 of a core.

Measured from outside, a VM that moves many packets is full when it looks 55 to 60% busy from inside, and is then
stopped for 20 to 30 ms at a time. One-core gateways reached that at about 1,400 calls a second. With 39,000 clients nearly every
call is a packet of its own, with two acknowledgements, and no batching between nodes changes that.

## Where the tail comes from

Of the VMs with four cores, about one in seven lost one to two cores to its host, and which ones changed by the minute.
[Three remedies](stalling-machines.md) take hubs and stripes out of the tail. What is left is an express gateway or the
one copy of a key-value shard on such a machine, and the load machines, which suffered as much.

## More machines made it worse

| scale 0.1, a tenth of its data | shards of key-value; gateways | cold p50 | cold p99 |
|---|---|---|---|
| 21 machines, 54 cores, three runs | 5; 5 | 64 to 68 in east | 115 to 164 in east |
| 27 machines, 78 cores, one run | 10; 9 | 79 | 175 |

The planner spreads a load as evenly as it can. Each further shard and gateway is another machine that a transaction may
meet on a bad day, and fewer messages share a packet. It should stop splitting once the load fits, and should keep gateways off
the hubs' machines. [It now stops](planner.md). Its estimate of the busiest machines, 78%, lay between the 48% that we saw from inside
and what we take the outside figure to be.

## A ten-minute cut

[At 0.1, with all its data](reports/cut-0.1-machines.json), on 30 machines: 5.0 million entries, no breach, and level 324 s after the
cut was due to end, though it ended 10 s late. The other regions committed throughout, but waited up to 3.5 s. Two things stalled them:

- Each stripe stopped for about a second every 40 s. That was [the testaments](a-backlog-pays.md), since fixed.
- Half a minute after the rejoin, each of three leaders of the merger in turn spent over 0.8 s in one turn. By arithmetic
  that is a window of 100,000 folds being read and sent to each returning voter, so the window is now a thirtieth of that (03615c4).

One machine was taken away from us just after the load ended, so that run's closing `verify` was refused.

[Run again](reports/cut-0.1-machines-again.json) on 4c186a8, with a tenth of the data: none of the five replicas that we looked at had a
turn over 52 ms, and no unrejected transaction waited over 313. It was level after 323 s, again with the cut ending 9 s late.

## On separate machines, measured at a fraction

Small VMs whose network is a tunnel in user space, and whose hosts took up to a quarter of some machines' time. Their
processors differ, and so do runs. Each row is one run, with all the data of its scale.

| of the peak | machines; cores | busy: in all; in our processes | p50 | p99 | |
|---|---|---|---|---|---|
| 0.03, for 2 minutes | 9; 36 | 13.2; 5.6 | 61 / 62 / 103 | 101 / 96 / 174 | [4c186a8](reports/peak-0.03-machines.json) |
| 0.1, for 5 minutes | 21; 54 | 24.3; 9.9 | 72 / 61 / 102 | 176 / 100 / 184 | [1dc3221](reports/peak-0.1-machines.json) |

At 0.1, each region held 42 million shipments, imported in under three minutes, for 3,900 clients. Every update was acked, and
all four stores were within 200 ms at p99.

With faults, at 0.1 with a tenth of its data, on 30 machines (4c186a8):

| | longest wait of a transaction that was not rejected |
|---|---|
| [power loss](reports/power-loss-0.1-machines.json) of the merger's leader; a stripe's; a key-value node | 955; 751; 298 ms |
| [a region cut off](reports/cut-0.1-machines-again.json) for ten minutes: 5.1 million entries, level after 323 s | 313 ms in the other regions, whose p99 over the whole run was 92 / 80 |

![Each second's p99 round those power losses](../docs/internals/plots/faults.svg)
