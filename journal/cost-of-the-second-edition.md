# What the fixes since 0.2.0 cost

**Method.** `meridian bench testing/workloads/peak.toml --scale 0.1 --data-scale 0.01`, release builds, on a machine that ran nothing else. The two commits alternate. Memory was not compared.

| run | 0183e45e: cores | east's cold p99, ms | 3fb97ee0: cores | east's cold p99, ms |
|---|---|---|---|---|
| 1 | 11.5 | 60 | 11.1 | 58 |
| 2 | 11.6 | 66 | 11.6 | 71 |
| 3 | 10.4 | 56 | 11.0 | 56 |

The differences are within the spread of either commit. What each fix costs in availability is in its file in [bugs/](bugs/).
