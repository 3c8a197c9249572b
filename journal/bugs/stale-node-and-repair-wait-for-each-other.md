# A stale node and the removal of a dead hub's node wait for each other

## How it showed
An independent test of the fixes removed two of a region's first three hubs' machines while another node was down, and killed the third. Once that other node had started, `node replace` of the dead machine never ended. It ended when the node was stopped again.

## Cause
The stale node [believes no new hub](later-configuration-spreads.md) until every hub that it knew has answered, or has been removed. A move's drain waits until every node that answers has the new configuration, so the dead one is never removed.

## Not fixed yet
Taking a silent node that is only leaving for gone would end the wait, in one line of `crates/steward/src/news.rs`. But it would let more configurations that a restore has lost return, and one of those can delete history.
Letting a drain pass a stale node needs a proof that such a node cannot hear the old holder. Neither was built.

## Test
`a_stale_node_believes_the_new_hubs_while_the_last_one_that_it_knew_is_being_removed`, in `crates/steward/src/agent_tests.rs`, is expected to fail.
