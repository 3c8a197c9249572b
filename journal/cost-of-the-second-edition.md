# What the fixes since 0.2.0 cost

**Method.** `meridian bench testing/workloads/peak.toml --scale 0.1 --data-scale 0.01`, release builds, on 32 AMD EPYC cores that ran nothing else. The two commits alternate, with no warm-up.
Memory is the greatest sum of the nodes' resident sets, sampled every 3 s. Triples are east / central / west.

| run | commit | cold p99, ms | cores | memory, MiB | hot transactions refused |
|---|---|---|---|---|---|
| 1 | 0183e45e | 84 / 82 / 124 | 11.7 | 9,194 | 1,200 |
| 1 | 966f095c | 57 / 56 / 97 | 11.4 | 9,186 | 1,036 |
| 2 | 0183e45e | 60 / 59 / 100 | 11.3 | 9,087 | 1,040 |
| 2 | 966f095c | 56 / 55 / 96 | 11.0 | 9,172 | 1,023 |
| 3 | 0183e45e | 57 / 56 / 97 | 11.0 | 9,181 | 1,034 |
| 3 | 966f095c | 55 / 54 / 95 | 10.9 | 9,056 | 1,027 |

No run had a breach, or left any other call unanswered. The host kept the first run of 0183e45e waiting 567 s for cores, and no other over 58, so that one is no fair comparison.
No cost shows beyond the spread of the runs. This load has no faults: what each fix costs in availability is in its file in [bugs/](bugs/).

An earlier comparison, with 3fb97ee0, gave the same: 11.1, 11.6 and 11.0 cores against 11.5, 11.6 and 10.4, and east's p99 at 58, 71 and 56 ms against 60, 66 and 56.
