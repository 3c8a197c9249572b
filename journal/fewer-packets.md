# Fewer packets

**The problem.** At a hundredth of `small.toml`, 330 writes and 54 transactions a second, each of nine small VMs was
40 to 65% busy. Measured from outside, some were near 100%, and a thread that only slept was held up for 20 ms at a time.
The nodes sent each other 13,000 frames a second, and the network's own process took more CPU than they did. The whole
load was not held: 12% of its updates were refused.

We counted every message by kind. Of 17,000 a second, folds made 4,300, batches 3,100, blocks 2,800, news to gateways
1,500 and heartbeats most of the rest.

## What we changed

| | why | what it costs |
|---|---|---|
| **Nodes answer on the connection that asked** (13762cb). | A connection that carried data one way brought back a bare TCP acknowledgement for nearly every frame. | See below. |
| **A fold commits with two hubs in each of two regions** (92ca062, 170514e), and the leader speaks for its own. | 36 messages a fold, from 48. It also bears a slow hub in *each* region, where five of nine bore one in all. | A local hop, on the way to the other regions. One whole region and two single hubs are no longer a quorum. |
| **One hub keeps each gateway up to date** between verdicts (80f129d). | Three said the same thing. | Its neighbours must stand in when it is silent. |
| **A batch of fewer than 16 writes waits up to 20 ms** (a9dd884). | However small, a batch and its block are two dozen messages and eighteen syncs. | About 8 ms on a plain write's median, at light load. |
| **A crowded session sends in rounds** (fc8a079): 4 ms for writes, 1 ms otherwise. | A pipelining client sent a packet for each call. | Nothing below 48 calls in flight. |
| **Plain writes are allowed their deliberate waits** before they count as late (f705ebf). | West passed the threshold first, and alone was shed. | Overload by writes alone is seen 100 ms later. |
| **Paces stretch, up to four times, while most replicas' timers are late** (1dc3221). | A saturated machine does better with fewer, larger records. | We did not measure it apart from the row above. |

One run each, on the same VMs within two hours. The hosts took away up to half a core from some, so the tails are weak evidence.

| light load | frames a second | machines' cores busy | cold p99 |
|---|---|---|---|
| before (2a37650) | 13,000 | 5.0 | 85 / 102 / 151 |
| shared connections | 13,400 | 5.0 | 84 / 90 / 169 |
| and the quorum, one hub, and sparse batches | 9,100 | 3.9 | 85 / 91 / 135 |
| 1dc3221, twice | 9,400 | 4.1 | 85 / 114 / 130; 77 / 89 / 132 |

| whole load | updates acked | cold p99 |
|---|---|---|
| before | 88% | 282 / 285 / 338 |
| the first four changes | 66% | 361 / 302 / 430 |
| and sessions in rounds | 98% | 187 / 292 / 316 |
| and [the head start](stalling-machines.md), among other work | 91% | 177 / 190 / 344 |
| and the last two changes | **100%** | 196 / 204 / 340 |

## What we guessed wrong

- **We expected shared connections to remove two packets in five. They removed about one in eight.** Bare
  acknowledgements did fall to a fifth of the frames, but this network wraps each packet in three more.
- **Sharing is not only an optimisation.** The first design let a node answer whoever dialled in a peer's name. A machine
  that had been replaced would then have been asked for votes, so a node dials first, and answers only the process that it
  reached. Then an audit found that a node which could not dial stayed audible to some roles and went on leading. A link now
  probes its own connection. A replaced machine that is still running may be asked until its successor speaks.
- **We first kept both kinds of quorum**, either to commit and both to elect (92ca062). It is safe, and needs less of the
  library. But in a real partition into two-and-two and five, the four could not keep a leader and the five could not elect
  one, so nobody committed for 11 s. With one rule, east and central went on through the same partition.
- With one replica to a region, a region cannot outvote a bad disk. The simulator found the merger stuck in 64 of 1,500
  runs. Such small regions now vote together.

**Not built.** A stripe's leader could sync before it sends, so that an append implies its own word. That saves 4% of the
messages, and lets one slow disk hold up the stripe.
