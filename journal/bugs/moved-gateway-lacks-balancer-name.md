# A gateway that has moved lacks the balancer's name

## How it showed
An independent test of the operator's tools removed a node, whose gateway went to one that had only stores. TLS to it failed for the balancer's name, and `status` said Healthy.

## Cause
Only gateways and spares get those names, but a removal or a repair can give a gateway to other nodes.

## Fix
Each node reports how many names its certificate has, and a gateway moves only to one that has as many as any. Reports are JSON, so 0.2.0 skips the field.
Giving every node the names would take one line. But any node could then pass for the balancer, which [the design](../addresses.md) and a test forbid.

## Test
`every_gateway_has_the_balancers_name_after_a_removal`, in `crates/cli/tests/secured/changes.rs`, and `a_gateway_goes_to_a_node_without_the_balancers_names_only_if_it_is_the_last`, in `crates/steward/src/tests.rs`.

## Cost
With no such node, the region has one gateway fewer. Its last moves in any case, and has the names only after `secrets renew`.
So does one that moves after a renewal has named the first balancer, and before any node has loaded its new certificate. The first test did that, and now runs `secrets confirm` before the removal.
