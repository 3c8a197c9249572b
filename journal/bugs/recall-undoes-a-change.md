# `vouch` undid a confirmed change of the configuration

## How it showed

An independent test of suspected faults had `vouch` miss one hub's status during a move, and delayed its recall while `retention set forever` committed. The old retention came back, and deleted history.

## Cause

A recall is made without the log, from one node's configuration, and outranks everything from the same leader.

## Fix

A recall has the number that the log's next change would have. So whoever sees both knows that they crossed, and makes the recall again from the log's. Until then that node's hub amends nothing, and confirms nothing.
Having most hubs promise to stop amending first was not tried: a recall is for when most cannot answer.

## Test

`crates/steward/src/agent_tests.rs`: `a_recall_and_a_change_that_cross_both_hold_whichever_comes_first`.

## Cost

With several regions, a recall that is crossed is dropped, and the steward judges the move again.
