# A gateway that had missed `index add` searched the old index

## How it showed

An independent test of the stores paused a gateway during `index add --kind text`. On waking it found nothing, at the position where another gateway had found a hit.

## Cause

The command took a silent gateway for one that had switched. The switch takes no position, so no bookmark could tell the gateway that it was behind.

## Fix

A gateway holds a search by word, and one that it would refuse for want of an index, once the log's time is 5 s past its [confirmation](../confirmed-configuration.md).
If any gateway has not switched, `index add` and `index drop` wait that long, and then log a transaction that writes nothing. A stale gateway can still answer from the old index, but only at an earlier position.

Two other ways were considered. A version in the bookmark cannot be added, since released clients decode bookmarks. Having the old index refuse first pages fails when it shares the gateway's machine.

## Test

`crates/cli/tests/processes/configuration.rs`: `a_gateway_that_has_missed_an_index_does_not_search_the_old_one`. `crates/roles/tests/gateway/resharding.rs` has the rule.

## Cost

Searches by word wait for up to a second after a gateway starts, and for as long as it follows the log but hears no poll. One whose bookmark is ahead of its gateway waits for a hub's progress.
Beside a silent gateway the command takes 5 s more. While it runs, two gateways can still differ at one position. A hub of 0.2.0 gives its region no protection.
