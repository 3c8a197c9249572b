# The check of the right answers

An independent review checked [the promises](../testing/audit/promise-list.md) after stamps, gaps, missed boots, program order, search terms, readiness, replay and times had landed.
It found **no wrong answer and no lost ack**, and two breaches. The machine had 32 cores and a load of 60 to 540, so its stalls prove little. No failed run was repeated to make it pass.

## The runs

*Outside* is a second audit, in Go, that shares no code with the project: 15 nodes, small disks, and its own network. *Power loss* drops whatever nodes had not synced.

| commit | check | seeds | calls | faults | result |
|---|---|---|---|---|---|
| cb866ee0 | outside, as written for 953ad49e | 7101 | 119,910 | 5 | Failed on its old model: 7,415 made-up positions were `invalid`, and 180 breaches came from adds that now chain. |
| cb866ee0 | power loss, likewise | 7102 | 0 | 30 | Failed: an empty disk beside a restart waited for `vouch`, as it now should. |
| cb866ee0 | outside | 7103 | 105,712 | 7 | Passed. |
| cb866ee0 | power loss | 7104 | 6,724 | 44 | Passed. |
| cb866ee0 | the audit: CI's scenarios, and the new ones | 7105, 7106 | 149,415 | 20 | Failed: breach 1, and the checker's fault c. |
| cb866ee0 | both clients, gRPC, SQL and S3 | 7107 | 15,727 | 31 | Passed. |
| cb866ee0 | the audit: every scenario, on both layouts | 7110, 7111 | 1,426,852 | 528 | All eight parts failed on breach 1, six also on stalls or turns, and two on faults c and d. Porcupine accepted all. |
| d76640e9 | the audit: CI's scenarios, quotas and bad disks | 1, 7131, 7136 | 146,473 | 30 | Passed, with every plant caught. |
| d76640e9 | outside | 7122-7125, 7133 | 799,262 | 69 | Three passed. Two failed on breach 2. All 16 plants were caught in each. |
| d76640e9 | outside, dates only | 7132 | 79,965 | 4 | Failed: breach 2. |
| d76640e9 | power loss: cuts, rebuilds, disk errors, one node | 7126-7129, 7135 | 48,082 | 310 | Passed. With syncs turned off it reported 475 lost acks of 678, as it must. |
| d76640e9 | both clients, gRPC, SQL and S3 | 7130 | 13,151 | 42 | Passed. |

## The breaches

1. **A refusal had no `retry_after_ms`:** that of a write behind another to its entity, in one call. Fixed in 36ba8891, and not seen since.
2. **Stepping dates stall regions past promise 19's bound.** With the dates of one node, a region or all stepped about twice a second, three rounds of five passed 3.6 s, and the worst took 6.1 s; beside other faults, 8.2 s.
   953ad49e, run beside it with the same seed, took at most 0.8 s, so the load is not the cause. The likely one is that a forward jump now restarts hubs and stripes. Open at d76640e9.

## Stalls that starvation may explain

While 108 nodes ran beside builds, at a load of 297 to 540, nine timed spans passed 3.6 s, and the worst took 11.1 s. Seven times a region gave no answers within 30 s to calls with a timeout of 2 s,
though probes with a longer one were answered in at most 8.5 s. One hot field had three commits in 8 s, all in one region. In each case that was examined, some thread of the cluster had waited for a core about as long as the stall lasted.
These are unexplained until a quiet machine has run them.

## Each promise

| promises | verdict |
|---|---|
| 1-4, 6, 7, 10-18, 22, D1-7, D14-24, D27-29, D31-36 | Held. Positions in a gap were `invalid`, and none that was given ever was. Regions were restored only with `--restored` or from copies. |
| 8, 9 | Held, for resends up to ten minutes old, and for stamped ids that a full quota had forgotten, across crashes. Not checked: 30 minutes or more, and `find_in_stream`. |
| 28 | Held. Not checked: the 250 ms while one region's dates are wrong. |
| D39, D40 | Held: wiping as soon as `/readyz` passed lost nothing, and Latin words matched in any case, form and accent. Not checked: other scripts, and numbers in searches. |
| 5, 20, D8, D10-12, D25 | No answer was wrong, and `status` asked for `vouch` where a group waited. Their timing needs a quiet machine. |
| 19 | **Broken** by stepping dates, and missed under starvation. `vouch` ended each wait, and was needed only in the two exceptions. |
| 21 | Missed once under starvation. Not checked at size. |
| 23 | Held for bad input and quotas; no node crashed. Floods were not checked. |
| D26 | **Broken** at cb866ee0 by breach 1; its hints held at d76640e9. |
| 29, B1, B2, B4-6, B8, D9, D13, D30, D37, D38 | Not checked. Nor was the loss of positions in a restore of the whole cluster. |

## Faults of the checkers

- a. Both models expected a decline to show the values from before the transaction. It shows what the failing step saw, own writes included. Each model now accepts exactly that value.
- b. The recorded check's gRPC writes named no region. All would have been `invalid`, which counts as "no effect", and no rule would have noticed. It now sends stamps, and fails if a caller commits nothing.
- c. A new scenario took any 429 for a full table, but overload has the same status. It now resends, and fails if a name stays refused.
- d. The quota's scenario left its doubts to the end, when a later one had retired their token.
- e. The audit's operator vouched for any region, for any wait, and with an old disk running. Now it does so only for a group that is short of a quorum beside a bad disk, and stops an old disk first.
- f. A first model of gaps assumed that each is large. A date that steps back can leave a small one, so only positions that are known to exist are now required to be served.

