# The baseline

The first version that does the whole main job is commit **04e49e1aad51**, tagged `baseline`. It already has
the one-round-trip [merger](merger.md). Later versions are measured against it with the same command, in
alternating runs on a quiet machine with 32 hardware threads:

```sh
meridian bench testing/workloads/peak.toml --scale 0.1 --data-scale 0.01 --duration 15
```

Each version brings its own load generator and layout. Triples are east / central / west, in ms, and the floor is
40 / 40 / 80. Every run is listed. None had a breach, and `verify` agreed after each.

## d382f9e2, against the first version

The command above ran on 32 AMD EPYC cores and one disk, with ordinary release builds. Every update was acked, and no run had a breach or an error. `verify` was not run separately. Memory is the sum of the nine nodes' peaks, and the last column is how long the host kept the run waiting for a core.

| commit | cold p50 | cold p99 | in the median second | update p99 | get p99 | hot ones within 1 s | server cores | memory, MiB | unanswered | waited, s |
|---|---|---|---|---|---|---|---|---|---|---|
| 04e49e1 | 53 / 52 / 94 | 94 / 88 / 137 | 78 / 73 / 117 | 107 / 100 / 151 | 16.4 | 96.2% | 17.29 | 5,208 | 71 | 3.4 |
| (generator late) | 80 / 78 / 120 | 251 / 253 / 293 | 129 / 122 / 169 | 258 / 258 / 302 | 83.4 | 90.6% | 13.21 | 5,284 | 109 | 147.6 |
| | 53 / 52 / 93 | 160 / 153 / 201 | 67 / 64 / 105 | 183 / 163 / 221 | 9.3 | 95.4% | 16.52 | 5,141 | 70 | 8.0 |
| d382f9e2 | 54 / 54 / 94 | 61 / 60 / 101 | 61 / 60 / 101 | 120 / 120 / 162 | 9.2 | 89.4% | 8.09 | 6,688 | 170 | 0.2 |
| | 55 / 54 / 95 | 62 / 62 / 103 | 61 / 61 / 102 | 121 / 120 / 164 | 9.3 | 87.9% | 8.57 | 6,686 | 168 | 0.4 |
| | 54 / 53 / 94 | 61 / 60 / 102 | 60 / 59 / 100 | 120 / 119 / 162 | 8.9 | 89.3% | 7.76 | 6,666 | 174 | 0.2 |

The median of the cores is 51% lower, and the cold p99 is lower in every pair. The host disturbed the first version more, above all in its second run, so take its first row as the fair one.
**Against that row, three things are worse.** An update waits longer, the nodes take 28% more memory, and fewer hot transactions commit within a second. More than twice as many calls go unanswered, all of them hot transactions.

## 58b14938, against the first version

The command above ran on 32 AMD EPYC cores and one disk; the first version keeps the workload in `workloads/`. Every update was acked. Memory is the sum of the nine nodes' peaks, and the last column is how long the host kept the run waiting for a core.

| commit | cold p50 | cold p99 | update p99 | get p99 | server cores | memory, MiB | unanswered | waited, s |
|---|---|---|---|---|---|---|---|---|
| 04e49e1 | 53 / 52 / 93 | 92 / 87 / 138 | 102 / 100 / 148 | 16.4 | 17.10 | 5,157 | 70 | 3 |
| | 52 / 51 / 92 | 67 / 64 / 109 | 74 / 69 / 116 | 8.7 | 16.86 | 5,189 | 65 | 5 |
| | 53 / 52 / 93 | 96 / 76 / 133 | 99 / 86 / 142 | 9.1 | 16.82 | 5,189 | 64 | 7 |
| 58b14938 | 50 / 50 / 90 | 55 / 55 / 95 | 118 / 117 / 198 | 8.9 | 10.63 | 6,796 | 130 | 0 |
| | 51 / 50 / 91 | 79 / 79 / 119 | 118 / 118 / 199 | 9.1 | 10.98 | 6,787 | 142 | 1 |
| (generator late) | 51 / 51 / 91 | 64 / 69 / 110 | 127 / 127 / 208 | 21.7 | 12.00 | 6,813 | 149 | 2 |

