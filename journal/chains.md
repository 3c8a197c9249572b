# Chains: many commits in each turn

**The problem.** [Turns](hot-entities.md) give a hot attribute one commit for each round trip between regions, about 15 a second. `hot.toml` offers its busiest container 200,
so a fifth of the hot transactions were refused whatever else was done.

## What a link depends on

| option | |
|---|---|
| A read that names its predecessor's id. The certifier looks up that outcome, and checks the read from its position. | Not built. It needs a new kind of read, a new outcome, a hash of the value, and outcomes that are kept after they are settled. It also shows one token another's ids. |
| The condition `equals`. | 1 equals 1.0, so a function could commit on a value that it had not seen. |
| **A condition on the very same value.** | One line in the certifier. Fingerprints, rights, budgets and all three checkers already handle conditions. |

So a link is validated by value. It commits if its value is there, whoever wrote it, and that is serializable: the function would do the same if it ran at that position.
The price is a pre-read in each hand-off, and that a read of a whole entity cannot be chained.

## Where a caller waits

At its read. Answering a *transaction* with "run again on these values" would have been a new outcome with no position, which a resend might contradict, and the function would run twice for each commit.
A read has no effect, so it can be delayed, refused or repeated freely. It takes its snapshot before it waits, so that the store is no part of a hand-off.

Regions still share the field through the log alone: one caller in each is rejected to take a place, and its turn carries the chain. Those rejections are most of the attempts above one for each commit.
We had hoped to replace part of the turns' code, and could not: callers who do not consent need all of it.

## On real processes

`meridian bench testing/workloads/hot.toml --scale 0.05 --data-scale 0.005 --duration 30`, with and without `--pipelined`, and then `hot-broken-chains.toml` for 50 s.
Three rounds, of a release build of 09c84bf8 on one quiet 32-core machine. No run had a breach. Triples are east / central / west.

| | within 1 s | attempts | the busiest, a second | the least region's share | cold p99, ms | cores |
|---|---|---|---|---|---|---|
| turns alone | 79.4% | 1.27 | 16 | 32.5% | 56 / 56 / 97 | 9.80 |
| | 79.5% | 1.27 | 16 | 32.5% | 53 / 54 / 94 | 9.21 |
| | 79.5% | 1.27 | 16 | 32.5% | 54 / 54 / 95 | 9.15 |
| **chains** | 99.8% | 1.18 | 181 | 32.8% | 54 / 54 / 94 | 9.50 |
| | 99.9% | 1.18 | 182 | 32.8% | 54 / 54 / 94 | 9.57 |
| | 99.9% | 1.18 | 183 | 32.9% | 54 / 54 / 94 | 9.60 |
| three leaders are killed, and one in fifty vanishes with its pending value | 99.7% | 1.17 | 176 | 32.9% | 56 / 58 / 101 | 10.32 |
| | 99.8% | 1.17 | 177 | 32.9% | 56 / 56 / 97 | 10.00 |
| | 99.7% | 1.17 | 176 | 32.9% | 63 / 64 / 110 | 10.63 |

The runs with faults include the faults' seconds, and have 18 nodes and not 9, so their last two columns have nothing to be compared with.
A transaction that only confirms that its slot is taken is not counted as an attempt. About 7% of callers find that, so counting them would add at most 0.07.
Chains have not been run on separate machines.

## In the simulator

The real roles, offered `hot.toml`'s 1,870 transactions a second for 9 s, with one seed. That includes the first second, before anything is known to be hot.
Round trips inside a region take 2.5 ms, a client's to its gateway too, unless a row says otherwise.

| | within 1 s | attempts per commit | the busiest container, a second |
|---|---|---|---|
| turns alone | 78.9% | 1.28 | 14 |
| **chains** | 96.0% | 1.18 | 119 |
| round trips of 1 ms | 99.0% | 1.18 | 169 |
| round trips of 5 ms | 92.8% | 1.19 | 75 |
| 11 gateways in a region, and not 3 | 95.0% | 1.18 | 94 |
| 33, which each send every 9 ms | 94.0% | 1.18 | 84 |
| one caller in twenty vanishes with its pending value | 94.8% | 1.18 | 96 |
| a region keeps the turn for 75 ms, and not 150 | 94.2% | 1.18 | 92 |
| for 300 ms | 96.4% | 1.18 | 124 |

