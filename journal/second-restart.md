# A restart beside a dead member

**The problem.** With one machine of a region dead, one ordinary restart of another closed the region until an operator vouched. An independent review showed it with a script: no verdict for 30 s.
A restarted replica may have an old disk, and the dead one may hold the only other copy of what it has forgotten. Repair takes minutes, and a rolling upgrade restarts every node, so the two will meet.

## The rule

Call the survivors A and B, and the dead member C.

1. A and B commit a record that **suspends** C.
2. Whoever has that record counts C as unregistered, until a later registration of C has committed.
3. A **sponsors** B if A is registered, knows that the suspension has committed, and has no later registration of C in its log, committed or not. Beside a vote or an ack of its sponsor, an unregistered B counts as if vouched for. The same holds with A and B swapped.

The same script now gets its verdict 0.4 s after the restart.

## Why it is safe

Raft needs each quorum to share, with every earlier one, a member that remembers. We show that a sponsor A is such a member.

- **Quorums before the suspension** matter no more. A holds the log through a committed record, so it holds all that was committed before, and its term is at least that record's.
- **Every quorum since includes A.** The only other is B and C. If B has restarted, it needs a sponsor, and C is none: C would need a suspension of A with no registration after it, but C acked that registration before C could be suspended, and if C has forgotten, it has restarted.
  If B has not restarted, or has been registered again, it has the suspension. So has any candidate that it votes for, and any leader whose later records it acks. Each of them counts C as unregistered, and so needs all three.
- **That ends only when a registration of C commits,** which by the same argument takes A's ack. So A has it in its log first, and stops sponsoring then.
- **A remembers.** It is registered, so it has run without a break since a committed record that is newer than anything it could have forgotten.

So A has every committed record, and votes once in each term. B's forgotten votes and acks were all beside A's. B's acks count only for records newer than its boot, as before, so each record is still on two disks.

When to suspend plays no part in this. [The model](../crates/replication/tests/model/suspension.rs) lets a leader suspend anybody at any time.

| three replicas and a bad disk, with | states | a record is lost without |
|---|---|---|
| a restart | 852,805 | counting C as unregistered |
| two elections | 1,578,857 | the sponsor knowing that the suspension has committed |
| C's return | 1,288,767 | waiting for the return to commit; ending the sponsorship before that |
| a replaced machine that runs on, and a second bad disk | 1,219,043 | the first limit below |

## What it costs

A cannot tell "B restarted" from "B went on with C, and was then put back". So one of the two pairs had to stop being a quorum: **a suspended C cannot take A's place.**
That costs nothing if C has restarted, since it could not before either. So C is suspended only when it is presumed dead:

| sign | wait |
|---|---|
| Its machine refuses a connection, one ends while its link was still working, or its role has been stopped for a move. | until it is out of reach |
| None: it may be frozen or cut off. | a minute, as for a repair |

A member that returns from more than a minute's cut just as another is lost now needs `vouch`, which waives the suspension at the replicas that it reaches. It has since been made to [ask first](bugs/true-vouch-then-old-disk.md).

Two stories that used to wait can now lose a record. In each, A runs on unheard while the group goes on without it, and B is then put back to before that, and hears A first.

- A's disk is cloned and started while A still runs and C is dead. That is two bad disks at once, outside the fault model.
- An operator vouches for B and a suspended C while A still runs. The runbook says to stop A.

No rule inside the group closes those two and keeps the second restart. In both, A's state and B's disk are what they would be had B only restarted, and C is silent in all three.
[A test](../crates/replication/tests/replicas/suspended.rs) compares the disks byte for byte. Only the time that has passed differs, and a paused A's clock does not show it.
The host can tell more than the group, though, and [a clone now has no sponsor](bugs/clone-beside-a-dead-replica.md).

Three neighbouring stories could be told apart, and are closed. Each has a test that failed first. The model has no waivers, so it covers none of them.

| story | rule |
|---|---|
| A is given the word too, but cannot reach C, and so went on sponsoring. | A sponsor's suspension is newer than its last word. The leader renews it a second later. |
| A is down for the word, and is then registered before C. | It is newer than the sponsor's registration too. The leader renews it with each. |
| The clone's host knows that its disk is a copy. | Such a disk has no sponsor. |

## Taking in a successor

Logging C's registration ends the sponsorship, and fences off C's other disks. If B restarts just then, only all three can commit it. A C that has merely restarted counts as the third. An empty or superseded one did not, and
[the group stopped](bugs/restart-as-a-successor-registers.md). Two more rules give it that weight first:

4. A leader suspends an empty or superseded member, and registers it only once it **stands in**.
5. C stands in once it has synced that suspension and knows that it has committed. It then counts as an old disk that last ran at that record. If it is empty it never campaigns, and it votes whatever the candidate's log.