## The repeat, after the last fixes

A second independent review repeated the check on a release build of 88ca6c79. In 17 runs, with 2,081,957 calls and 838 faults, it found **no wrong answer and no lost ack.**
Two runs failed, each on a wait that promise 19 allows. Neither was run again, and neither rule was changed.
The machine had 32 cores, and a sweep of seeds ran beside it at idle priority. The load was 48 at the start, and reached 318.

| check | seeds | runs | calls | faults | result |
|---|---|---|---|---|---|
| the audit: every scenario, on both layouts | 9351, 9352 | 8 | 1,071,640 | 528 | Seven passed, and one had failure 1. |
| outside: drawn faults, bad disks, regions and dates | 9353-9356 | 4 | 929,653 | 63 | Three passed, and one had failure 2. All 16 plants were caught in each. |
| power loss: cuts, rebuilds, disk errors, one node | 9357-9360 | 4 | 66,268 | 215 | Passed. Its calls are the acks and resends that it checked. |
| both clients, gRPC, SQL and S3 | 9361 | 1 | 14,396 | 32 | Passed. |

### The failures

1. **A stall of 3.91 s, where 3.6 are allowed** (seed 9352): a fault of the checker, not yet fixed. `a_token_uses_up_its_quota` requires progress of every region since the last change, and that was the previous scenario's heal.
   So it timed a region that was catching up after a cut of 15 s. A region that had not been cut off waited 3.5 s from the end of that heal, and 4.8 s from its start, at a load of 236.
2. **A stall of 16.2 s** (seed 9353, `away_reboot`): a real wait, and the first of promise 19's two exceptions. All of east restarted while central was cut off, and nobody vouched. East and west gave no verdicts until central returned.
   The outside audit's rule does not know that exception. One of east's hubs meanwhile reported `old_copies`, though its disk was intact; that was not traced.

### Each promise

| promises | verdict |
|---|---|
| 1-7, 10-18, 20, 22 | Held. |
| 8, 9 | Held. Not checked: resends more than nine minutes old. |
| 19 | Held, apart from its exceptions. With dates stepping, the worst stall was 2.7 s, counted from a region's last jump. The [known issues](../docs/internals/open-bugs.md) that miss it were not aimed at, and are still open. |
| 21 | Held for a crowd on one attribute. Not checked at size. |
| 23 | Held for bad input and quotas. Not checked: a bystander's second in a flood. |
| 28 | Held. Not checked: the 250 ms while one region's dates are wrong. |
| 29, and the brief's sizes and rates | Not checked. |

### Checks that had become looser

The review also read the tests that had been replaced. Before these runs it tightened four rules:

- An operator vouched for any region with a bad disk, so a lone one that needed help would have passed. A second machine there must now have restarted.
- A stamped name could be refused for 30 s, for any cause. Now only overload is resent.
- `too_old` was excused for good once a token had filled its quota. A request that is new under a larger quota no longer is. The excuse still begins at nine tenths of a quota.
- Dates that jumped beside another fault excused every stall. Progress is now owed once both are over, unless a disk is bad. No such round was drawn.

Three stay looser. Jumping dates start promise 19's bound anew, as restarts do. The test of [a congested leader](bugs/congested-leader.md) lets three seeds of twelve take twice the bound.
And nothing shows [the merger's needless change of leader](bugs/slow-disks-and-broken-links.md).

## The outside tools' changes

[This patch](reports/outside-audit.patch) is what the outside audit and the tool that cuts the power needed. Unchanged, they make up positions, let the last add win, expect an import at position 0, and never vouch.
It also restarts promise 19's bound when a region's dates jump together, which is looser than before.

On 217ca13b's code, the tool that cuts the power passed five runs (seeds 35101-35105), and the audit two of three (35001-35003). The third had no wrong answer, and failed on two old assumptions, which the patch now replaces:

- `away_reboot` demanded progress within promise 19's first exception, and saw a stall of 14.3 s. An operator now vouches, and the bound runs from that word.
  A first version counted the wait for the word too, and failed with 4.6 s, of which 2.2 came after it. The corrected one passed, with 2.5 s.
- `replaced` gave a node a new address by editing the cluster file. That has no effect once a configuration has been committed, so after a repair `status` dialled the old one. The new machine now takes over the old address.

## Fresh seeds

On 26c826e2, 19,997 of 20,000 passed, in every family but that of large clusters. None lost data or answered wrongly. Two [hung](bugs/restarted-replica-stays-unregistered.md), and one [passed the bound on stalls](bugs/far-elections.md).
The first 7,600 had also run just before, and five failed: one on [a lost chunk](bugs/lost-chunk-stalls-seeding.md), and four because the progress probe resent an id that had rightly been forgotten.

A second sweep, on d11487f4, passed 18,428 of 18,430. One seed was [a breach of promise 11](bugs/pending-write-outlives-its-bookmark.md). In the other, the simulator's operator failed to vouch in a wait that promise 19 allows. Both are fixed.
The 1,570 seeds of the two families with racing clocks were stopped unfinished, since they are many times slower than the rest.
