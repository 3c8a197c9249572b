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
