//! Which gateways must make progress under a pattern, going only by the words of promise 19.
//!
//! "A region goes on if it reaches another, and has machines that all reach each other and hold a
//! quorum of each of its groups, and a copy of each shard that the call needs can be reached."
//! Such machines are a **clique**. Every one is tried, and every gateway that could join it must serve.
//!
//! Where the words leave room, or the system is known to miss them, they are read so:
//! - A machine that is paused or down is in no clique. One whose disk is full, or that is starved
//!   of records, holds no part of a quorum and no copy. Its gateway must serve like any other.
//! - Slow links cost only time, and only to the calls that cannot do without them. A slow disk counts
//!   as working.
//! - One region reaches another if each has a clique, and one link joins two machines that are in
//!   those, or could be.
//! - Regional writes need no other region (promise 5).

use std::collections::BTreeSet;
use std::time::Duration;

use meridian_model::api::Ack;
use meridian_model::{Cluster, Peer, Region, StoreKind};

use super::GreyPattern;
use super::pattern::{FURTHEST, NodeFault};
use crate::clients::probe::RequiredService;
use crate::plan::SimPlan;
use crate::world::{NodeIndex, regions_of_nodes};

/// Promise 19 allows a stall of this long, and so many round trips.
pub(super) const STALL: Duration = Duration::from_secs(3);
const ROUND_TRIPS: u32 = 5;
/// Any slower, and a transaction's read would leave the certifier's window before it was certified.
const FURTHEST_LOCAL: Duration = Duration::from_secs(1);

/// A gateway must give this service, and never take longer than `stall`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Requirement {
    pub gateway: Peer,
    pub service: RequiredService,
    pub stall: Duration,
}

/// The worst that counts as working.
#[derive(Clone, Copy, Debug)]
struct HealthyLimits {
    /// A round trip between regions.
    remote: Duration,
    /// What is added to a round trip inside one.
    local: Duration,
}

impl HealthyLimits {
    fn stall(self) -> Duration {
        // Known issue: slow-links-inside-a-region. The promise has no term for those.
        STALL + ROUND_TRIPS * (self.remote + self.local)
    }
}

/// The nodes of a quorum of each group: the hubs first, and then each stripe.
type Clique = Vec<Vec<NodeIndex>>;

struct Connectivity<'a> {
    plan: &'a SimPlan,
    pattern: &'a GreyPattern,
    regions: &'a [Region],
    limits: HealthyLimits,
}

/// Each with the shortest stall that it could be held to.
pub(super) fn requirements(plan: &SimPlan, pattern: &GreyPattern) -> Vec<Requirement> {
    let regions = &regions_of_nodes(&plan.cluster);
    let mut requirements: Vec<Requirement> = Vec::new();
    for limits in healthy_limits(plan, pattern, regions) {
        for (gateway, service) in (Connectivity { plan, pattern, regions, limits }).services() {
            if !requirements.iter().any(|it| (it.gateway, it.service) == (gateway, service)) {
                requirements.push(Requirement { gateway, service, stall: limits.stall() });
            }
        }
    }
    requirements
}

/// Every choice of what to count as working, the strictest first.
fn healthy_limits(plan: &SimPlan, pattern: &GreyPattern, regions: &[Region]) -> Vec<HealthyLimits> {
    let usual = pattern.longest_round_trip(plan);
    let (mut remote, mut local) = (BTreeSet::from([usual]), BTreeSet::from([Duration::ZERO]));
    for &(one, other) in pattern.slowed.keys() {
        let round_trip = pattern.round_trip(plan, regions, (one, other));
        if regions[one] == regions[other] {
            local.extend((round_trip <= FURTHEST_LOCAL).then_some(round_trip));
        } else {
            remote.extend((usual..=FURTHEST).contains(&round_trip).then_some(round_trip));
        }
    }
    let mut all = Vec::new();
    for &local in &local {
        all.extend(remote.iter().map(|&remote| HealthyLimits { remote, local }));
    }
    all.sort_by_key(|limits| limits.stall());
    all
}

/// The nodes of a region's hubs, and then of each of its stripes.
pub(super) fn groups(cluster: &Cluster, region: Region) -> Vec<Vec<NodeIndex>> {
    let nodes = |member: &dyn Fn(_) -> Peer| -> Vec<NodeIndex> {
        cluster.lanes().filter_map(|lane| cluster.host(member(lane))).collect()
    };
    let replicas = |stripe| nodes(&|lane| Peer::Stripe { region, stripe, lane });
    let hubs = nodes(&|lane| Peer::Hub { region, lane });
    [hubs].into_iter().chain(cluster.stripes().map(replicas)).collect()
}

