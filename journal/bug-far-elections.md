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

### Not fixed yet

An independent review ran 1,000 fresh seeds, and one still lost its elections. East's machines lost each other, so its hubs
voted but their gates admitted nothing, just as west moved to 2 s from central. Central's leaders were elected at once,
and each stepped down before west had the folds that it inherited. A new leader sends only one small message of those
before it waits for an ack, and a rejection sends it back to probing. Forced, that pattern missed the bound in 8 runs of 8
on a network that reorders messages, and in none of 8 on one that does not.

Sending all the inherited folds at once left 6 misses of 8. Also keeping a leader for as long as a quorum's acks advance
left 4. Neither mended the seed, so neither was kept. The next step is for a voter to keep appends that arrive early, and
for a leader to ignore the rejection of its first probe once a vote has shown where that log ends.

## Test

`testing/sim/tests/grey.rs`: `a_stripe_that_is_muted_as_every_round_trip_jumps_to_two_seconds`. The other five causes
were found in sweeps, and have no test of their own. What is left is shown by
`a_near_region_votes_but_accepts_no_fold_as_the_other_moves_away`, in `testing/sim/src/progress/two_regions.rs`, which is
expected to fail.

## Cost

One more field between hubs, in version 5 of the `peer` format. A voter that drops appends of a leader which turns out
to be alive is sent them again, a round trip later.
