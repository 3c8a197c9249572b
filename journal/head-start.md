# A head start for a distant region's batches

**The problem.** A stripe holds each batch back until another region has received it, so that no transaction waits for a late batch. So a plain write takes two round trips to the nearest region.
That is 40 ms more in east and central, and 80 in west, whose updates had a p99 of 195 ms. The aim was 165, if transactions on noisy machines did not pay for it.

All figures are simulated, in ms, for east / central / west. Noisy runs have 11 nodes a region, 200 transactions a second in each, 2,000 writes a second in all, and three seeds of 4 s. Their p99s differ by 10 to 20 ms between like runs, and by more with late workers.

| transactions' p50; their p99 | machines lose 2% of their time | 10% | 10%, and two workers in each region are 70 ms late |
|---|---|---|---|
| held until received, as it was | 61 / 60 / 101; 126 / 113 / 175 | 86 / 81 / 130; 193 / 202 / 252 | 144 / 131 / 197; 366 / 386 / 395 |
| held for 45 ms at most | 62 / 61 / 102; 137 / 127 / 178 | 92 / 85 / 139; 233 / 195 / 267 | 198 / 156 / 247; 434 / 381 / 466 |
| the same, but not while a batch is overdue | 61 / 60 / 102; 133 / 132 / 179 | 98 / 85 / 141; 207 / 195 / 268 | 160 / 138 / 221; 513 / 504 / 583 |
| the same, and remote batches never linger | 61 / 60 / 101; 131 / 125 / 167 | 94 / 86 / 129; 233 / 221 / 270 | 152 / 139 / 207; 338 / 329 / 426 |
| **40 ms, while stalls are rare** | 61 / 60 / 101; 126 / 122 / 183 | 93 / 82 / 127; 205 / 197 / 242 | 154 / 131 / 178; 361 / 334 / 406 |

On three quiet nodes a region, **west's updates went from a p50 of 182 and a p99 of 197 to 142 and 156.** East's and central's did not change, and nor did transactions.
On eleven nodes, whose beat is 20 ms, a prototype took west's p99 from 214 to 173. Where machines lose a tenth of their time, the head start is mostly off, and updates wait about as long as before.
In the first column it was mostly still on, and the p99s of central and west were 8 ms longer, which three seeds cannot tell from noise. None of this has been run on processes.

**A wrong guess.** We expected transactions to pay only for batches that were already late, so that the third row would cost nothing. But the origin sees only the nearest region's stripe leader.
The hold-back's 80 ms are also the slack in which the third region's replicas may stall unseen. So the head start is given only while stalls are rare: about one in three seconds.

**It is built with 45 ms, and not 40.** At 40, east's median transaction in the census took up to 1.2 ms longer. A prototype with 45 gave west's updates a p99 of 161 ms. The noisy runs were not repeated with it.

## Why the gate waits for batches

On 75 real machines, the slowest 1% of folds waited 157 ms at east's gates and 247 at west's. A batch is released when **one** replica in **one** region has received it.
A gate needs **two** replicas of its own region to have synced it and said so, for every stripe and origin. Each region's batches all enter through that stripe's leader there.
So a stall of any stripe's leader closes its region's gates once it outlasts the slack. The slack is 40 ms, of which lingering and reports on the beat use up to 30. Central showed little of this since it led the merger, and waits before it proposes.

| with late workers, and no head start | transactions' p50 | their p99 | what it costs |
|---|---|---|---|
| as it is | 144 / 131 / 197 | 366 / 386 / 395 | |
| with no plain writes, and so no wait at the gate | 127 / 125 / 169 | 337 / 305 / 345 | |
| every replica fetches batches from their origin | 147 / 128 / 169 | 312 / 352 / 356 | three times the batches between regions |
| remote batches never linger | 128 / 122 / 175 | 306 / 298 / 399 | 22% more packets and 60% more syncs, in the census |

So batches add 6 to 28 ms to the median here, and stalls of hubs and gateways add the rest. Neither remedy was kept, since busy machines are the cause of the stalls. Fewer stripes, as in cells, mean fewer leaders that can stall.
