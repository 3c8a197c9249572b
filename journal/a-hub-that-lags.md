# A hub that is behind replays less, and faster

On 108 machines, west's hubs had replayed nothing 160 s after a cut was healed, and one then replayed 80 folds a second while the log made 110. Three causes were found in the code, and two were then shown in the simulator.

| cause | change | simulated |
|---|---|---|
| A returning hub [skips to a checkpoint](rejoin-from-a-checkpoint.md) only once its stripes have caught up. But the other hubs kept their logs for it from the moment that they heard it, so it then had all of that wait to replay. | It offers no verdict batches while it waits, so the others go on trimming. | With stripes that take 80 s, a hub replayed 101 s of verdicts before, and under 40 now. |
| It took itself to be waiting only if *every* source had trimmed past it, and its two neighbours never had. So it kept asking for a checkpoint, which it then threw away. | Only sources that are ahead of it count. | Not measured by itself. |
| The certifier's thread got one run for each turn of the ordering thread, and a run took 512 KiB of weight. That is one fold at the peak. | While other hubs are ahead, a run takes sixteen times that. A hub with one thread keeps its short turns. | With turns 90 ms apart, a hub made up 5 s in 13.2 s before, and in 0.7 s now. |

Runs stay small while a hub is level, since verdicts leave only when their run ends.

**Turned down:** having each hub keep its log only for those that are following it. On a narrow link, acks come late, and the log would be trimmed under a checkpoint that was still on its way.

## A stripe that has caught up returns to its hub

A stripe replica with a backlog copies commit batches from its peers, so that its hub need not split old batches again. It kept away from the hub for 2 s after it had last been behind.
After a whole region had stalled, all its replicas therefore copied from another region, and for 300 ms two of them followed each other, which began the 2 s again. The region's reads waited up to 40 ms for its stores.
A replica now returns once it is within 16 batches of the hub, which still has those split. In `it_waits_for_a_region_that_has_stalled`, seed 1's p99 fell from 106 ms to 56.
