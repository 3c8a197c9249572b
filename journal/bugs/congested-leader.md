# A congested leader's word that it has gone waits in its own queue

## How it showed

[The test of a congested leader](../a-return-under-load.md#a-congested-leader) passed its twelve seeds, and failed once other changes had redrawn them.
Of 24 seeds, two left another region without a verdict for longer than promise 19's 3.6 s.

## Cause

The leader steps down in time. But its heartbeats go on arriving for seconds, and its word that it has no leader is behind them.

- In one trace it stepped down at 6.9 s, and a hub abroad followed it until 10.8 s.
- In the other a second hub of the congested region stood. East voted for it at once, and west only 2 s later, having heard the old leader until then. The votes took 2.6 s to return. Nobody else won until 10.7 s.

## Not fixed yet

We guessed that voters wait too long for a congested candidate, and limited that to 0.7 s beyond their own quorum's round trip. Both seeds missed the bound as before, and 3 of 60 in all, the worst with 5.0 s. It was not kept.

A follower could take a leader for silent once its heartbeats are seconds old. That has not been tried: one that cannot then win would stop the leader which it has.

## Test

In `testing/sim/src/progress/congestion.rs`, `a_congested_region_that_leads_holds_up_no_other` searches for a miss, and is expected to fail. `a_congested_region_that_leads_seldom_holds_up_another` holds what has been gained.
