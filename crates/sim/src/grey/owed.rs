//! Who is owed progress under a pattern, by the words of promise 19 and nothing that a role says.
//!
//! "A region goes on if it reaches another, and has machines that all reach each other and hold a
//! quorum of each of its groups, and a copy of each shard that the call needs can be reached."
//! Such machines are a **clique**. Every one is tried, and every gateway that could join it is owed.
//!
//! Where the words leave room, they are read so:
//! - A machine that is paused or down, or whose disk is slow or full, is in no clique.
//! - One region reaches another if each has a clique, and their hubs all reach each other, as do
//!   their replicas of each stripe. No other link between them need work.
//! - A link that is slower than the longest round trip between regions is as good as broken. So is
//!   one inside a region that has been slowed at all. The bound does not grow with either.
//! - Regional writes need no other region (promise 5).

use std::time::Duration;

use meridian_model::{Cluster, Peer, Region, StoreKind};

use super::Pattern;
use crate::plan::Plan;
use crate::world::{Node, regions_of_nodes};

/// A gateway that must ack regional writes, and perhaps do more.
#[derive(Debug)]
pub(super) struct Claim {
    pub gateway: Peer,
    /// It must also give global acks and verdicts.
    pub needs_positions: bool,
    /// And answer reads.
    pub reaches_stores: bool,
}

/// The nodes of a quorum of each group: the hubs first, and then each stripe.
type Clique = Vec<Vec<Node>>;

struct Graph<'a> {
    plan: &'a Plan,
    pattern: &'a Pattern,
    regions: Vec<Region>,
    longest: Duration,
}

pub(super) fn claims(plan: &Plan, pattern: &Pattern, longest: Duration) -> Vec<Claim> {
    let cluster = &plan.cluster;
    let graph = Graph { plan, pattern, regions: regions_of_nodes(cluster), longest };
    let cliques: Vec<Vec<Clique>> = cluster.regions().map(|it| graph.cliques(it)).collect();
    let connected: Vec<Vec<&Clique>> = (cliques.iter().enumerate())
        .map(|(home, own)| {
            let abroad = cliques.iter().enumerate().filter(|(region, _)| *region != home);
            let abroad = abroad.flat_map(|(_, cliques)| cliques);
            let reaches = |own: &Clique| abroad.clone().any(|other| graph.are_paired(own, other));
            own.iter().filter(|own| cliques.len() == 1 || reaches(own)).collect()
        })
        .collect();
    let claim = |gateway: Peer| {
        let (node, home) = (graph.host(gateway), gateway.region().index());
        let joins = |clique: &Clique| graph.all_reach(&[node], &clique.concat());
        cliques[home].iter().any(joins).then(|| Claim {
            gateway,
            needs_positions: connected[home].iter().any(|clique| joins(clique)),
            reaches_stores: graph.reaches_stores(node, &connected),
        })
    };
    cluster.regions().flat_map(|region| cluster.gateways(region)).filter_map(claim).collect()
}

/// The nodes of a region's hubs, and then of each of its stripes.
pub(super) fn groups(cluster: &Cluster, region: Region) -> Vec<Vec<Node>> {
    let nodes = |member: &dyn Fn(_) -> Peer| -> Vec<Node> {
        cluster.lanes().filter_map(|lane| cluster.host(member(lane))).collect()
    };
    let replicas = |stripe| nodes(&|lane| Peer::Stripe { region, stripe, lane });
    let hubs = nodes(&|lane| Peer::Hub { region, lane });
    [hubs].into_iter().chain(cluster.stripes().map(replicas)).collect()
}

impl Graph<'_> {
    fn cliques(&self, region: Region) -> Vec<Clique> {
        let mut cliques = vec![Clique::new()];
        for group in groups(&self.plan.cluster, region) {
            let quorums = match group[..] {
                [a, b, c] => vec![vec![a, b], vec![a, c], vec![b, c]],
                _ => vec![group],
            };
            let grow = |clique: Clique| {
                quorums
                    .iter()
                    .map(move |quorum| [&clique[..], std::slice::from_ref(quorum)].concat())
            };
            cliques = cliques.into_iter().flat_map(grow).collect();
            cliques.retain(|clique| self.all_reach(&clique.concat(), &clique.concat()));
        }
        cliques
    }

    fn are_paired(&self, one: &Clique, other: &Clique) -> bool {
        one.iter().zip(other).all(|(ours, theirs)| self.all_reach(ours, theirs))
    }

    /// Whether it reaches, of every key-value shard, a copy that a connected clique can feed.
    fn reaches_stores(&self, gateway: Node, connected: &[Vec<&Clique>]) -> bool {
        let cluster = &self.plan.cluster;
        cluster.shards(StoreKind::Kv).all(|shard| {
            let stripe = cluster.shard_stripe(StoreKind::Kv, shard).index();
            let mut copies =
                cluster.regions().flat_map(|it| cluster.copies(it, StoreKind::Kv, shard));
            copies.any(|copy| {
                let (node, cliques) = (self.host(copy), &connected[copy.region().index()]);
                self.reaches(gateway, node)
                    && cliques.iter().any(|clique| self.all_reach(&[node], &clique[1 + stripe]))
            })
        })
    }

    fn all_reach(&self, some: &[Node], others: &[Node]) -> bool {
        some.iter().all(|one| others.iter().all(|other| self.reaches(*one, *other)))
    }

    fn reaches(&self, one: Node, other: Node) -> bool {
        let Self { plan, pattern, regions, longest } = self;
        let both_ways = [(one, other), (other, one)];
        let added: Duration = both_ways.iter().map(|it| pattern.delay(plan, regions, *it)).sum();
        let is_prompt = added.is_zero()
            || (regions[one] != regions[other]
                && plan.round_trip(regions[one], regions[other]) + added <= *longest);
        is_prompt
            && both_ways.iter().all(|link| !pattern.broken.contains(link))
            && [one, other].iter().all(|node| !pattern.sick.contains_key(node))
    }

    fn host(&self, peer: Peer) -> Node {
        self.plan.cluster.host(peer).expect("it is in the cluster")
    }
}