300 ms gains too little to double the wait of callers who do not consent. With round trips of 1 ms, the ten busiest containers took about 530 commits a second;
311 and 335 while a sequencer's leader was down, and 598 in the second after.

After that table, we found that a chained turn's short timeout also cut the time for which a newcomer kept its place. Without that, the second, third and sixth rows gave 96.8%, 99.2% and 94.3%; other changes had redrawn the runs, so the gain may be noise.
At five times the rate and 1 ms, 85.8% commit, at 1.22 attempts, and the busiest container still takes 168 a second.

Four callers in each region who loop on one attribute commit about 305 times a region in 17 s. If west's do not consent, the regions get 126, 119 and 135: each caller has one commit in each round of the queue, chained or not.

**A wrong guess.** A link asks for no entry and waited for no pause, since it was to follow its predecessor at once. But anybody can call the snapshot's value pending. Near callers who did so left west none of 583 commits.
A link now skips a pause only if its gateway has handed out a value for it, and a commit with no turn no longer ends the pause for a beaten one. West then has 106 of 234.

**Idle readers.** Each reader that sends nothing holds a chain up for 30 ms. An independent review sent 330 a second to each region, which filled the 128 places. Four honest callers in each then committed 67, 55 and 3 times, and not 305.
After three such readers in a row, a crowd of 32 is now answered at once, with no values. They then commit 100, 41 and 33 times, where turns alone give about 90. So one token can still take away the gain of a chain.

**Slow callers.** A value is offered to the next reader after 30 ms, so slower callers share one, and all but one fail. We tried [resting a chain](chain-rest.patch) for 3 s after four late links.
It did not beat its absence, and is not in the product. These are for the hundred busiest containers alone, at 1 ms: the share within 1 s, and the attempts.

| callers think for about | turns alone | **chains** | chains that rest |
|---|---|---|---|
| 15 ms | 55%, 1.74 | 76%, 1.36 | the same |
| 50 ms | 48%, 1.81 | 56%, 1.85 | 52%, 1.74 |
| 150 ms | 33%, 2.07 | 32%, 2.47 | 32%, 2.28 |

**Not built.** A link could skip its pre-read, since its gateway has just read that value, and skip the gateway's pace. Each would shorten a hand-off by about a third on separate machines.

## On processes (1f71ace6)

`hot.toml` for 15 s without and with `--pipelined`, and `hot-broken-chains.toml` for 45 s, at `--scale 0.05 --data-scale 0.005` on 32 cores. The rounds waited 24, 1 and 2 s for the host.

| | within 1 s | attempts | busiest, a second | least region's share | cold p99 | cores | hot unanswered |
|---|---|---|---|---|---|---|---|
| turns 1 | 79.7% | 1.28 | 16 | 32.9% | 59/58/100 | 10.26 | 5703 |
| turns 2 | 79.8% | 1.27 | 17 | 32.8% | 62/62/103 | 10.14 | 5677 |
| turns 3 | 79.9% | 1.27 | 17 | 32.8% | 54/54/95 | 9.68 | 5654 |
| chains 1 | 99.8% | 1.18 | 179 | 33.0% | 56/55/96 | 10.16 | 47 |
| chains 2 | 99.8% | 1.18 | 177 | 33.0% | 55/56/95 | 10.12 | 60 |
| chains 3 | 99.8% | 1.18 | 179 | 33.1% | 54/54/95 | 9.15 | 37 |
| kills and vanishing 1 (generator late) | 99.5% | 1.17 | 172 | 32.9% | 93/89/128 | 12.49 | 400 |
| kills and vanishing 2 | 99.4% | 1.17 | 171 | 32.8% | 85/88/132 | 10.26 | 463 |
| kills and vanishing 3 | 99.8% | 1.17 | 177 | 33.0% | 62/59/103 | 10.58 | 175 |

The runs with faults have no control, so they do not show that p99 and cores stay within 5%.

## Only those who ask are shown before they commit

At first any transaction on a hot attribute could begin a chain, so its values were shown even if it then failed. Its caller may never have asked for chains, and may have relied on a condition to keep a value from ever being seen.

