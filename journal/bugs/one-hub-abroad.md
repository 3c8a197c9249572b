# Nothing commits if the only hub that reaches abroad has the shorter log

## How it showed

With one region away, only one hub of a second still reached the third. It had missed the last few folds, and nothing
committed for as long as the links stayed broken.

## Cause

That hub needs a neighbour's vote, and the neighbours refuse it to a shorter log. They reach no quorum themselves. Only
a leader sends folds, so nothing levels the logs. This is Raft's known limit.

## Fix

That hub [relays](one-link.md) its neighbours' messages, so the one with the longest log reaches a quorum. Elections are unchanged.

## Test

`testing/sim/src/progress/two_regions.rs`: `the_only_hub_that_reaches_abroad_has_the_shorter_log`.

## Cost

That of [relaying](one-link.md#cost).
