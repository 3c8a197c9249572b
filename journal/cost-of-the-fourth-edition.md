# What the fixes after 0.4.0 cost

c12d1be9 and a7bad323 ran alternately, three times each, on a machine of 32 cores that ran nothing else, with folders in memory. The new build checks arithmetic for overflow, and hashes its verdicts.
Every update was acked, and no run had a breach. Each cell lists the three runs in order, and waits are east's, in ms.

## A tenth of the peak
`peak.toml --scale 0.1 --data-scale 0.01 --duration 20`.

| | c12d1be9 | a7bad323 |
|---|---|---|
| nodes' cores | 8.99; 9.02; 8.72 | 8.25; 8.73; 8.65 |
| cold transactions' p99 | 65; 66; 62 | 61; 62; 62 |
| updates' p99 | 125; 123; 122 | 119; 122; 120 |
| gets' p99 | 10; 11; 10 | 9; 9; 10 |

## Three tenths of the peak
`peak.toml --scale 0.3 --data-scale 0.03 --duration 20`.

| | c12d1be9 | a7bad323 |
|---|---|---|
| nodes' cores | 17.03; 16.74; 16.82 | 17.17; 16.25; 17.06 |
| cold transactions' p50 | 70; 79; 75 | 91; 80; 68 |
| their p99 | 124; 174; 179 | **249**; 170; **201** |
| updates' p99 | 165; 250; 286 | **328**; 276; 289 |
| gets' p99 | 41; 61; 41 | **169**; 35; 44 |
| hot transactions with no answer | 1,675; 1,845; 1,861 | 2,045; 1,872; 1,654 |
| cores that the host stole | 0.19; 0.06; 0.14 | 0.58; 0.04; 0.05 |

The cores are the same within the runs' spread. The new build's p99 was longer in two runs of three, and the host stole the most in the worse of those. That has not been traced to a change. Memory and availability were not measured.
