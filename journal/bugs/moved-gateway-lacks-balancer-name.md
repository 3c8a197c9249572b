# A gateway that has moved lacks the balancer's name

## How it showed
An independent test of the operator's tools removed a node, whose gateway went to one that had only stores. TLS to it failed for the balancer's name, and `status` said Healthy.

## Cause
Only gateways and spares get those names, but a removal or a repair can give a gateway to other nodes.

## Not fixed yet
Giving every node the names takes one line. But any node could then pass for the balancer, which [the design](../addresses.md) and a test forbid.
Moving gateways only to nodes that have the names needs the configuration or the reports to say which those are, and so a new format.

## Test
`every_gateway_has_the_balancers_name_after_a_removal`, in `crates/cli/tests/secured/changes.rs`. It is expected to fail.
