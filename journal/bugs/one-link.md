# Two healthy regions with one working link commit nothing

## How it showed

With the third region away, two regions that had one working link between their machines committed nothing. Nor did two
whose stripe replicas had no link to each other, though every other link worked.

## Cause

A quorum needs two hubs of each region in touch with the leader, and a stripe's batches cross only between that
stripe's replicas. Only gateways could relay.

## Fix

A [router](../../crates/replication/src/router.rs) sits below each role's protocols, which do not know of it. Every ping says how far its
sender is from each region's hubs. When a link between regions is broken, either way, or far slower than a detour, its messages follow those
distances. Pings take the detour too, so a peer counts as reachable, at the detour's round trip, if it answers by it. Machines that share no log exchange no pings,
so they try their link only when the usual ones have failed. One that runs only gateways or stores does so when a hub starts to ping it.

- **Nothing goes through a third region.** Tapes and leadership already go round such a cut, and `status` should go on calling it one.
- **A relay is one more place where a message can wait.** So a relayed message names the boots of both ends, and echoes its receiver's clock. It is dropped if either has restarted, or if
  nothing shows that its sender was running 4 s ago. A limit on its own age would have dropped all that queued on a narrow link.
  It carries its sender's founding too.
- **A relay is believed about who sent a message,** but only while the receiver's own link to that sender is broken or slow, and for 4 s more.
- `status` names each link that has been relayed for 2 s. The node stays ready.

An independent review found two gaps. Only a detour told a receiver that the sender had restarted, so for 4 s the old boot's messages could follow the new
one's direct pings. Those pings now count too. And a distance from the network became a detour's round trip with no limit, though timeouts are multiples of that. It is now capped like a link's.

A second review found two more.

- **No log was trimmed.** A stripe trims only what stores in two regions have saved, and a store's reports were not relayed. So over one link the logs grew until writes were refused. Once a second, a replica's heartbeats
  abroad now pass on what its region's stores have just told it ([`saves.rs`](../../crates/roles/src/stripe/saves.rs)). A store's own word comes first while it arrives.
- **A replaced machine that still dialled** had detours for its successor addressed to its own boot, and so dropped. A ping that echoes nothing no longer displaces a boot that answers.

Links inside a region are not relayed, since promise 19 asks for a quorum of machines that all reach each other. Gateways keep their own relay, as they ping nobody.

## What is left

- **Links that each work only one way.** A route needs one link that works both ways, as a TCP connection does. If one link carries only east's messages and another only west's, nothing commits.
  A firewall that lets only one end dial would do that. Each region would have to be told, by the other link, which of its messages arrive. That has not been built; [flooding](#what-was-tried) has.
- **Time, at the greatest distances.** Finding the last link takes up to two round trips, and an election may follow. At 2 s a few such patterns in the simulator passed the bound.
- The machines at the link's ends must reach their own region's hubs, or a replica of their stripe that does. Beyond 24 machines in a region, only some of the links that carry no pings are tried.

## Test

`testing/sim/src/progress/two_regions.rs`: `one_link_joins_the_two_regions` and `no_link_joins_a_stripe_to_its_twin`. `testing/sim/tests/grey.rs`:
`one_good_link_between_two_regions`. `crates/cli/tests/processes/faults.rs`: `with_one_link_between_two_regions_both_commit_and_the_rest_are_reported`.
`testing/sim/src/progress/backlogs.rs`: `two_regions_trim_their_logs_over_one_link`.
`crates/replication/tests/router.rs` has what must not be delivered. The simulator and the audit now owe progress wherever one link joins two quorums.

`one_link_carries_each_way`, in `two_regions.rs`, is expected to fail.

## Cost

A ping is some 20 to 45 bytes longer, and the peer protocol has a new version. While a replica is down, its peers abroad ping it by a detour twice a second.
While a region is away, machines ping more of its machines. Each machine keeps idle connections to those, and hubs a second one to each other.
A detour adds a few local hops, and may take batches through a hub.

## What was tried

For links that each work only one way, a router with no route to a region was made to flood. It sent each detour to all of its own hubs and all of its neighbours there, and each hub passed it to all of its own. That is some 15 lines.
`one_link_carries_each_way` then passed, as did the 19 other tests of `two_regions.rs`, and the 23 other stories of progress that there was time for. It was not run on processes, or in a sweep of seeds.

So flooding ends the stall, but it was not kept. No route is also what every real cut looks like, and there it sends some nine copies of each small message abroad, with three hubs a region, for the first 4 s, and pings for as long as the cut lasts.
Once the flood is answered, batches go that way too, each in as many copies. That figure is counted from the code, and not measured.
No reaction to slowness may add work. A fix should flood only pings, and have their echoes name the link that carried them, which changes the ping's format.
