# One node that reached no peer made changes fail

## How it showed

An independent test of the operator's tools cut a spare off from the other nodes, but not from the command. `retention set` and `node remove` failed after 30 s.

## Cause

An amendment was posted to the last node that had answered, and nodes without a hub were asked last.

## Fix

It is posted to the node that ended the [quorum read](../confirmed-configuration.md#commands), whose hub has just been seen to keep up with the log.

## Test

`crates/cli/tests/processes/configuration.rs`: `a_node_that_reaches_no_other_holds_up_no_change`.

## Cost

Nothing more.
