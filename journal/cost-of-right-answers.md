# What the right answers cost

Stamps, position gaps, times, the new search terms, readiness, replay and bounded catch-up went in together. This is their cost together, against 953ad49e.

**Method.** `meridian bench testing/workloads/peak.toml --scale 0.1 --data-scale 0.01 --duration 30`, release builds, on a 32-core AMD EPYC machine that ran nothing else.
The two commits alternate. Every run checked 1.29 million answers, and none had a breach. Triples are east / central / west, in ms.

## Midway, on cb866ee0

| run | 953ad49e: cores | cold p99 | cb866ee0: cores | cold p99 |
|---|---|---|---|---|
| 1 | 11.31 | 58.8 / 57.6 / 98.9 | 11.81 | 64.6 / 63.5 / 105.5 |
| 2 | 10.62 | 55.3 / 54.4 / 95.0 | 11.08 | 55.4 / 54.7 / 95.7 |
| 3 | 11.04 | 57.4 / 57.4 / 97.8 | 11.40 | 56.7 / 55.7 / 96.7 |

That is 3 to 4% more cores in each pair. In the later commit's worst run the machine waited 19 s for its host's processors, against 1 to 9 in the others.

## At the end, on 26c826e2

This machine's host was busy, for both commits. The last column is how long the machine's processors waited for the host's, in all.

| run | commit | cores | cold p50 | cold p99 | waited, s |
|---|---|---|---|---|---|
| 1 | 953ad49e | 12.21 | 53 / 52 / 93 | 64 / 63 / 104 | 36 |
| 1 | 26c826e2 | 12.28 | 64 / 63 / 104 | 100 / 97 / 142 | 226 |
| 2 | 953ad49e | 12.22 | 58 / 57 / 98 | 76 / 74 / 115 | 161 |
| 2 | 26c826e2 | 13.00 | 58 / 57 / 98 | 88 / 85 / 127 | 142 |
| 3 | 953ad49e | 11.28 | 52 / 52 / 92 | 78 / 76 / 117 | 74 |
| 3 | 26c826e2 | 10.82 | 52 / 52 / 92 | **1,276 / 1,170 / 1,289** | 44 |

The cores differ by less than the runs do. The later commit's p99 was worse in every pair. In the last run all three regions stalled together, for over a second. Its series was not kept,
so we do not know whether the machine stood still or the cluster did. These runs do not show that the tail is unharmed.

Nothing here says what each change costs by itself.
