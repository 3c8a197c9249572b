# What the fixes to the reviews' bugs cost

Each [bug's entry](README.md#bugs) has its own cost. This is their sum, against 78791c6.

## Cores and waits

`meridian bench testing/workloads/peak.toml --scale 0.1 --data-scale 0.01 --duration 20`, on a 32-thread machine that ran nothing else. Three runs of each commit, in turn; medians, with ranges. No run had a breach.

| | 78791c6 | 9b619b0 |
|---|---|---|
| server cores | 9.8 (9.5 to 10.3) | 11.9 (11.1 to 12.5) |
| cold p99 in east / central / west, ms | 57.1 / 56.3 / 97.0 | 63.2 / 62.6 / 103.6 |
| update p99, ms | 119.2 / 118.5 / 199.8 | 127.4 / 126.3 / 206.6 |
| search p99, ms | 10.6 | 11.6 |

That is 22% more cores, and 6 to 8 ms. But the host was busier in two of the later commit's three runs; the third took 11.1 cores, with a cold p99 of 55.7 / 55.6 / 96.2.
The same comparison gave 9.3 and 11.3 at 4b8e95b, 9.0 and 10.3 at a0f99ac, and 8.5 and 9.8 at f8df1c1: 15 to 21%, with waits 1 to 4 ms longer.
So most of it came with the first fixes. We have not found out how that divides between the log's extra write for each sync,
the index by attribute, the hashes and the gate's extra reports.
The whole peak, a single node, and PostgreSQL under load were not measured again.

## Room

- In a cut of over 37 minutes, a token's ids [may take more of a stripe's table than its quota](bugs/cut-off-region-runs-out-of-ids.md).
- While a subscriber is behind, each region's stream [may take 64 times its budget](bugs/subscriber-falls-out-in-a-merge.md), if the disk has that to spare.
- The list of the log's timelines [grows for ever](bugs/fork-goes-unnoticed.md), by about ten bytes of each checkpoint for each change of leader.
- In a cluster of one region, each table of request ids [may be 14 MiB larger](bugs/lone-fast-clock.md).

## Availability

- A region that restarts whole while another is away [waits](bugs/restored-region-forks-log.md) for it, or for an operator. It may refuse reads meanwhile. [So do hubs](bugs/restarted-hubs-wait.md) that all restart. With one replica, every restart of a hub is such a one.
- A fork between regions [stops all of them](bugs/fork-goes-unnoticed.md) until an operator empties one side.
- A store that has heard no replica of its stripe for 5 s [refuses queries](bugs/store-ahead-of-log.md).
- In a cut-off region, a wiped stripe replica [has no vote](bugs/second-wipe.md) until the cut ends.
- A group with one member on an earlier disk [can be left with no leader](bugs/earlier-disk-stops-its-group.md).
- Damaged data with no other copy [is left as it is](bugs/last-copy-is-deleted.md), so its store or node stops.
- An outcome [cannot be settled](bugs/late-settle-runs-twice.md) after 30 minutes.
- After a power cut while a replica elsewhere is down, a region's `regional` acks [wait for a fold](bugs/restored-region-misses-a-copy.md).
- Just after a detour has ended a cut, a hub that is starved of blocks is [passed over two round trips later](bugs/far-elections.md).
- In a cluster of one region, a date that is set back [keeps ids for up to 35 minutes more](bugs/lone-fast-clock.md), so a full quota frees later.
- A leader that can send but not receive is [replaced up to 800 ms later](bugs/slow-links-inside-a-region.md), unless its followers [reach each other](bugs/slow-disks-and-broken-links.md).
- A hand-over that fails [may pause the log for twice as long](bugs/hand-over-misses-its-successor.md).
- A full node without tokens [closes idle connections](bugs/one-caller-fills-a-plain-node.md), whoever's they are.
- A subscriber that is beyond its stream's budget [falls out if that copy is seeded afresh](bugs/subscriber-falls-out-in-a-merge.md).
- A replica that withdraws for a rival which then cannot win [may campaign for half a second longer](bugs/slow-disks-and-broken-links.md).
- On small disks a backlog [merges in parts](bugs/partition-fills-disks.md), about 22 s apart, and its region stays closed meanwhile. The parts are [half as large](bugs/late-region-holds-up-the-log.md) while a third region is away.
- A gateway takes a thousand fewer connections for each 4 GiB, and [refuses HTTP/2 streams](bugs/http2-memory-is-uncounted.md) past about 6,000 for one holder.

## Throughput under stress

- Bulk text is [capped](bugs/index-falls-behind.md) at 300,000 words a second for each shard, and bulk `regional` writes [at what the links carry](bugs/regional-writes-close-the-region.md).
- A log on a disk that is short of room [copies up to eight bytes](bugs/partition-fills-disks.md) for each that is written.
- Seeding [writes a checkpoint twice](bugs/seeding-outrun-by-the-log.md): 194 s against 93 on a very slow disk.
- Once a burst of transactions has put the stores a quarter of a second behind, they are [paced](bugs/commits-collapse.md) until none has waited for 3 s.
- Beside other tokens' long and short queries, a long one [may be started again](bugs/one-query-holds-the-slot.md) though it came first.
- A flood of transactions with timeouts of 200 or 300 ms [gets no verdict in time](bugs/short-timeouts-collapse.md), where it got some.
- In a sustained flood, a refused caller is mostly told to [wait for 5 to 10 s](bugs/commits-collapse.md).
- With a region 2 s away, all writes together are [held to about 77 MiB a second](bugs/distant-transactions-expire.md).
- Blind writes of an attribute [wait for up to 800 ms](bugs/writes-starve-readers.md) while they starve its readers.
- While three or more tokens run the costliest queries, the younger is [stopped and started again](bugs/one-query-holds-the-slot.md), and so is the older once the younger is starving.
- A region takes [one text of over 150,000 words every 2 s](bugs/index-falls-behind.md), or every 30 s while the indexes are behind.
- A [relayed seeding](bugs/seeding-is-not-relayed.md) shares a connection with its stripe's batches, and on a narrow link can delay them by a second or so.
- With a region 2 s away, the near ones [commit far less](bugs/far-region-loses-every-turn.md) on a hot attribute that it wants too.
- A default token's [unsettled ids](bugs/unknown-outcome-forgotten.md) can take 13.5 MiB of each table and its checkpoints, where they took 2.
- A gateway whose thread is starved [refuses writes sooner](bugs/refusals-come-late.md), and at worst serves a third fewer.
- Until a rebuilt region first trims its log, [its old batches come only from the other two](bugs/rebase-outruns-every-store.md).

## Formats

Every format but `tables` and `session` has a new version. An older folder, peer, bookmark or page token is refused, with a message that says why.
