# Commands went by the cluster file when no node answered within a second

## How it showed

An independent test of suspected faults paused a node for 1.3 s. `index list` showed the founding indexes, and `backup` recorded them.

## Cause

`follow` falls back on what the machine knows. That is right for finding nodes, and was used for settings too.

## Fix

Whatever shows, records or changes a setting calls `confirm`, which is a [quorum read](../confirmed-configuration.md#commands). `status`, `vouch`, `rebuild` and the calls still need no quorum.

## Test

`crates/cli/tests/processes/configuration.rs`: `commands_do_not_take_the_word_of_a_cut_off_region`.

## Cost

`index list` and `retention show` fail without a quorum. `GET /admin/configuration` still gives one node's.