**Why that is safe.** C counts only in a quorum of all three. At most one of A and B has forgotten anything, so it is enough that every earlier quorum has both, or has a C that remembers.

- Every quorum from the suspension until the next committed registration of C has both A and B. Earlier ones are covered by the suspension's own.
- That registration is in both their logs. The one that remembers accepts no leader without it, and whoever has it counts only the disk that it names.
- If that disk is this one and is still empty, it has never counted in a quorum of two; or it is an old copy, and then A and B both remember. Either way its own log need not weigh in its vote.

The old objection to counting an empty disk was a replaced machine that is emptied while its successor is out of reach. That machine gets a committed suspension only from both survivors, and the successor then counts in no quorum of two.

The model has both rules. In its four searches with suspensions any emptied replica may now stand in, which adds 3 to 15% to the counts above, and none finds a violation.
A fifth starts just after a machine has been replaced and emptied, and allows an election, two records and a bad disk: 2,831,303 states, with no violation. If a suspension need not have committed, the log forks.
Started from the bootstrap, that search was stopped after 28 minutes of processor time, with nothing found.

| option | why not |
|---|---|
| A goes on sponsoring until it knows that the registration has committed. | B can know first, go on with C, and be put back. The model loses a record. |
| A withdraws a registration that only it holds. | It cannot know that: B may have acked it and forgotten. |
| Count an empty C once it has acked its registration. | The leader may fall before C has the record, and an empty C elects nobody. |
| Make C an ordinary unregistered replica. | It could lead or be vouched for while it lacks the other regions' batches, and every move would show as a restored disk. |

The first version let a stand-in refuse a shorter log. A test that restarts each set of members at each of 40 steps found the hang: a leader sends ahead of its own disk, so after a blackout only C had the last record, and C does not campaign.

It costs one more commit before an empty member is registered, unless it was suspended already, as in a move or a repair.

## Options

| option | why not |
|---|---|
| Trust A if it has committed anything without C. | C may be only cut off from A, and go on with B. |
| Remove C from the group, as Raft would. | A group of two needs both, so after a blackout with all three back, C's disk would count for nothing. |
| Register a boot of C that does not exist. | The same: C's own disk would have missed a boot. |
| Suspend after any short silence. | Then a pause of C, followed by the loss of A, stops the group, against promise 19. |
| Let the steward vouch. | It cannot know that a disk is intact. |

The merger of several regions has no suspensions, since the other regions register its voters.

## What is left

Both survivors restarting together still wait. So does one that restarts within a minute of a machine's silent death.

## Missed suspensions

On overloaded cores, [a killed member was not suspended](last-check.md#a-killed-replica-is-not-always-suspended) within six seconds. The only sign of its death was one event, the end of its connection.
There were four ways to miss it. Each has [a test](../crates/replication/tests/replicas/suspended.rs) that failed first. Which of them the overloaded runs took is not known.

| the miss | now |
|---|---|
| The member was already out of reach, so the connection might have timed out. | The transport reports each refused dial, several times a second. |
| One of its messages was handled after the notice. | The next refusal follows that message. |
| The survivors took over 2 s to reach each other, and the sign expired. | Time ends no sign. A message does, or ten heartbeats in reach. |
| The survivors' own pings kept coming late, so they never counted three heartbeats in a row without the member. | It need only be out of reach. |

A refusal reaches the group as the hint that a move already gave it. The model is unchanged, since it lets a leader suspend anybody at any time.

| on processes | before | after |
|---|---|---|
| A stripe's machine is paused for 2 s and then killed, in an idle cluster. | not suspended in 10 s | suspended in 0.3 s |
| The last check's three scenarios, with every node on two busy cores. | A region gave no answer, in the one run. | Both runs passed. |

| option | why not |
|---|---|
| Count only `ECONNREFUSED`. | A proxy accepts, and then hangs up. So does the local cluster's relay. |
| Go by refusals alone, and ignore a connection's end. | A container's address goes with its process, so nothing refuses. |
| Count any connection's end. | A cut ends connections after 4 s, and would then cost the member its vote. |

A process that ends while out of reach, and whose address goes with it, still takes the minute. The simulator has no refused dials.

## Wrong guesses

- We first meant to register C as soon as it was back. With an empty C and a restarted B, that ended the sponsorship while nothing else could commit. A leader now registers B first.
- A waived suspension was taken to be over, so no registration followed, and C stayed suspended in its own log for ever.
- We expected the model to lose a record if a restarted replica could sponsor too. With one restart and one bad disk it finds none, since one of two that sponsor each other is intact. That would carry a group through a power cut beside a dead member.
  It was not built: it has not been argued for a region that is put back whole.
