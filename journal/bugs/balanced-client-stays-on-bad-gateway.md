# Behind a balancer, a client stayed on a node that was cut off

## How it showed
An independent test of the clients cut one node off, behind a balancer that passes TCP through. Go's and Python's writes were refused for the rest of the cut, though the region was well.

## Cause
After a 503 a client takes its next address. There was only one, and the connection that it had kept led to the same gateway.

## Fix
A gateway ends the connection after a 503, so the balancer chooses again. That serves every HTTP client, released ones too. A 429 keeps its connection.
A node with a hub of its own still passed `/servingz`, since its gateway heard that hub. It now fails once it has heard no other node of its region for 3 s, unless it has most of the region's hubs itself. A cut-off region still passes.

## Test
`test_a_gateway_that_is_unavailable_gives_the_connection_back_to_the_balancer`, in `testing/interop/test_settling.py`, and `a_node_that_is_cut_off_from_its_region_is_taken_from_the_balancer`, in `crates/cli/tests/processes/replacing.rs`.

## Cost
A new connection, with its handshake, after each 503. The last node of a region whose others are all dead fails the probe too, though it could serve some stale reads.