The median of the cores is 35% lower. The cold p99 is lower in two pairs, and **higher in the second,** where the host was quiet. That tail was not traced.
As in the comparison of e525ed8a below, an update waits longer, the nodes take 31% more memory, and twice as many calls go unanswered. All of those were hot transactions that it refused.

## 6e1b48ee, against 953ad49e

6e1b48ee lacks only the two fixes to replication in 4e6a38e6 and 58b14938. The command above ran on one disk, and then with `--scale 0.3 --data-scale 0.03 --dir /dev/shm`, **where a sync costs nothing.** The commits alternated on 32 AMD EPYC cores.
**The host was busy throughout.** The last column is how long it kept a round of both scales waiting for a core. The generator was late in 953ad49e's first run at 0.1, and in all six at 0.3.

| scale | commit | cold p50 | cold p99 | update p99 | get p99 | server cores | memory, MiB | hot, unanswered | waited, s |
|---|---|---|---|---|---|---|---|---|---|
| 0.1 | 953ad49e | 71 / 69 / 110 | 103 / 100 / 145 | 181 / 173 / 262 | 22.8 | 12.07 | 7,191 | 207 | 361 |
| | | 54 / 53 / 94 | 70 / 66 / 114 | 134 / 131 / 218 | 11.1 | 11.11 | 7,117 | 164 | 110 |
| | | 56 / 55 / 96 | 65 / 64 / 106 | 130 / 129 / 211 | 11.8 | 11.73 | 7,120 | 184 | 173 |
| | 6e1b48ee | 62 / 61 / 102 | 78 / 76 / 117 | 141 / 141 / 221 | 15.6 | 11.76 | 6,810 | 192 | 264 |
| | | 53 / 52 / 93 | 61 / 60 / 101 | 124 / 123 / 204 | 10.1 | 11.16 | 6,767 | 159 | 98 |
| | | 55 / 54 / 95 | 71 / 70 / 112 | 136 / 135 / 217 | 12.5 | 11.32 | 6,849 | 169 | 135 |
| 0.3 | 953ad49e | 329 / 236 / 327 | 1,855 / 1,317 / 1,121 | failed / 1,041 / 2,023 | 613 | 17.31 | 14,196 | 2,508 | 361 |
| | | 59 / 59 / 99 | 76 / 76 / 119 | 162 / 163 / 275 | 33.3 | 17.96 | 14,155 | 1,121 | 110 |
| | | 71 / 71 / 111 | 147 / 220 / 189 | 272 / 310 / 362 | 116 | 17.25 | 14,161 | 1,376 | 173 |
| | 6e1b48ee | 77 / 75 / 117 | 355 / 309 / 590 | 313 / 319 / 513 | 176 | 16.51 | 14,215 | 1,348 | 264 |
| | | 58 / 57 / 98 | 75 / 74 / 116 | 138 / 138 / 220 | 21.6 | 17.42 | 14,189 | 1,108 | 98 |
| | | 58 / 57 / 98 | 91 / 87 / 134 | 162 / 169 / 239 | 31.3 | 17.33 | 14,194 | 1,113 | 135 |

953ad49e's first run at 0.3 also left 277 cold transactions and 1.9% of updates unanswered. Every other run acked every update.

**These runs show no gain or loss in waits.** The host disturbed 953ad49e more in every pair, and the ranges overlap. The medians of the cores are 3% lower at 0.1, which is within the spread, and the same at 0.3. The aim was a third fewer.
Memory is 4% lower at 0.1, and 0.2% higher at 0.3.

## e525ed8a, against the first version

The command above ran on 32 AMD EPYC cores and one disk; the first version keeps the workload in `workloads/`. Every update was acked. Memory is the sum of the nine nodes' peaks, and the last column is how long the host kept the run waiting for a core.

