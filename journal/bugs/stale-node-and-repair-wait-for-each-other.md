# A stale node and a repair waited for each other

## Who found it
An independent test of the fixes to the configuration. [One of them](later-configuration-spreads.md#two-such-hubs) had caused it.

## How it showed
Two of a region's first three hubs had moved, and the third's machine died. A node started from an old disk. `node replace` of the dead machine then stayed at `draining`.

## Cause
The stale node believes no new hub until the dead one has been removed. A drain waits for every node that reports to have its version.

## Fix
A node that doubts the new hubs gives them no report, so it counts as absent, as one whose reports are lost does. A drain already passes those.

## Test
[`agent_tests.rs`](../../crates/steward/src/agent_tests.rs): `a_node_that_doubts_the_new_hubs_gives_them_no_report`.

## Cost
If its doubt lasts a minute, its own roles are rebuilt elsewhere.

## What is left
The stale node itself stays out until the removal has ended, and a repair removes nobody. Taking a silent node for gone would end that, and would let more lost configurations return.
`a_stale_node_believes_the_new_hubs_while_the_last_one_that_it_knew_is_being_removed`, in the same file, is expected to fail.
