# The third edition, timed against 0.3.0

The aim was 0.6 of the cores of release 0.3.0 (392a65a0), with a cold p99 within 25 ms of the floor.
**Both are missed. The ordinary release build of d382f9e2 takes 0.83 of the cores at 0.3 of the peak, and 0.72 on twelve nodes at 0.2. Its cold p99 is 31 to 36 ms over the floor at 0.3, and 24 to 26 on twelve nodes.**
The long tail that ee2971a7 had at 0.3 did not appear in three runs. No run had a breach.

## d382f9e2, against 0.3.0

The build, the kind of machine and the three commands were those of [the earlier comparison](#method), with `--dir /dev/shm` and a new seed, 8447. The commits took turns three times, the old one first.
In the order of the turns, the VM's cores waited for the host for 4.4, 3.4, 3.2, 1.3, 3.1 and 1.1 s in all.
Triples are east / central / west in ms, and the floor is 40 / 40 / 80. Every run acked 100.00% of its updates, and none had an error.

| load | build and run | cores | cold p50 | cold p99 | cold p99 in the median second | updates' p99 | gets' p99 | hot ones within 1 s |
|---|---|---|---|---|---|---|---|---|
| 0.3 | old 1 | 19.13 | 53 / 53 / 93 | 72 / 72 / 116 | 63 / 62 / 102 | 131 / 131 / 212 | 17.6 | 83.82% |
| | old 2 | 18.82 | 53 / 53 / 93 | 76 / 75 / 115 | 62 / 61 / 101 | 131 / 131 / 208 | 15.9 | 82.10% |
| | old 3 | 18.49 | 52 / 52 / 92 | 64 / 63 / 102 | 60 / 60 / 100 | 126 / 126 / 207 | 14.6 | 83.69% |
| | new 1 | 15.88 | 57 / 57 / 97 | 74 / 71 / 114 | 68 / 68 / 109 | 134 / 130 / 171 | 15.2 | 81.83% |
| | new 2 | 15.61 | 57 / 56 / 97 | 71 / 69 / 110 | 67 / 65 / 107 | 129 / 127 / 169 | 14.0 | 81.89% |
| | new 3 | 15.09 | 57 / 57 / 97 | 74 / 75 / 116 | 67 / 67 / 107 | 133 / 133 / 172 | 15.6 | 82.31% |
| 0.2 on twelve nodes | old 1 | 17.38 | 50 / 50 / 90 | 56.7 / 56.7 / 96.7 | 56 / 55 / 96 | 120 / 120 / 201 | 10.7 | 100.00% |
| | old 2 | 15.80 | 50 / 50 / 90 | 55.6 / 55.3 / 94.8 | 54 / 54 / 94 | 119 / 119 / 198 | 9.9 | 99.98% |
| | old 3 | 16.12 | 50 / 50 / 90 | 55.1 / 55.3 / 95.6 | 55 / 55 / 95 | 118 / 118 / 199 | 10.1 | 99.95% |
| | new 1 | 13.28 | 56 / 56 / 96 | 65.5 / 64.5 / 105.9 | 65 / 64 / 105 | 126 / 124 / 166 | 12.1 | 99.98% |
| | new 2 | 11.57 | 54 / 54 / 94 | 63.6 / 62.7 / 103.6 | 62 / 62 / 102 | 123 / 121 / 164 | 11.2 | 99.98% |
| | new 3 | 11.60 | 55 / 55 / 95 | 64.0 / 63.6 / 104.6 | 64 / 63 / 104 | 123 / 122 / 165 | 11.1 | 99.98% |
| `hot.toml` | old 1 | 8.34 | 49 / 49 / 89 | 53 / 53 / 93 | 52 / 52 / 93 | 114 / 114 / 194 | 8.3 | 99.51% |
| | old 2 | 7.94 | 48 / 49 / 89 | 52 / 53 / 93 | 52 / 52 / 92 | 113 / 113 / 193 | 8.0 | 99.80% |
| | old 3 | 7.96 | 48 / 49 / 89 | 52 / 52 / 93 | 52 / 52 / 92 | 113 / 114 / 194 | 8.2 | 99.49% |
| | new 1 | 6.56 | 51 / 51 / 92 | 57 / 56 / 98 | 57 / 57 / 98 | 116 / 115 / 158 | 8.4 | 99.85% |
| | new 2 | 5.91 | 51 / 51 / 91 | 56 / 56 / 96 | 56 / 56 / 97 | 113 / 114 / 158 | 7.8 | 99.80% |
| | new 3 | 5.73 | 50 / 50 / 91 | 56 / 55 / 96 | 56 / 55 / 96 | 114 / 112 / 157 | 7.5 | 99.77% |

**The new build's cold p50 is 2 to 6 ms longer at every load,** and its nodes take 11% more memory at 0.3. The noisy fleet was not run again.

## ee2971a7, against 0.3.0

This earlier build took 0.89 of the cores at 0.3, and 0.74 on twelve nodes. At 0.3 its tail was far worse than the old build's in two runs of three.

### Method

Both commits were built with `CARGO_PROFILE_RELEASE_DEBUG=false cargo build --release --locked -p meridian-cli`. They took turns three times, the old one first, on a quiet VM with 32 AMD EPYC cores.
Each turn ran these three commands, with the commit's own load generator and workloads. The workloads' seed was changed to 7331, to which nothing had been tuned. There was no TLS, and the folders were in memory.

```sh
meridian bench peak.toml --scale 0.3 --data-scale 0.02 --duration 15 --check-share 0.02
meridian bench peak.toml --scale 0.2 --data-scale 0.02 --duration 15 --check-share 0.02 --nodes 12 --pipelined
meridian bench hot.toml --scale 0.05 --data-scale 0.005 --duration 12 --pipelined
```

In the order of the turns, the VM's cores waited for the host for 1.8, 3.3, 2.7, 1.8, 1.6 and 6.6 s in all. So the new build's best run at 0.3 was in the turn that lost the most, and the host's waits do not explain its bad runs.

### Every run

Triples are east / central / west in ms, and the floor is 40 / 40 / 80. Every run acked 100.00% of its updates.

| load | build and run | cores | cold p50 | cold p99 | cold p99 in the median second | updates' p99 | gets' p99 | hot ones within 1 s |
|---|---|---|---|---|---|---|---|---|
| 0.3 | old 1 | 19.79 | 55 / 55 / 95 | 82 / 79 / 129 | 67 / 68 / 110 | 141 / 142 / 226 | 25.8 | 80.65% |
| | old 2 | 18.94 | 53 / 53 / 93 | 65 / 64 / 104 | 63 / 62 / 102 | 130 / 129 / 210 | 17.6 | 80.57% |
| | old 3 | 18.91 | 53 / 53 / 93 | 70 / 69 / 116 | 62 / 61 / 102 | 131 / 130 / 212 | 17.4 | 81.13% |
| | new 1 | 17.16 | 63 / 62 / 103 | **168 / 116 / 194** | 78 / 75 / 116 | 182 / 157 / 196 | **42.8** | 80.32% |
| | new 2 | 16.92 | 62 / 61 / 102 | **141 / 118 / 205** | 76 / 75 / 116 | 167 / 162 / 249 | **42.6** | 79.94% |
| | new 3 | 15.33 | 57 / 57 / 97 | 78 / 71 / 110 | 67 / 66 / 107 | 138 / 138 / 169 | 15.4 | 80.27% |
| 0.2 on twelve nodes | old 1 | 17.70 | 51 / 51 / 91 | 58.5 / 57.9 / 97.8 | 56 / 56 / 97 | 123 / 122 / 202 | 11.5 | 99.96% |
| | old 2 | 17.86 | 51 / 51 / 91 | 57.1 / 57.1 / 97.5 | 57 / 56 / 97 | 121 / 121 / 202 | 11.5 | 99.98% |
| | old 3 | 16.26 | 50 / 50 / 90 | 54.8 / 54.9 / 95.0 | 54 / 54 / 95 | 119 / 118 / 199 | 10.0 | 99.98% |
| | new 1 | 13.05 | 56 / 55 / 96 | 66.3 / 65.1 / 107.1 | 67 / 65 / 106 | 127 / 125 / 168 | 12.4 | 99.86% |
| | new 2 | 13.69 | 56 / 56 / 96 | 66.5 / 65.8 / 106.3 | 67 / 66 / 106 | 127 / 126 / 168 | 12.8 | 99.86% |
| | new 3 | 13.02 | 55 / 55 / 96 | 66.4 / 64.9 / 105.6 | 66 / 65 / 105 | 126 / 124 / 168 | 12.1 | 99.91% |
| `hot.toml` | old 1 | 8.82 | 49 / 49 / 89 | 53 / 53 / 93 | 53 / 53 / 93 | 114 / 114 / 195 | 8.4 | 99.76% |
| | old 2 | 8.26 | 49 / 49 / 89 | 53 / 53 / 93 | 52 / 52 / 93 | 114 / 114 / 194 | 8.3 | 99.59% |
| | old 3 | 8.28 | 49 / 49 / 89 | 53 / 52 / 93 | 52 / 52 / 93 | 114 / 113 / 194 | 8.2 | 99.87% |
| | new 1 | 6.45 | 51 / 51 / 92 | 57 / 57 / 98 | 57 / 57 / 98 | 116 / 115 / 159 | 8.5 | 99.85% |
| | new 2 | 6.27 | 51 / 51 / 92 | 57 / 57 / 98 | 57 / 56 / 97 | 115 / 116 / 158 | 8.2 | 99.94% |
| | new 3 | 6.36 | 51 / 51 / 92 | 57 / 56 / 98 | 57 / 56 / 98 | 116 / 115 / 158 | 8.4 | 99.64% |

The callers at 0.3 do not ask for chains, so a fifth of their hot transactions miss the second in both builds. In `hot.toml` the busiest container took 172 to 176 commits a second in the old build, and 173 to 177 in the new.
The calls that failed there were nearly all `refused` in the old build: 50, 87 and 24, with one `unknown`. In the new build 8, 2 and 22 were `refused`, 20, 6 and 51 were `unknown`, and two were given up. That shift is [a known price of rehearsals](rehearsals.md).

**At 0.3 the new build's runs are of two kinds, and the cause has not been traced.** Two took 1.6 to 1.8 more cores than the third, and were 9 to 11 ms slower in the median second, so the first second is not the whole cause.
A guess is that their gateways kept their sessions lent. That costs about 1.1 cores, and [the run on a disk](rounds-by-load.md#together), which did so, had much the same p50, p99 and gets. The threads' figures were not kept. [A later trace](the-first-second.md) confirmed that guess, and found the tail in the first second.

[The earlier comparison](rounds-by-load.md#together) had 0.77 and 0.69 of the cores, and no run of the slow kind in memory. It had `codegen-units = 1`, [a patch that was not kept](swamped-thread.patch), the workload's own seed and an earlier commit. Which of those matters is not known.

### A noisy fleet

A script outside the repository started 27 nodes on seven cores, with a cluster file of edition 2 and 3 ms on the workers' links. It offered 10,000 writes with regional acks, 100 transactions and 1,000 gets a second.
After 20 quiet seconds, each node and its relay waited on a crowded eighth core for 30 to 70% of the time, in slices of 5 to 80 ms. The script's own seed was not changed.
**Each build ran once.** The two ran at the same time, 12 s apart, on separate sets of eight cores. Waits are those of the median second, from seconds 2 to 15 and 35 to 75.

| | build | updates acked | cores, of 7 | cold p50 | cold p99 | updates' p99 | gets' p99 |
|---|---|---|---|---|---|---|---|
| quiet | old | 100% | 6.8 | 102 / 88 / 142 | 123 / 105 / 168 | 71 / 71 / 70 | 29 / 28 / 28 |
| | new | 100% | 6.8 | 132 / 110 / 172 | 171 / 132 / 224 | 126 / 120 / 122 | 71 / 77 / 70 |
| noisy | old | **93.1%** | 4.2 | 309 / 262 / 388 | 569 / 478 / 623 | never | 177 / 174 / 176 |
| | new | **100%** | 4.5 | 354 / 278 / 407 | 598 / 467 / 649 | 295 / 299 / 308 | 190 / 183 / 202 |

Under noise the old build's gateways refused 13,304 calls for `cores` and 225 for `kv_apply`, and the new build's refused none. Its transactions took 16 to 45 ms longer at the median, while it served more writes.
**Before the noise, when the seven cores were full, the new build was slower at everything,** and its gets' p99 was two and a half times the old one's. That has not been traced either.

## Against the aims

These are the results of d382f9e2. Shares of the cores are ratios of the medians.

| aim | result | |
|---|---|---|
| At most 0.6 of the cores at 0.3 | 0.83; the three pairs gave 0.83, 0.83 and 0.82 | missed |
| A cold p99 within 25 ms of the floor at 0.3 | The worst region was 34, 31 and 36 ms over it. | missed |
| At most 0.6 of the cores at 0.2 on twelve nodes | 0.72; the three pairs gave 0.76, 0.73 and 0.72 | missed |
| A cold p99 within 25 ms of the floor there | The worst region was 25.9, 23.6 and 24.6 ms over it. The old build met this aim. | met in two runs of three |
| One machine holds 0.45 within 30 ms of the floor | It was not run again, and [was far off before](rounds-by-load.md#together). | missed |
| West's updates have a p99 of 165 ms or less | 157 to 158 in `hot.toml`, 164 to 166 on twelve nodes and 169 to 172 at 0.3 | missed at 0.3, and once on twelve nodes |
| Hot transactions are no worse | They are level or better in `hot.toml` and on twelve nodes. At 0.3 the new build commits 0.2 to 2.0 points fewer within a second. | missed at 0.3 |
| Gets are no worse, beyond 3 ms | They were at most 1.4 ms worse in any pair. | met |
| No breach | There was none in the 18 runs. | met |

These runs say nothing about failover or the whole peak. What each step gained, and the distance from the roofline, are in [the page on rounds](rounds-by-load.md).