| commit | cold p50 | cold p99 | update p99 | get p99 | server cores | memory, MiB | unanswered | waited, s |
|---|---|---|---|---|---|---|---|---|
| 04e49e1 | 55 / 53 / 96 | 99 / 86 / 140 | 115 / 98 / 155 | 17.4 | 17.07 | 5,303 | 72 | 11 |
| | 52 / 51 / 92 | 71 / 65 / 122 | 75 / 72 / 131 | 7.7 | 17.04 | 5,175 | 67 | 3 |
| | 53 / 52 / 93 | 83 / 68 / 128 | 91 / 79 / 136 | 8.5 | 16.75 | 5,217 | 64 | 11 |
| e525ed8a | 51 / 50 / 90 | 56 / 55 / 95 | 118 / 117 / 198 | 9.0 | 10.62 | 6,765 | 137 | 0 |
| | 51 / 51 / 91 | 57 / 56 / 97 | 120 / 119 / 200 | 9.3 | 11.26 | 6,772 | 143 | 3 |
| | 51 / 50 / 91 | 56 / 55 / 96 | 118 / 117 / 198 | 8.9 | 10.81 | 6,821 | 150 | 0 |

The cores are 37% fewer, and the cold p99 is lower in every pair. The host disturbed the first version more, so take its middle row as the fair one.
**Three things are worse.** An update waits longer, because [its batch crosses first](holding-back.md). The nodes take 30% more memory. And twice as many calls go unanswered: all of e525ed8a's were hot transactions that it refused, while the first version's nearly all ended as `unknown`.

## e525ed8a, against 953ad49e

The runs alternated, for 15 s each, on 32 AMD EPYC cores, with a tenth as much data as load. At 0.1 the nodes shared one disk, and **at 0.3 their folders were in memory.** Every update was acked.
Memory is the sum of the nine nodes' peaks. The last column is how long the host kept a round of both scales waiting for a core.

| scale | commit | cold p50 | cold p99 | update p99 | get p99 | server cores | memory, MiB | unanswered (all hot) | waited, s |
|---|---|---|---|---|---|---|---|---|---|
| 0.1 | 953ad49e | 52 / 51 / 92 | 62 / 60 / 102 | 123 / 122 / 206 | 10.3 | 11.99 | 7,124 | 141 | 9 |
| | | 51 / 50 / 91 | 56 / 55 / 96 | 118 / 118 / 199 | 9.1 | 10.90 | 7,096 | 146 | 18 |
| | | 51 / 51 / 91 | 57 / 57 / 97 | 120 / 119 / 200 | 9.3 | 11.25 | 7,101 | 138 | 9 |
| | e525ed8a | 51 / 50 / 91 | 56 / 55 / 96 | 118 / 117 / 199 | 9.0 | 11.19 | 6,792 | 139 | 2 |
| | | 51 / 50 / 91 | 62 / 61 / 104 | 126 / 126 / 209 | 9.8 | 11.03 | 6,817 | 148 | 6 |
| | | 51 / 50 / 91 | 59 / 57 / 98 | 118 / 117 / 198 | 8.9 | 10.77 | 6,821 | 143 | 2 |
| 0.3 | 953ad49e | 53 / 53 / 93 | 66 / 64 / 105 | 135 / 136 / 218 | 18.3 | 19.29 | 14,153 | 1,032 | 9 |
| | (generator late) | 55 / 55 / 95 | 86 / 86 / 126 | 184 / 206 / 275 | 38.6 | 18.90 | 14,157 | 1,086 | 18 |
| | | 53 / 53 / 93 | 65 / 65 / 104 | 136 / 137 / 212 | 17.7 | 19.02 | 14,165 | 1,032 | 9 |
| | e525ed8a | 52 / 52 / 93 | 63 / 64 / 105 | 127 / 128 / 215 | 15.6 | 18.67 | 14,196 | 1,015 | 2 |
| | | 53 / 53 / 93 | 64 / 64 / 104 | 128 / 128 / 208 | 15.6 | 18.56 | 14,183 | 1,023 | 6 |
| | | 52 / 52 / 92 | 62 / 62 / 102 | 126 / 125 / 206 | 14.8 | 18.63 | 14,191 | 1,027 | 2 |