impl Connectivity<'_> {
    fn services(&self) -> Vec<(Peer, RequiredService)> {
        let cluster = &self.plan.cluster;
        let cliques: Vec<Vec<Clique>> = cluster.regions().map(|it| self.cliques(it)).collect();
        let connected: Vec<Vec<&Clique>> = (cliques.iter().enumerate())
            .map(|(home, own)| {
                let remote = cliques.iter().enumerate().filter(|(region, _)| *region != home);
                let remote = remote.flat_map(|(_, cliques)| cliques);
                let remote = BTreeSet::from_iter(remote.flat_map(|it| self.joiners(it)));
                let is_linked = |near| remote.iter().any(|far| self.reaches(near, *far));
                let reaches = |own: &Clique| self.joiners(own).into_iter().any(is_linked);
                own.iter().filter(|own| cliques.len() == 1 || reaches(own)).collect()
            })
            .collect();
        let mut services = Vec::new();
        for gateway in cluster.regions().flat_map(|region| cluster.gateways(region)) {
            let (node, home) = (self.host(gateway), gateway.region().index());
            let joins = |clique: &Clique| self.all_reach(&[node], &clique.concat());
            let is_connected = connected[home].iter().any(|clique| joins(clique));
            let required = [
                (RequiredService::Writes(Ack::Regional), cliques[home].iter().any(joins)),
                (RequiredService::Writes(Ack::Global), is_connected),
                (RequiredService::Transactions, is_connected),
                (
                    RequiredService::ReadThenCommit,
                    is_connected && self.reaches_stores(node, &connected),
                ),
            ];
            services
                .extend(required.into_iter().filter_map(|(it, is)| is.then_some((gateway, it))));
        }
        services
    }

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
            cliques.retain(|clique| {
                let nodes = clique.concat();
                nodes.iter().all(|node| self.can_write(*node)) && self.all_reach(&nodes, &nodes)
            });
        }
        cliques
    }

    /// The machines of its region that could join it.
    fn joiners(&self, clique: &Clique) -> Vec<NodeIndex> {
        let members = clique.concat();
        let local =
            (0..self.regions.len()).filter(|it| self.regions[*it] == self.regions[members[0]]);
        local.filter(|node| self.all_reach(&[*node], &members)).collect()
    }

    /// Whether it reaches, of every key-value shard, a copy that a connected clique can feed.
    fn reaches_stores(&self, gateway: NodeIndex, connected: &[Vec<&Clique>]) -> bool {
        let cluster = &self.plan.cluster;
        cluster.shards(StoreKind::Kv).all(|shard| {
            let stripe = cluster.shard_stripe(StoreKind::Kv, shard).index();
            let mut copies =
                cluster.regions().flat_map(|it| cluster.copies(it, StoreKind::Kv, shard));
            copies.any(|copy| {
                let (node, cliques) = (self.host(copy), &connected[copy.region().index()]);
                self.reaches(gateway, node)
                    && self.can_write(node)
                    && cliques.iter().any(|clique| self.all_reach(&[node], &clique[1 + stripe]))
            })
        })
    }

    fn all_reach(&self, some: &[NodeIndex], others: &[NodeIndex]) -> bool {
        some.iter().all(|one| others.iter().all(|other| self.reaches(*one, *other)))
    }

    fn reaches(&self, one: NodeIndex, other: NodeIndex) -> bool {
        let Self { plan, pattern, regions, limits } = self;
        let most = if regions[one] == regions[other] { limits.local } else { limits.remote };
        let runs = |node| {
            !matches!(pattern.node_faults.get(node), Some(NodeFault::Paused | NodeFault::Down))
        };
        pattern.round_trip(plan, regions, (one, other)) <= most
            && [(one, other), (other, one)].iter().all(|link| !pattern.broken.contains(link))
            && [one, other].iter().all(runs)
    }

    fn can_write(&self, node: NodeIndex) -> bool {
        let fault = self.pattern.node_faults.get(&node);
        fault.is_none_or(|it| *it == NodeFault::SlowDisk)
    }

    fn host(&self, peer: Peer) -> NodeIndex {
        self.plan.cluster.host(peer).expect("it is in the cluster")
    }
}
