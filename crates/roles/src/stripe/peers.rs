//! Whom a stripe replica deals with, and from which of them it would rather take each tape.

use meridian_model::{Cluster, Lane, Peer, Region, Stripe};
use meridian_replication::Source;

use crate::lanes_from;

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

pub(super) fn hubs_of(cluster: &Cluster, region: Region) -> impl Iterator<Item = Peer> + use<> {
    cluster.lanes().map(move |lane| Peer::Hub { region, lane })
}

/// The copies, in every region, of the shards that lie inside a stripe.
pub(super) fn stores(cluster: &Cluster, stripe: Stripe) -> impl Iterator<Item = Peer> {
    cluster.peers().filter(move |peer| match *peer {
        Peer::Store { kind, shard, .. } => cluster.shard_stripe(kind, shard) == stripe,
        _ => false,
    })
}

/// Foreign batches cross to a region once, from leader to leader, and spread from there. Their
/// origin holds them back from its blocks until it hears that they have arrived.
pub(super) fn batch_source(peer: Peer, home: Region, origin: Region) -> Source {
    match peer.region() {
        region if region == home => Source::ranked(peer, 4).or_as_leader(0),
        region if region == origin => {
            Source { awaits_acks: true, ..Source::ranked(peer, 2).or_as_leader(1) }
        }
        _ => Source::ranked(peer, 3),
    }
}

/// Shares come from the nearest judge. Other replicas keep them for longer than judges do.
pub(super) fn share_sources(
    cluster: &Cluster,
    home: Region,
    lane: Lane,
    peers: &[Peer],
) -> Vec<Source> {
    let hubs =
        lanes_from(cluster, lane).map(|lane| Source::ranked(Peer::Hub { region: home, lane }, 0));
    let replica = |peer: &Peer| Source::ranked(*peer, if peer.region() == home { 1 } else { 2 });
    hubs.chain(peers.iter().map(replica)).collect()
}
