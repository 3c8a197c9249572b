# Nothing commits if the only hub that reaches abroad has the shorter log

## How it showed

With one region away, only one hub of a second still reached the third. It had missed the last few folds, and nothing
committed for as long as the links stayed broken.

## Cause

That hub needs a neighbour's vote, and the neighbours refuse it to a shorter log. They reach no quorum themselves. Only
a leader sends folds, so nothing levels the logs. This is Raft's known limit.

## Not fixed yet

No fix has been tried. Either of these would do:

- A hub with no leader takes the missing records from a neighbour whose log ends later. They are a prefix of what one
  term's leader wrote, so that is an ordinary append on its behalf. Hubs with no leader now tell each other where their
  logs end.
- Raft's messages are relayed through a neighbour, which would also mend [one-link](bug-one-link.md).

## Test

`testing/sim/src/progress/two_regions.rs`: `the_only_hub_that_reaches_abroad_has_the_shorter_log`, which is expected to
fail.

## Cost

None yet.
