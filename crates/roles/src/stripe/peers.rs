//! A stripe replica's peers, and which of them it prefers as the source of each tape.

use std::collections::BTreeSet;

use meridian_model::{Cluster, Lane, Peer, Region, Stripe};
use meridian_replication::TapeSource;

use crate::{hubs_of, lanes_from};

/// A stripe's replicas in every region, those in `lane` first.
pub(super) fn replicas(
    cluster: &Cluster,
    stripe: Stripe,
    lane: Lane,
) -> impl Iterator<Item = Peer> + use<> {
    let regions = cluster.regions();
    let in_lane =
        move |lane| regions.clone().map(move |region| Peer::Stripe { region, stripe, lane });
    lanes_from(cluster, lane).flat_map(in_lane)
}

/// The copies, in every region, of the shards that lie inside a stripe.
pub(super) fn stores(cluster: &Cluster, stripe: Stripe) -> impl Iterator<Item = Peer> {
    cluster.peers().filter(move |peer| match *peer {
        Peer::Store { kind, shard, .. } => cluster.shard_stripe(kind, shard) == stripe,
        _ => false,
    })
}

/// Remote batches cross to a region once, from leader to leader, and spread from there. Their
/// origin holds them back from its blocks until it hears that they have arrived.
pub(super) fn batch_source(peer: Peer, home: Region, origin: Region) -> TapeSource {
    match peer.region() {
        region if region == home => TapeSource::ranked(peer, 4).or_as_leader(0),
        region if region == origin => {
            TapeSource { awaits_acks: true, ..TapeSource::ranked(peer, 2).or_as_leader(1) }
        }
        _ => TapeSource::ranked(peer, 3),
    }
}

/// Commit batches come from a hub if possible. Other replicas keep them for longer than hubs do.
pub(super) fn commit_batch_sources(cluster: &Cluster, me: Peer, peers: &[Peer]) -> Vec<TapeSource> {
    let (home, lane) = (me.region(), feeding_hub(cluster, me));
    let hub = |lane| TapeSource::ranked(Peer::Hub { region: home, lane }, 0);
    let hubs = lanes_from(cluster, lane).map(|lane| TapeSource { derives: true, ..hub(lane) });
    let replica =
        |peer: &Peer| TapeSource::ranked(*peer, if peer.region() == home { 1 } else { 2 });
    hubs.chain(peers.iter().map(replica)).collect()
}

/// The hub that sends a replica its commit batches. A stripe's replicas each have a different one,
/// so a stalled hub holds up only one copy of a shard. Subject to that, a machine's replicas share
/// one, so a fold comes in one packet: the machine's own hub, or else one chosen round robin.
fn feeding_hub(cluster: &Cluster, me: Peer) -> Lane {
    let is_replica =
        |peer: &Peer| matches!(peer, Peer::Stripe { .. }) && peer.region() == me.region();
    let machines: BTreeSet<_> =
        cluster.peers().filter(is_replica).map(|it| cluster.host(it)).collect();
    let mut taken = Vec::new();
    for lane in cluster.lanes().take_while(|lane| Some(*lane) <= me.lane()) {
        let machine = cluster.host(me.in_lane(lane));
        let own = hubs_of(cluster, me.region()).position(|hub| cluster.host(hub) == machine);
        let wanted = own.unwrap_or(machines.range(..machine).count() % cluster.lanes().len());
        let free = lanes_from(cluster, Lane(wanted as u8)).find(|hub| !taken.contains(hub));
        taken.extend(free);
    }
    taken.pop().expect("there is a hub for each replica")
}

#[cfg(test)]
mod tests {
    use meridian_model::ClusterId;
    use meridian_model::cluster::{ClusterFile, NodeConfig, RoleName};

    use super::*;

    /// As many stripes as workers, each on three that are `step` apart.
    fn ring(workers: u16, step: u16) -> Cluster {
        let mut file = ClusterFile::example(ClusterId(1), &["east"], 3, workers);
        for node in &mut file.nodes {
            node.roles.retain(|role| !matches!(role, RoleName::Stripe(_)));
        }
        file.nodes.extend((0..workers).map(|at| NodeConfig {
            name: format!("worker-{at}"),
            region: "east".into(),
            roles:
                (0..3).map(|nth| RoleName::Stripe(Stripe((at + nth * step) % workers))).collect(),
            ..NodeConfig::default()
        }));
        Cluster::new(file).unwrap()
    }

    #[test]
    fn a_stripe_is_fed_by_every_hub_and_a_machine_by_few() {
        for (workers, step, most_packets) in [(7, 1, 10), (8, 1, 11), (9, 1, 9), (9, 3, 27)] {
            let (cluster, mut packets) = (ring(workers, step), BTreeSet::new());
            for stripe in cluster.stripes() {
                let fed = replicas(&cluster, stripe, Lane(0))
                    .map(|replica| (feeding_hub(&cluster, replica), cluster.host(replica)));
                let fed: BTreeSet<_> = fed.collect();
                assert!(fed.iter().map(|(hub, _)| *hub).eq(cluster.lanes()), "{fed:?}");
                packets.extend(fed);
            }
            assert!(packets.len() <= most_packets, "{workers} workers: {packets:?}");
        }
    }
}