The medians of the cores are 2% lower at both scales, where the aim was a third. At 0.1 that is within the spread, and the host disturbed 953ad49e more in every pair.
Memory is 4% lower at 0.1, and 0.2% higher at 0.3.

## 839fb7da, against 953ad49e

The runs alternated, for 20 s each, on 32 AMD EPYC cores, with a tenth as much data as load. **The nodes' folders were in memory, where a sync costs nothing,** so these rows do not compare with those of other sections.
839fb7da was not run against the first version, with `--ordered eta`, or on eleven nodes a region. The last column is how long the host kept a round of both scales waiting for a core.

| scale | commit | cold p50 | cold p99 | update p99 | get p99 | server cores | hot, unanswered | waited, s |
|---|---|---|---|---|---|---|---|---|
| 0.1 | 953ad49e | 49 / 49 / 89 | 56 / 56 / 97 | 117 / 118 / 198 | 9.4 | 10.17 | 173 | 9 |
| | | 49 / 49 / 89 | 53 / 54 / 93 | 115 / 115 / 195 | 8.8 | 9.16 | 172 | 2 |
| | | 49 / 50 / 89 | 54 / 54 / 94 | 115 / 115 / 196 | 8.9 | 9.44 | 179 | 4 |
| | 839fb7da | 49 / 49 / 89 | 53 / 53 / 93 | 114 / 115 / 195 | 8.7 | 9.07 | 174 | 15 |
| | | 49 / 49 / 89 | 53 / 53 / 94 | 115 / 115 / 196 | 8.9 | 9.86 | 181 | 47 |
| | | 49 / 49 / 89 | 53 / 53 / 93 | 115 / 115 / 195 | 8.7 | 9.00 | 184 | 1 |
| 0.3 | 953ad49e | no report: the round reached our limit of 180 s, where the others took 159 to 171 | | | | | | 9 |
| | | 52 / 52 / 92 | 61 / 61 / 101 | 129 / 130 / 209 | 15.3 | 18.80 | 1,382 | 2 |
| | | 52 / 52 / 92 | 62 / 61 / 101 | 131 / 132 / 211 | 16.4 | 18.68 | 1,390 | 4 |
| | 839fb7da | 53 / 53 / 93 | 64 / 63 / 105 | 130 / 131 / 211 | 16.7 | 18.42 | 1,400 | 15 |
| | (generator late) | 59 / 59 / 99 | 148 / 164 / 185 | 200 / 212 / 284 | 87.7 | 18.48 | 1,538 | 47 |
| | | 51 / 52 / 92 | 60 / 59 / 99 | 127 / 125 / 204 | 13.5 | 18.25 | 1,391 | 1 |

The medians of the cores are 4% and 2% lower. At 0.1 that is within the spread.

## ecdf5529, against 953ad49e

Likewise, but on a disk. Every update was acked. The generator took 7.0 to 7.7 cores at 0.3 and was late in all six runs, which the waits include.

| scale 0.3 | cores | cold p50 | cold p99 | update p99 | largest node MiB | unanswered cold, hot | generator late p99 |
|---|---|---|---|---|---|---|---|
| 953ad49e 1 | 18.30 | 114/107/153 | 237/254/292 | 431/479/544 | 1663 | 0, 2277 | 17 |
| ecdf5529 1 | 17.86 | 72/68/112 | 308/263/359 | 436/379/521 | 1668 | 0, 1886 | 129 |
| 953ad49e 2 | 18.45 | 76/73/117 | 223/232/352 | 425/416/521 | 1664 | 0, 1899 | 134 |
| ecdf5529 2 | 17.77 | 88/86/124 | 534/674/500 | 544/573/573 | 1667 | 1, 2063 | 245 |
| 953ad49e 3 | 18.33 | 98/94/137 | 303/278/406 | 548/487/642 | 1660 | 0, 2066 | 17 |
| ecdf5529 3 | 17.81 | 121/113/160 | 841/788/764 | 1218/1200/1308 | 1667 | 24, 2413 | 158 |

