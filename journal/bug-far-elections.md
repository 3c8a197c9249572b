# At round trips of 2 s, a second election missed promise 19's bound

## How it showed

About one seed in 1,000 of those that break links stalled a gateway for longer than 3 s and five round trips. Every
round trip had jumped to 2 s, just as a stripe in the leader's region lost its way abroad. Forced, that pattern missed
the bound in 46 runs of 48.

## Cause

The jump takes one round trip, and an election with its first commit takes three. That leaves room for one hand-over,
and not for a leader that fails or a vote that splits.

In that pattern, a hub of the old leader's region won, and inherited folds that no gate abroad would admit. It knew of
its obstacle by then, but stood aside only for a voter with as long a log, and none of the fit ones had that. Traces of
other forced patterns showed five more ways to lose a round.

## Fix

- Hubs that hear no leader tell each other where their logs end, so each knows whether it could win. A winner whose
  obstacles have grown therefore stands aside for a fitter voter even if its log is shorter.
- That voter stands in a term of its own. Two that were invited at once used to split the vote.
- It keeps its win, so there is no second hand-over.
- A voter that takes part in a pre-vote drops the old leader's appends that wait at its gate. They used to be admitted
  later, and end its campaign or make its log too long for its vote.
- A request for a vote, which comes only once, is no longer ignored because a fallen leader's heartbeats are still
  arriving by a slow link.
- A candidate outbids only a rival that is less fit. It used to unseat a good one just as that won, and then lose.

We also tried letting any voter with a longer log outbid a candidate that seemed unable to win, and ignoring a fallen
leader's late appends. Each mended no pattern that we traced, and one failed with it, so neither was kept.

The forced pattern then passed 48 runs of 48 with a second to spare. Forcing the jump on 500 random patterns, and a dead
leader with many broken links on 400, gave no miss in the first call after the fault. That is a sample and no proof: an
obstacle that shows only once its leader has begun to work still costs a whole second election.

## Test

`testing/sim/tests/grey.rs`: `a_stripe_that_is_muted_as_every_round_trip_jumps_to_two_seconds`. The other five causes
were found in sweeps, and have no test of their own.

## Cost

One more field between hubs, in version 5 of the `peer` format. A voter that drops appends of a leader which turns out
to be alive is sent them again, a round trip later.
