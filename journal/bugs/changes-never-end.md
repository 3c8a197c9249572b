# After faults among moves and reshards, no region opens again

## How it showed

A sweep of 480000000..480000300, ten times CI's range, failed at 480000111 and 480000231. After 135 s, each was still waiting for its moves and repairs, and no gateway was open. No other check had failed by then.

Each has a blackout, with a lost disk shortly before it. In both, only the first region's sequencer has registered replicas at the end. In 480000111 the merger keeps electing leaders and losing them, and has reached term 397.

## The cause

Both traces have the same three steps. A move stops a replica's old holder to drain it. Another member of that group loses its disk. Then every machine loses power.

| seed | draining | lost | at the end |
|---|---|---|---|
| 480000231 | east's `stripe/0.0`, from 3.5 s | `stripe/0.2`'s machine, at 3.6 s | That stripe has one replica. The other regions' stripe 0 and sequencers are still unchecked, and the merger has no leader. |
| 480000111 | central's `hub.0`, from 4.6 s | the disk of west's `hub.0`, at 4.7 s | Central and west each have two restarted hubs, and no sequencer. The merger's leaders commit nothing. |

The drained holder's machine is up, with its folder. But only a new configuration starts it again, and none is committed after the blackout.
`stranded_hub` recalls such a holder only if it is a hub, and its cluster has one region. In 480000111 the simulated operator gives the hubs no word, since a member is down.

## The fix

A steward that has proposed a draining replica's return for 3 s in vain derives the next configuration itself, with every drain queued again. Amendments skip that version, so whatever the log commits next outranks it.
If the drain's end was already on the merger's tape, it may still commit. The successor then starts as after a lost disk.

Before, 22 of 2,600 fresh seeds hung. Those and the two above now pass, though the change redraws runs. One, 400010289, had another cause, which was not traced: a stream shard had no donor.

## Two more causes

With the fix, 2 of 2,300 fresh seeds hung.

**400020199 is fixed.** In a cluster of one region, an archive's only copy was destroyed while its filled successor was without power. The steward gave that move up, and began another that had no donor. The last copy lay unused in the successor's folder.
A move now waits for a filled successor that may be the only copy, unless an operator removes the successor's machine.
An independent review found two more ways to drop such a move: in `handing over` with both holders silent, and after a give-back to an old holder whose disk was empty. It is now kept unless the old holder reports that it has the data.

**480020598 is fixed.** The steward proposed the end of a stripe replica's drain. Another member then lost its disk, and a blackout came. The proposal committed after that, and a second blackout followed.
The stripe had one replica with data, so its region's hubs could take no fold, and the merger needed every region. Only a drain is lifted without the log, and this move was `joining`.

That is two bad disks, and the group needs an operator's word in any case. So `vouch` now recalls any joining replica that has no vote, if most regions are still starting after a blackout.
Asking that no hub be registered was too strict: the merger may commit a few registrations before it reaches the fold that it cannot. So was asking it of every region, since the stricken one may have no block waiting, and open.
An independent review noted that a leader in the third region could outlive that, and have its next configuration outranked. So any leader that a hub names must be starting too.
This is judged from one poll. An amendment that a leader commits between the poll and the recall's arrival can still be undone, if that leader also made the configuration that was polled.
The change redraws that seed, so a story of its own keeps the case.

Lifting such moves with no operator was rejected. Every steward must derive the same configuration from a version, so it would give back all joining replicas, including those whose successors have fenced off the old disk.
A cut-off region and one restart would then stop a sound group.

## Sweeps

Each takes seeds in turn from 400000000 and from 480000000.

| build | offsets | seeds | failed |
|---|---|---|---|
| before these fixes | 30000 to 30300 | 600 | 0 |
| the first version of standing in | 30000 to 30400, in part | 700 | 2, [both fixed](restart-as-a-successor-registers.md#the-fix) |
| with those fixed | 30400 to 31000, in part | 1,100 | 0 |
| 28785a45 | 31100 to 32300 | 2,400 | 0 |

Two later commits changed when `vouch` recalls a replica, and were not in these sweeps.
