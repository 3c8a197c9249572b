# A congested leader's word that it has gone waits in its own queue

## How it showed

[The test of a congested leader](../a-return-under-load.md#a-congested-leader) passed its twelve seeds, and failed once other changes had redrawn them.
Of 24 seeds, two left another region without a verdict for longer than promise 19's 3.6 s.

## Cause

The leader steps down in time. But its heartbeats go on arriving for seconds, and its word that it has no leader is behind them.

- In one trace it stepped down at 6.9 s, and a hub abroad followed it until 10.8 s.
- In the other a second hub of the congested region stood. East voted for it at once, and west only 2 s later, having heard the old leader until then. The votes took 2.6 s to return. Nobody else won until 10.7 s.

Passing on the leader's word that it had gone left 3 seeds of 60 over the bound, the worst with 5.0 s. Traces of two showed why:

- The fallen leader's appends waited at the gates, while their blocks trickled in. The library took each one that was admitted for a sign of life, and began its election timeout again.
  So the hubs with the longest logs, which alone could win, were the last to stand.
- A leader handed over within its own region. One hub abroad saw the new term at once, and others followed the old leader for two more seconds.

## Fix

An append that leaves the gate resets no timer. And a hub's word that a term has ended now covers every term before its own.

| longest time without a verdict, in s | seed 5 | 9 | 12 | 24 | 26 | 48 |
|---|---|---|---|---|---|---|
| before | 4.6 | 3.5 | 4.0 | 3.1 | 3.8 | 4.9 |
| gated appends reset no timer | 3.8 | 1.1 | 0.6 | 1.8 | 3.6 | 0.6 |
| and later terms are passed on | 1.2 | 0.7 | 0.6 | 0.5 | 0.9 | 0.5 |

## What failed

We guessed that voters wait too long for a congested candidate, and limited that to 0.7 s beyond their own quorum's round trip. It gained nothing.

We then had followers ignore a leader whose round trip was 1 s, or 0.5 s, over twice their quorum's, and ignore such candidates too. The worst of 60 seeds took 4.6 and 5.4 s. None of that was kept.

## Not fixed yet

We took the bug for fixed, on those six seeds. Once other changes had redrawn them, a search of 60 stopped at one more miss. It has not been traced, and the rate has not been measured again.

It also shows on real processes. In the second round of one run of an independent review's script, on b06c94e2 and a crowded machine, central's links were narrowed to 45% of their load and west waited 4.6 s.
In the two rounds, 354 and 116 MB were in the nodes' send queues after 20 s, and the links then carried 760 and 492 MB where about 93 were due. So something is still sent again while its first copy is queued. That has not been traced.

## Test

In `testing/sim/src/progress/congestion.rs`, `a_congested_region_that_leads_holds_up_no_other` searches for a miss, and is expected to fail. `a_congested_region_that_leads_seldom_holds_up_another` holds what has been gained.

Once the least timeout was 130 ms, all 180 seeds passed, so the test is no longer expected to fail, and the guard that allowed three misses in twelve is gone. The last miss was never traced, and may only have been redrawn. So the issue stays listed.
