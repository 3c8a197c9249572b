# Behind a balancer, a client stayed on a node that was cut off

## How it showed
An independent test of the clients cut one node off, behind a balancer that passes TCP through. Go's and Python's writes were refused for the rest of the cut, though the region was well.

## Cause
After a 503 a client takes its next address. There was only one, and the connection that it had kept led to the same gateway.

## Fix
A gateway ends the connection after a 503, so the balancer chooses again. That serves every HTTP client, released ones too. A 429 keeps its connection.
The node still passes `/servingz`, since it serves its last snapshot. So the balancer must not tie a client's address to one gateway, and the runbook says so.

## Test
`test_a_gateway_that_is_unavailable_gives_the_connection_back_to_the_balancer`, in `testing/interop/test_settling.py`.

## Cost
A new connection, with its handshake, after each 503.
