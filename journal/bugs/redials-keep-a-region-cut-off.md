# Nodes' dials keep a region cut off after the heal

## How it showed
An independent test of stalls put a proxy that takes 300 connections a second between nine nodes, and cut one region off for 25 s. It was still cut off a minute after the heal, with 1,100 dials a second.

## Cause
Every link that was down dialled every 150 ms, for ever. The proxy's queue passed the 8 s for which an attempt waits, and it then served only attempts that had been given up.

## Fix
After its first attempt, a link draws on a budget that all links to that node share. The silent nodes of a region take turns, so each is dialled every 150 ms to 1.2 s, and the region every 150 ms. A node that refuses is still dialled every 150 ms.
When any of them is met, from either end, every link to its region tries at once. A refusal now counts for every replica on that node, since any link may be the one that meets it.

A backoff for each node alone was not tried: a tunnel that swallows dials shows its heal only to a fresh one, which would then come late.

## Test
`the_links_to_nodes_that_are_out_of_reach_share_their_dials_and_all_return_together`, in `crates/server/src/transport/tests.rs`, and the tests in `dial_budget.rs`.

## Cost
A heal is found as soon as before, but the other links open one handshake after the first. Where several nodes of a region are silent, one that returns alone and dials nobody is found up to 1.2 s later.