| scale 0.1 | cores | cold p50 | cold p99 | largest node MiB | unanswered (all hot) |
|---|---|---|---|---|---|
| 953ad49e 1 | 10.63 | 50/50/90 | 56/55/96 | 889 | 184 |
| ecdf5529 1 | 10.56 | 50/50/90 | 55/54/95 | 838 | 169 |
| 953ad49e 2 | 11.18 | 51/51/91 | 57/56/97 | 889 | 181 |
| ecdf5529 2 | 10.61 | 51/50/90 | 55/55/96 | 828 | 182 |
| 953ad49e 3 | 11.03 | 51/50/91 | 56/56/96 | 893 | 190 |
| ecdf5529 3 | 10.26 | 50/50/90 | 55/55/95 | 836 | 175 |

One run of 8bb12a05 at 0.1 with `--nodes 11`, while its nodes were stalled 1,404 times, had a cold p50 of 51 / 51 / 91 and a p99 of 85 / 92 / 132 on 12.11 cores. The longest wait was 545 ms, and 259 hot transactions went unanswered.

## 4c186a8, against the first version

The host was busy. The last column is how long it kept the run waiting for a core, and only the second pair's later run was undisturbed.

| | cold p50 | cold p99 | update p99 | get p99 | server cores | waited, s |
|---|---|---|---|---|---|---|
| baseline | 547 / 465 / 572 | 1,397 / 1,135 / 1,546 | 1,170 / 1,236 / 1,429 | 678 | 11.3 | 428 |
| | 61 / 58 / 101 | 97 / 85 / 141 | 104 / 94 / 150 | 13.8 | 15.1 | 65 |
| | 56 / 55 / 96 | 116 / 113 / 161 | 132 / 120 / 172 | 14.0 | 15.9 | 43 |
| now | 132 / 127 / 171 | 300 / 310 / 417 | 413 / 401 / 1,423 | 151 | 8.6 | 306 |
| | 51 / 51 / 91 | 56 / 55 / 95 | 72 / 72 / 112 | 4.8 | 9.0 | 2 |
| | 54 / 54 / 94 | 72 / 69 / 111 | 89 / 88 / 130 | 8.5 | 9.8 | 69 |