| option | |
|---|---|
| A new field by which a transaction consents. | It costs no time. But every library and the logged claim would change, and released clients would lose their chains. |
| Have the gateway remember who made a pipelined read. | A transaction may go to any gateway, and nothing in it names its read. |
| **A transaction that assumes a pending value has consented. Any other's values wait for its verdict.** | Chosen. It is a few lines at the hub, and changes no format. |

Each chain begins one verdict later. The turn's 150 ms are counted from that verdict, so a chain has as many links as before.
The simulator's storms still meet their limits, of 93% within a second and 60 commits a second on the busiest container while one caller in twenty vanishes.

## A chain holds its own place

**The problem.** Waiting for the first link's verdict cost chains their last points on a quiet machine (97.5 to 99.6%), and on 75 noisy machines only 63% committed within a second.
The simulator shows both. On stalling machines chains did hardly better than turns alone: 70.7% against 68.3%.

**What limits a chain.** Its links are serial, so an attribute takes at most one commit for each trip from the hub to a caller and back. The busiest container of `hot.toml` is offered 183 a second, and the nth busiest an nth of that.

| a link and its share of the gaps between turns take | 8 ms | 20 ms | 40 ms | 80 ms | 250 ms |
|---|---|---|---|---|---|
| the most that can commit | 97% | 90% | 84% | 77% | 66% |

**So 97% is out of reach wherever a caller thinks for 8 ms, or a read takes that long,** as it did on those machines. Such callers need conditions. What can be done is to shorten the link and the gaps.

| what was slow | what was done |
|---|---|
| A turn began with a rejected caller, who read again, asked for entry and committed. Only then could the next reader go. | The hub knows the last committed values from the verdicts, and gives them to the first reader as the turn begins. The chain takes its place with a link that is declined, so the place is no caller's. |
| Each link asked a store for its pre-read. | The gateway uses the cells that it has just returned to that link's reader. |
| A turn timed out 100 ms after a link's verdict, so a stall set two regions' chains against each other. | That timeout is gone. A turn lasts as long after a link as after its start. |
| A link that failed ended the turn. | The chain goes on from the value that the link found, up to three times. |

Every link now assumes a pending value, and so has consented. The rule that kept a first link's values back is gone, and so is the guess at whether an ordinary transaction would commit.

Each cell is one simulated run of 6 s, with its first second: the share within a second, and the commits a second on the busiest container. Stalling machines are 33 that lose about a seventh of their time.

| | before | a place of its own, and no short timeout | and no pre-read |
|---|---|---|---|
| quiet, on 9 machines | 97.4%, 130 | 98.4%, 149 | **99.2%, 161** |
| stalling | 76.7%, 17 | 81.4%, 22 | **87.6%, 47** |
| stalling, callers think for 5 ms, and the hot set moves every 3 s | 76.4%, 15 | | **82.6%, 26** |
| stalling, and a quarter of the workers are 70 ms late | 70.7%, 12 | | **78.4%, 24** |
| [the noisy fleet](noisy-fleet.md), where a cold transaction takes 320 ms | 59.9%, 4 | | **65.3%, 8** |
| quiet, and callers think for 50 ms | 74.9%, 13 | | **77.8%, 14** |

All but the third row's last cell are of a prototype, with a switch for each part. None of this has been run on processes.

**Options that gained nothing,** on stalling machines, without and with the late workers.

| | within a second |
|---|---|
| as built: a value is offered to the next reader after 30 ms | 87.6%, 78.4% |
| after 15 ms | 87.4%, 79.5%, with 3% more attempts |
| after 60 ms | 86.5%, 78.5% |
| turns of 250 ms, and not 150 | not run, 79.1% |
| readers in their order, as built; and passing over those with little time left, which the other rows do | 78.7% and 78.4%, with the late workers |

**A wrong guess.** A bid assumed the value before the last commit, so as to be declined. But where a caller writes the same value twice, that is the present value too. Its bid then committed, again and again, and it had all 358 commits of a run.
A bid now needs a value that differs.

**Regions share a container's time, and not its commits.** On one seed of the stalling machines west had 27% of the busiest containers' commits, and over three seeds 30%. Before, it had 17% on that seed.

Links can run side by side if callers first say what they will write, since a new slot seldom depends on the old one. [That was built next](rehearsals.md).
