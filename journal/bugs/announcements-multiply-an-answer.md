# Repeated announcements multiply a read's answer

## How it showed
An independent test of the guards announced one attribute of 1 MiB 40 times in a pipelined read. The answer had 41 MiB, of which one was charged. Eight tokens took a node to 3.8 GiB.

## Cause
When a chain had no values, the gateway listed the stored value once for each announcement. Only the announced values had a limit, and an answer's weight left the list out.

## Fix
The list has the 4 KiB that a chain's values have. Past that the answer is a plain read. The weight counts it. A repeated field is still accepted, since it can now gain nothing.

## Test
`stored_values_are_listed_as_pending_only_while_they_are_as_small_as_announced_ones`, in `crates/roles/tests/gateway/turns.rs`.

## Cost
A caller whose hot attributes hold over 4 KiB takes a whole turn, as it would behind any chain.