Undisturbed, that is the same as ee1b80d: the work between them was for [small machines](fewer-packets.md) and
[stalling ones](stalling-machines.md). [Higher scales](#earlier-runs-at-several-scales) are below. Other triangles, at a quarter of
the peak, one run each: 30 / 60 / 70 gave a p99 of 63 / 60 / 96 over a floor of 30 / 30 / 60. With 80 / 80 / 80, on a disturbed host,
the p50 was 106 / 105 / 101, the p99 498 / 400 / 442, and 1% of updates were refused.

Whole-program optimisation saves about 4% of the cores, and had the lower p99 in east and west in all three pairs. It takes the build from
103 s to 393, so it is the profile `dist`, and not the first thing that a visitor waits for.

## Before that (ee1b80d)

| | cold p50 | cold p99 | update p99 | get p99 | search p99 | server cores |
|---|---|---|---|---|---|---|
| baseline | 59 / 58 / 100 | 101 / 107 / 145 | 112 / 112 / 161 | 26.0 | 28 | 16.3 |
| | 52 / 51 / 93 | 72 / 66 / 114 | 78 / 72 / 123 | 8.1 | 9 | 16.8 |
| | 55 / 54 / 95 | 93 / 81 / 136 | 104 / 93 / 146 | 10.8 | 11 | 16.0 |
| now | 51 / 50 / 90 | 54 / 54 / 94 | 73 / 72 / 112 | 4.6 | 36 | 8.9 |
| | 51 / 50 / 91 | 55 / 54 / 95 | 72 / 72 / 112 | 4.7 | 35 | 9.0 |
| | 51 / 50 / 91 | 55 / 54 / 95 | 73 / 72 / 112 | 4.7 | 35 | 9.3 |

The host kept the baseline's runs waiting for a core more than ours (9 to 34 s against 1 to 11), so take its middle
row as the fair one. The gains are in [the-tail.md](the-tail.md) and [disk-bytes.md](disk-bytes.md). Searches and the
relaxed stores' lag (about 50 ms, from 30) have paid for some of it.

| scale, one run of 20 s each | cold p99 | update p99 | get p99 | server cores | updates a core |
|---|---|---|---|---|---|
| 0.15 | 56 / 55 / 96 | 74 / 73 / 114 | 5.3 | 11.0 | 20,500 |
| **0.2** | 61 / 59 / 100 | 78 / 76 / 117 | 6.7 | 13.7 | 22,000 |
| 0.25 | 108 / 96 / 160 | 139 / 137 / 188 | 11.8 | 16.0 | 23,400 |

**A fifth of peak is the most at which that machine keeps within the floor + 25 ms.** At a quarter, the nodes and the
generator take 22 of its 32 threads, and its one disk makes 18 logs' syncs wait for each other. Four earlier runs at a
quarter, on nearly this code, gave 77, 89, 105 and 106 ms in east. On another machine, with a faster disk and a
quarter of the data, it gave 62 / 60 / 102 on 12.4 cores.

Other triangles, at a quarter and on 70a5b3f, while the host was taking about a core away: 80 / 80 / 80 gave a p50 of
105 / 104 / 102 and a p99 of 146 / 140 / 136. With 30 / 60 / 70 the first six seconds were at 58 to 72 ms in east; then
it was overloaded, and refused a fifth of the updates. With TLS the p50 was 10 ms longer and the p99 3 to 14, on the
same cores, but that pair was as disturbed.

# Earlier (d34f8c7)

## A tenth of peak: 150,000 attribute updates and 4,000 transactions a second

| | cold p50 | cold p99 | update p99 | get p99 | server cores |
|---|---|---|---|---|---|
| baseline | 56 / 54 / 96 | 94 / 87 / 133 | 101 / 100 / 145 | 18.8 | 16.9 |
| | 56 / 54 / 96 | 92 / 79 / 136 | 98 / 87 / 146 | 9.9 | 16.0 |
| | 57 / 56 / 97 | 95 / 81 / 138 | 104 / 89 / 150 | 10.6 | 16.2 |
| d34f8c7 | 57 / 57 / 97 | 112 / 110 / 153 | 96 / 95 / 136 | 34.8 | 8.2 |
| | 58 / 57 / 98 | 108 / 99 / 148 | 115 / 109 / 153 | 13.2 | 8.6 |
| | 57 / 57 / 98 | 83 / 77 / 127 | 92 / 88 / 135 | 7.7 | 8.6 |

**The cores have halved, and the p99 has not improved.** Its median run is 14, 18 and 12 ms worse, and its spread is
wider. The cores came from [fewer messages](wake-ups.md), [seats and rounds](seats-and-rounds.md) and
[a new engine](store-engine.md). Longer paces and rounds each add a few milliseconds, and we have not yet traced
what makes the tail. In each run about 70 operations went unanswered; we take them for hot transactions that ran
out of time, and have not confirmed it.

## A quarter of peak (`--scale 0.25 --data-scale 0.025`)

Neither version holds this well: with the load generator, it fills the machine. The baseline's three runs were in
another sitting than the later version's one.

| | cold p99 | server cores | updates acked |
|---|---|---|---|
| baseline | 1,160 / 1,013 / 1,041 | 21.8 | all |
| | 554 / 462 / 557 | 20.2 | all |
| | 298 / 316 / 385 | 20.0 | all |
| d34f8c7 | 696 / 735 / 3,783 | 18.2 | 94%; the rest refused |

The later version gets one stripe at this load, where the baseline has two. Whether that one thread is the limit is
the first thing to find out.

## A fiftieth of peak (`--scale 0.02 --data-scale 0.002`, the full 120 s)

35cda72, once, on an 8-core VM: every operation answered, 1.05 million answers checked, cold p99 72 / 71 / 114,
gets 8.9, and 3.1 cores ([report](reports/peak.json)).

## Earlier runs at a tenth of the peak

`peak.toml` with a tenth as much data as load, on 32 hardware threads.

| of the peak | commit | p99 | server cores | updates a core |
|---|---|---|---|---|
| 0.1 | 62a766c | 58 / 57 / 98; 55 / 55 / 95; and on a starved host, 144 / 135 / 193 | 9.2 to 10.3 | 15,500 |
| 0.1 | 4b32053, alternating with it | 67 / 64 / 108; 55 / 55 / 95; and on a starved host, 92 / 89 / 130 | 9.1 to 10.5 | 15,100 |
| 0.1 | 5c2d5d1 | 55 / 55 / 95; 58 / 58 / 98; 54 / 54 / 94 | 8.6 to 9.6 | 16,100 |
| 0.1 | 4c186a8 | 56 / 55 / 95; and with the host taking cores away, 72 / 69 / 111 and 300 / 310 / 417 | 9.0 | 16,700 |

In runs that alternated with 5c2d5d1's, c448077 gave 59 / 58 / 98, 55 / 54 / 94 and 55 / 54 / 95 on 9.0 to 9.6 cores. Since then the p99 of a search has gone
from 34 ms to 6, and that of an update from 72 / 71 / 111 to 110 / 110 / 190, because [its batch crosses first](holding-back.md).

## Earlier runs at several scales

`peak.toml` with a tenth as much data as load, on 32 hardware threads and one disk. Runs of 15 to 30 s; all are listed.

| of the peak | commit | p99 | server cores | updates a core |
|---|---|---|---|---|
| 0.1 | cb866ee0, [alternating with 953ad49e](cost-of-right-answers.md) | 65 / 64 / 105; 55 / 55 / 96; 57 / 56 / 97 | 11.1 to 11.8 | 13,100 |
| 0.1 | 26c826e2, likewise, on a busy host | 100 / 97 / 142; 88 / 85 / 127; and with one stall that is not explained, 1,276 / 1,170 / 1,289 | 10.8 to 13.0 | 12,200 |
| 0.3 | 4b32053 | 60 / 60 / 100; 65 / 64 / 106 | 17 | 26,400 |
| 0.35 | 4b32053 | 266 / 247 / 344, with the generator late | 18 | 29,000 |
| 0.2 | 4c186a8 | 59 / 58 / 98 | 13.8 | 21,700 |
| 0.25 | 1dc3221 | 103 / 84 / 135; 113 / 99 / 152; and with the host taking cores, 174 / 170 / 266 | 16.2 to 16.6 | 23,000 |
| 0.25, built with `--profile dist` | 1dc3221 | 65 / 97 / 105; 71 / 70 / 109; 81 / 81 / 131 | 15.5 to 16.3 | 23,600 |

A plain write's p99 is about 120 / 120 / 200, because [its batch crosses first](holding-back.md). The rows of 4c186a8 and 1dc3221 are from before it did. [On eleven nodes a region, and under stalls](what-a-verdict-waits-for.md), the waits are longer: 66 / 64 / 106 and 93 / 86 / 132, as medians of three runs on ac3c8b1.

Three tenths of the peak is about the most that stays within 25 ms of the floor. Past that, the nodes and the load generator fill the machine.
