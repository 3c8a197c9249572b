# A disk that missed a boot has no vote, and an empty one proves nothing

**The problem.** An independent review overwrote a committed record in three ways, each with only one bad disk among the members' own. A replaced machine came back beside an old disk, either
restarted after being cloned, or emptied. Or one machine was resumed from a snapshot of its memory. Another review found the opposite fault: with one machine down, one plain restart stopped a region, and `meridian vouch` did nothing.

The first two were known, and were filed as impossible to fix. That was true only while promise 19 required a group to get through one bad disk beside a restart with no operator. The two stories leave
[the same three disks, byte for byte](bugs/earlier-disk-stops-its-group.md), so one of the two promises had to yield. A right answer comes first.

## The rules

- Each disk lists its boots. One that lacks a boot which its member has registered counts for nothing, until both other replicas have registered it.
- An empty replica no longer shows that its neighbours are good. Its answers to candidates, the two seconds' wait, and the trust that a leader kept for a term have all gone.
- A replica that an operator has vouched for counts in full, in every kind of group. One that knows it has missed a boot ignores the word.
- A forward jump of the date is a restart. A pause is not.

## Options

| question | option | why, or why not |
|---|---|---|
| Which boots to list | The last eight, saved at each start. | A node that crashes nine times while cut off pushes out the one whose registration is pending, and its intact disk is refused. |
| | **Those since the last registration that have acked or asked for votes,** up to 16. | Chosen. No other can be registered, and the list rides on a sync that the ack waits for anyway. |
| Disks from before the lists | Judge a disk with no list by the old rule. | A backup from before the upgrade would keep the hole for ever. |
| | **Judge a *registration* from before by the old rule.** | Chosen. New ones name no disk, which is how they are told apart. |
| Ending the wait | Ask the copies abroad. | They have only `global` acks. An unmerged `regional` one is in no other region. |
| | **An operator's word.** | Chosen. `status` asks for it only where it would give a quorum. |
| A resume | Drop the registration in place. | A second, untested way to restart. |
| | **Close the role and open it again.** | Chosen. The host already does that after a failure. |
| What counts as a jump | Any 5 s between two turns of a role. | A hung disk would restart its replica, and a region of them would then wait for an operator. |
| | The date moves forward by 5 s, or the whole process stands still for as long. | Built first. One dead machine and one stalled host then closed a region. So could small steps of a time service, once they added up. |
| | **The date gains 5 s on the monotonic clock between two turns.** | Chosen. No resume moves the date back. One that moves both clocks is a resume with no sign. |
| A second jump, before the replica has registered | Go on with the same boot. | It would spare a group whose dates keep jumping. But that boot may have been registered and have acked after the snapshot, and its leader would go on counting those acks. |

## What each rule gains

[The model](../crates/replication/tests/model) now lets a replaced machine be restarted or emptied, and lets an operator vouch for any intact disk.

| three replicas, one election, two records | states | result |
|---|---|---|
| a replaced machine that returns, beside a bad disk | 758,773 | no breach |
| the same, if a missed boot keeps its vote | 281,338 | a record is lost |
| the same, if an empty disk proves the others good | 367,608 | a record is lost |
| two restarts, a bad disk, and true words | 1,316,074 | no breach |

Two safeguards left the model with the proof that they served: that an empty replica's answer names its campaign, and that it syncs its joining first.

## What it costs

One old or empty disk beside a restart stops its group until an operator vouches. So does a power cut that kills a disk, and a blackout that destroys a region.
A node whose date is stepped forward by 5 s has restarted: beside a machine that is down, its groups wait too.

[The simulator's operator](../testing/sim/src/operator.rs) vouches only when every member is up, one really has a bad disk, and the word is true. It used to empty disks, uncounted.

| seeds | runs in which it had to act |
|---|---|
| 400 of every kind of fault | 18 |
| 100 that replace machines | 12 |
| 100 that destroy a region | 23 |
| 100 that restore a region | 0 |

## Wrong guesses

- We took a vouched replica's earlier acks to keep their old weight, as they must after a registration. A leader that had stayed in office was then sent no new ack, and waited for ever. A word, unlike a registration, is about the disk as it was at the start.
- The test of a replaced machine that is registered last began to pass, and we nearly called that bug gone. The old machine was only being ignored for longer than the story ran. Told in full, it still stops the group.
- We expected a rebuild whose hubs restart as it opens to need a word too. It need not: while no hub has seen an election and they have no quorum, it can close that epoch and begin the next.

## What an independent review broke

| attack | what happened | fix |
|---|---|---|
| Every disk is put back, and a message from the lost branch comes late. | The group used a term again. A late append entered a follower's log, and a late ack committed a record that one disk had. | Records and acks count only for the boot that they were sent to. An empty log may take its first from a leader that has not heard of it. |
| The word is given while only one replica runs, and two old disks start later. | The one had missed everything, and led the other two into a fork. | `vouch` tells a group only if most of it answers. |
| The word comes before a member says that the disk has missed a boot. | The disk kept its vote, and helped to elect a replica without an acked record. | The word is void while a member says so. |
| `--moved` is left in a service file. | It vouched at every start. | A marker in the folder makes it count only after a start without it. A backup from before the move has no marker. |

## Not covered

A machine that is resumed with no sign of it, or before its date has been set. A wrong word. The simulator steps dates without restarting the process, which is the harder case for safety, but does not show what the restart costs.
