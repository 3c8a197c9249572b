# A spare that was given a share got no gateway

## How it showed
An independent test of the fixes suspected it from the code, and the test below showed it. `node add` promises a gateway, also to a spare, or to a repaired node that has come back.

## Cause
Only the change that admits a node could give it a gateway.

## Fix
A new change, `AddGateway`, which `node add` makes for any of its machines that has none. Release 0.2.0 does not know it, so it needs edition 2.

## Test
`a_spare_that_is_given_a_share_gets_a_gateway_too`, in `crates/cli/tests/processes/nodes.rs`.

## Cost
Under edition 1 the node gets only its share. Run the command again after `upgrade finish`.
