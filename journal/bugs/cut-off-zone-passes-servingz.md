# The gateways of a cut-off zone passed `/servingz`, and served nothing

## How it showed
An independent test of the operator's tools cut off a zone with one hub, two gateways and no store. A balancer kept a third of the clients there.

## Cause
[The earlier fix](balanced-client-stays-on-bad-gateway.md) failed only a node that heard no other at all.

## Fix
A node notes when it last heard each other of its region. It also fails the probe if those that it hears, itself included, have no store and too few hubs for a quorum.
Going by the hubs alone would take every gateway from the balancer in a region that has lost two, though it still serves its last snapshot.

## Test
`a_zone_that_is_cut_off_with_one_hub_and_no_store_is_taken_from_the_balancer`, in `crates/cli/tests/processes/configuration.rs`.

## Cost
A cut-off zone that has stores still passes, since it can serve reads.

## The first fix took idle gateways from the balancer
An independent test of it killed two of three hubs. Gateways on machines without stores then failed the probe, though they answered reads: a store is heard only while it answers calls, and the balancer sent none.

A gateway's node that has been without most hubs for 1.5 s now sends each store's node a message at every round of its agent, and the transport's receipt counts. That is all that it costs.

Test: `an_idle_gateway_that_reaches_a_store_and_one_hub_is_kept_in_the_balancer`, in the same file.
