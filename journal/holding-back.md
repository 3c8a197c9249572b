# A batch is sealed only once it has crossed

**The problem.** A block named every stripe's newest batches, and its fold could not commit until those were synced abroad. So a
transaction waited for the slowest of 24 stripes, on a path that had nothing to do with it. At the whole peak on 33 machines, a block's wait
for its batches had a p99 of 200 ms in east and 500 in west. The head start guessed that delay, and adapted over seconds.

## Options

| | a late batch delays | plain writes pay | |
|---|---|---|---|
| Shared blocks, with a head start of 5 to 30 ms | every transaction | 5 to 30 ms | built: 35ce606 |
| **The stripe holds a batch back until another region has received it** | its own writes | a round trip to the nearest region | **chosen** |
| The same, until every region has it | its own writes | a round trip to the furthest: 160 ms in all for east | not built |
| The same, and voters take the block's word that the data is abroad | its own writes, in the third region too | as the second | not built |

The last would change what a commit means. An acknowledgement may be from a disk that has since been wiped, and a region would announce
positions that it could not serve once cut off. Holding back changes only *when* the sequencer hears of a length. Voters check the disks as
before, so the model of the merger is as it was, and promises 11 and 12 rest on nothing new.

A batch now has at least 40 ms in hand at every disk that its fold needs. Three things spend that slack:

- Every hub hears what every replica holds within 20 ms, so a hub goes round its own lane's replica when that stalls.
- A foreign batch waits up to 15 ms to share a local batch's sync. We did not measure this apart.
- The adaptive head start and the race between sources are gone. Hubs take foreign blocks from the sequencer's leader, which each
  block has waited for anyway.

A write that wants a regional ack cannot wait, since its region may be cut off. Its batch is marked urgent, is sealed at once and synced at
once, and transactions behind it wait as they used to, now with no head start. **We have not measured a load of regional acks.**

## Measured

`peak.toml --scale 0.1 --data-scale 0.01 --nodes 11`, 20 s, alternating runs on one 32-thread machine, in this order. The host took over a core
from each of the first pair. "Held back" includes [the filter](write-filter.md). Stalls freeze each node for 10 to 50 ms, 2% of the time.

| | cold p99, quiet | with stalls | update p50, quiet | with stalls | update p99, quiet |
|---|---|---|---|---|---|
| shared | 149 / 142 / 221 | 126 / 121 / 171 | 111 / 107 / 153 | 124 / 118 / 163 | 202 / 198 / 281 |
| held back | 102 / 99 / 149 | 117 / 114 / 158 | 140 / 139 / 220 | 130 / 128 / 210 | 174 / 173 / 260 |
| shared | 77 / 75 / 118 | 110 / 108 / 156 | 88 / 84 / 128 | 109 / 106 / 149 | 111 / 107 / 152 |
| held back | 72 / 70 / 112 | 99 / 101 / 142 | 117 / 116 / 198 | 117 / 117 / 197 | 137 / 136 / 217 |
| shared | 65 / 64 / 125 | 106 / 97 / 150 | 77 / 75 / 118 | 104 / 102 / 143 | 94 / 92 / 150 |
| held back | 68 / 67 / 108 | 101 / 103 / 141 | 115 / 115 / 196 | 117 / 117 / 197 | 134 / 133 / 214 |

Both took about 20 cores. Under stalls, the p99 of the gate fell from 6-25 ms to 3 or less, and that of the screen in east and west from 25-40 to 1 or less.
The whole gained less, 5 to 14 ms in east and west and nothing certain in central, because reads and gateways still had no way round.
**Plain writes pay 30 to 40 ms in east and central, and 70 to 80 in west.** We took that, since the transactions' wait is what counts.

## What we got wrong

At first only a stripe's leader released a batch for a regional ack, since only it knows who waits. The simulator found a pattern in which just a
follower could reach the sequencer, and that follower could reach no other region: the write was never acked. Urgency is now in the batch itself.
