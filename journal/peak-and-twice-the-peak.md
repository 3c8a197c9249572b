# The peak, and twice the peak, on 33 machines

**The questions.** One 32-core machine carries three tenths of the peak, so it cannot answer these. The machines are of the same kind as in [the first such runs](whole-peak.md).

1. What do the whole peak's cores and waits come to now, and do all four stores keep within a second?
2. Do chains commit 88% of hot transactions within a second, when no machine fails?
3. Do the same machines hold twice the peak for five minutes? If not, what binds?

## What came out

Each column is one run, with TLS and tokens, over 63 million shipments. None had a breach. A generator ran on each worker, and fell seconds behind in all three.
**The hosts took half of one worker's eight cores, and over one core from eight or nine others.** So we ran 953ad49e on the same machines, to tell our changes from theirs.

| | [953ad49e](reports/peak-33-starved-machines-953ad49e.json), 60 s | [86f16266](reports/peak-33-starved-machines.json), 120 s, `--pipelined` | [the same at twice the peak](reports/twice-the-peak-33-machines.json), 300 s |
|---|---|---|---|
| updates acked | 85% | 95% | 17% |
| cold p50, ms | 218 / 125 / 225 | 126 / 86 / 209 | most had no answer |
| cold p99, ms | 3,113 / 623 / 3,547 | 3,291 / 807 / 3,953 | |
| hot ones within 1 s | 56% | 65% | 4% |
| p99 until visible in all four stores | 7.3 s | 9.8 s | 107 s |
| cores of the servers; of the generators | 75; 27 | 76; 28 | 74; 50 |

- **Every aim is missed, by both versions.** The work at the peak is what it was. On quieter machines the older code took 62 cores, with a p99 of 125 / 124 / 140.
- **One starved worker sets its region's tail,** and holds up its stores. Nothing moves load off a machine that is slow but alive.
- **Twice the peak collapses, to a third of the updates that the peak gets.** Transactions fall less, from 37,000 commits a second to 25,000. The gateways' threads took 34 cores, mostly for calls that they refused, and 132 million calls were refused in the end.
  Handshakes took 4 more, so clients were dialling again. The stores' share of the processor shrank, and they fell 107 s behind. This is `commits-collapse`.
- The cluster was healthy again soon after each load had ended.

**Next:** put the generators on machines of their own; refuse a call before it is decoded; and have clients stay with a gateway that is only slow.

**Our mistakes.** A first run, over 168 million shipments, gave no report: we stopped it while it compared the stores. A first control did not start, since 953ad49e lacks a flag that our script passed.
