# Each new leader was deposed by the resends that it attracted

## How it showed

On [108 machines](../many-machines-again.md), west opened again after a long cut, with its clients retrying all that had failed. Its sequencer then went from term 3 to term 247 in ten minutes,
and was healthy once the load stopped. One gateway answered 1.75 million transactions with `unknown`, and committed 18,000.

## Cause

We looked first among the rules that place leaders. The nodes' logs do not say why a term ended, but they point to the plain timeout for silence:

- The lead alternated between lanes 0 and 1, which won 110 and 97 times, against 20 for lane 2. That is the order in which followers stand after a silence. A transfer would have chosen the idlest.
- West's three hubs received 267 GB, where the other regions' received 14 each. Their inboxes overflowed.
- Most of the 33 gateways had about 13,000 calls waiting.

A gateway sent a new leader everything that was pending, at once. A role reads its whole inbox in one turn, and sends no heartbeat meanwhile. So each leader fell silent on taking office,
and its successor was sent it all again. [Dropping the copies](../a-return-under-load.md#copies) kept them out of the log, but they still had to be read.

## Fix

[Resends go in portions.](../../crates/roles/src/gateway/log/resends.rs) All gateways together may have 8 MiB or 8,192 requests unread at one leader. A probe follows each full portion, and its echo releases the next.
That covers stripes' leaders too, and resends after a timeout, a refusal or a change of route. While no portion fills, nothing more is sent and nothing waits.

| simulated, at 12 µs a submission | new terms | longest turn | without a verdict |
|---|---|---|---|
| 8,000 a second, of which 3 s wait: before | 6 | 288 ms | 0 |
| after | 2 | 109 | 0 |
| 12,000 a second, of which 2.5 s wait: before | 8 | 431 | 1,972 |
| after | 2 | 117 | 0 |

One of those terms is the hand-over that begins the story. In the first row the lead alternated between lanes 0 and 1, as it had on the machines.

## Options that were not built

- **A longer timeout after each short term.** It would end the storm, and slow the next real failover. The turns would be as long.
- **A limit on what a role takes in one turn.** Votes would then queue behind the resends, unless they had a queue of their own. And the bytes would still fill the leader's link.

## What is left

It has not been run on many machines again. First copies are limited by flow control alone. A gateway's sweep looks at every pending request for each portion.

## Test

`testing/sim/src/progress/resends.rs`: `a_new_leader_is_not_deposed_by_the_resends_that_it_attracts`.
