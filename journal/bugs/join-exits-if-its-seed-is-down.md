# An emptied node exited if its `--join` address was down

## How it showed
An independent test started an emptied node as it had first been started, while the node that it joins through refused connections.

## Cause
Any failure of the first fetch was fatal.

## Fix
The node waits until something listens there, and says what it waits for. A malformed address, a wrong port or a refused token still ends it.
If that node is gone for good, `--join` must name another: an empty folder has no other address, and no cluster's id by which to trust a dialler.

## Test
`a_node_waits_for_the_one_that_it_joins_through`, in `crates/cli/tests/processes/founding.rs`.

## Cost
A mistyped address is a warning, and no longer an exit.
