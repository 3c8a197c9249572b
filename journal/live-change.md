# Changing a running cluster

**Problem.** Every choice made at `init` was permanent. Moving one replica by editing the cluster file stopped its region, and a run on 108 machines lost seven in half an hour, none of which was made good.

## Where a change is decided

| option | for | against |
|---|---|---|
| A command that the certifier judges, like an import | It has a position and a verdict, and comes through a gateway. | Its rules would be frozen, since every later build must give an old command the same verdict. A node would need a gateway and a token to propose. |
| **A field of a fold, decided by the merger's leader** | Only the result is logged, so the rules are free to change. It needs no sequencer, gateway or store. A later switch of format has a fold to happen at. | Each change logs the whole configuration. The proposer learns the outcome only from the next version. |

Only the second was built. That it needs no sequencer proved essential: see the first bug below.

The configuration is JSON inside the fold. It reuses the cluster file's types, whose optional fields postcard cannot skip, and it can gain a field without a new variant.

A cluster has no logged configuration until its first change. So founding is as it was, an older cluster needs no step, and its file can be edited until then.

## How it spreads

The first design put a version in every frame. But a steward needs a passive report from each node anyway, so the version rides on those polls, and the roles' messages carry nothing. A spare, which has no roles and so no frames, is reached too.

## Moves

A replica has a stage before its drain, `handing over`. Without it, nodes would drop a leader's messages before it could pass its leadership on, and each planned move would cost a failover.

The first design let a repair go on when its drain could not finish. An empty replica no longer proves anything, so starting one gains a stuck group nothing. A repair now waits for the `vouch` that the group needs in any case.

A node never deletes a folder just because its role has gone. The steward says when, once every holder is refilled. So a configuration from a lost branch of the log cannot by itself delete restored data.

## What the simulator found

The first 100 seeds gave no wrong answer, and 27 hangs. The ten that were traced, and later sweeps, showed these.

| cause | remedy |
|---|---|
| A hub drains, and a second restarts. The sequencer has no leader, so the region had no steward to give the first one back. | With no leader, the first hub that answers is the steward. |
| The same with one region, or after most hubs have restarted: the merger cannot commit the hub's return. | `vouch`, as for any group with a member away. |
| With one region, a hub is destroyed just as another stops for a move. Nothing could ever commit again. | A replica stops only if both others answered the last poll, which narrows the window from 3 s. `vouch` recalls the moving hub without the log. |
| A move waited in `handing over` for a dead replica, whose repair waited for that move. | It is given up and queued again. |
| A machine dies for good, and a survivor of its group restarts. | [A suspension](second-restart.md), if there was time for one. Otherwise the scenario's operator vouches. |
| The scenario emptied a shard's only copy. | It no longer does. |

## Faults found later

| fault | cause | remedy |
|---|---|---|
| A removed node kept some old folders. | It answered no poll while it deleted them, and 3 s of silence let the steward remove it. | It deletes in the background, and a leaver that has reported folders is waited for until it is dead. |
| `node replace` never ended. | The new node asked only its seed for the configuration, and the seed was cut off. | It asks every node that it knows of. So does an amendment, which used to go by the nearest. |
| A blackout while a hub drained stopped all regions. | After a blackout the merger needs every region. The other two hubs had lost their sequencer's commit index and had no leader to restore it, so their gates refused folds of their own region's blocks. An idle cluster does not show it. | Such a hub's gate opens for the blocks that other regions have copied. |
| A blackout just after a new stripe replica was registered stopped its group. | The registration fenced off the old disk, and the new one restarted as empty. | It restarts as a known copy, which counts beside the other two. |

The scenario had been cut down to one stripe, and spared the disks of a moving replica's group. It now has any count of stripes, damages those disks during a planned drain too, and adds blackouts, kills that close connections, and upgrades.
Its first 500 seeds gave no wrong answer, and three hangs.

| cause | remedy |
|---|---|
| A blackout while a stripe replica drained. A survivor had lost the commit of the suspension, so hubs took its reports for stale, and their gates stayed shut. | That commit is synced at once, and a replica with no leader learns of commits from pre-votes. |
| With one region, a hub was put back as another began to drain. No true word could help. | `vouch` recalls the moving hub then too. |
| The scenario's operator vouched for a suspended replica, and did not tell the one that had suspended it. | It tells both, as the command does. |

Damaging them while the new replica joins was tried too. That is two bad disks, and outside the fault model. No answer was wrong, but with a blackout during the registration as well, one group was left with a single disk that counted, and stopped for good.

## Not built

Placement goes by fixed weights for each kind of role. The planner's costs need a stated load, which a running cluster does not keep.
Fills are limited by count, and not by the flow control's spare capacity. Send intervals, and a role's preference for a source on its own machine, stay as they were until the role restarts.

## Timed on 32 cores

**Destroyed nodes** (1f71ace6, one run at 0.05 of the peak). A worker was made good in 80 s and a hub in 67, of which 60 is the wait before a repair. The longest cold transaction, update and read took 204, 305 and 54 ms, and the cold p99 was 54 / 54 / 94.

**`grow_and_shrink.py` failed in both runs,** on the shrink. The second used `--duration 210 --still 15`, which is shorter than the test as written. They waited 129 and 43 s for the host.
Each cell has the seconds taken; the ratio of the p99; and the longest cold transaction, update and read in ms.

| step | 8bb12a05 | 1f71ace6 |
|---|---|---|
| grow | 32.9; 1.17; 418, 289, 332 | 33.1; 1.33; 408, 291, 330 |
| split | 15.3; 0.97; 204, 340, 137 | 15.2; 1.18; 226, 264, 44 |
| index | 17.1; 0.89; 196, 242, 30 | 16.6; 1.06; 244, 245, 25 |
| merge | 60.8; 0.95; 228, 297, 61 | 69.8; 1.22; 281, 358, 63 |
| shrink | 48.0; 1.47; **2,212, 1,982, 2,130** | unfinished after 70; **1,212, 1,229, 1,065** |

The cold p99 was 73 / 70 / 113 against 80 / 78 / 120 left alone, and then 121 / 115 / 169 against 54 / 54 / 94. The second left 55 hot transactions unanswered. The largest node took 1,720 MiB.
The cause was not found. One guess is that a client stays for a second at the gateway to which it fled, even if that one drains too. A small run did not confirm it.
