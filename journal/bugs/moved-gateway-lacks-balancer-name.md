# A gateway that has moved lacks the balancer's name

## How it showed
An independent test of the operator's tools removed a node, whose gateway went to one that had only stores. TLS to it failed for the balancer's name, and `status` said Healthy.

## Cause
Only gateways and spares get those names, but a removal or a repair can give a gateway to other nodes.

## Fix
Each node reports the names in its certificate, and a gateway moves only to one that has all that gateways share. Counting them came first, and let one extra name anywhere keep a gateway from moving. Reports are JSON, so 0.2.0 skips the field.
Giving every node the names would take one line. But any node could then pass for the balancer, which [the design](../addresses.md) and a test forbid.

That left a region's last gateway, which must move, and one that moves before any node has loaded a renewed certificate. So a `node` command ends by looking at the certificates that the authority keeps.
It writes a new one for any gateway's node whose own lacks a balancer's name, and says to copy it. That also mends what an earlier repair has left.

## Test
`every_gateway_has_the_balancers_name_after_a_removal` and `so_has_a_regions_last_gateway`, in `crates/cli/tests/secured/changes.rs`. The first had been made to wait for the renewal, and no longer does.
`a_gateway_goes_to_a_node_without_the_balancers_names_only_if_it_is_the_last` and `a_gateway_is_placed_by_the_names_that_gateways_share_and_not_by_their_count`, in `crates/steward/src/tests.rs`.

## Cost
With no such node, the region has one gateway fewer.

## What is left
A repair, or a command on a machine without the authority's key, cannot make a certificate. If no node that is left has the names, the last gateway lacks them until `secrets renew`.
Only giving the names or the key to nodes that have no gateway would end that. A spare has the names, so a region with one is safe.
`and_one_that_is_moved_without_the_authoritys_key_as_in_a_repair` is expected to fail.
