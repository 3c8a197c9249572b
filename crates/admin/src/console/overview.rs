//! All that the page shows of the cluster. It is for the page alone, and may change with it.
//!
//! `None` means that no role that knows the figure has answered.

use std::collections::BTreeMap;

use meridian_model::cluster::{Attributes, RoleName};
use meridian_model::{Peer, Position, Region};
use meridian_protocol::status::Hotspot;
use meridian_protocol::{RegionHealth, Trouble};
use serde::Serialize;
use serde_json::Value;

use super::ConsoleNode;
use super::rates::{RateTracker, RecentActivity};
use crate::{ClusterStatus, Finding, Symptom, diagnose};

/// Gateways listed for each region, which the page links to if its own node stops answering.
const LISTED_GATEWAYS: usize = 2;

#[derive(Serialize)]
pub(crate) struct Overview<'a> {
    served_by: &'a str,
    /// Seconds until every node has been polled once.
    sweep_s: usize,
    /// `None` if the log may have gone on in regions that did not answer.
    position: Option<Position>,
    entries_per_s: Option<f64>,
    merger_leader: Option<&'a str>,
    regions: Vec<RegionOverview<'a>>,
    findings: Vec<Finding>,
    moves: Vec<crate::MoveSummary>,
    /// A sentence for each set of shards that is building or retiring.
    rebuilds: Vec<String>,
    hottest: Vec<Hotspot>,
    upgrade: crate::UpgradeSummary,
    attributes: &'a Attributes,
    /// Only in a demo.
    faults: Option<Vec<Value>>,
}

#[derive(Serialize)]
struct RegionOverview<'a> {
    name: &'a str,
    health: Option<RegionHealth>,
    /// Of its furthest certifier.
    position: Option<Position>,
    behind: Option<u64>,
    backlog: Option<u64>,
    /// By kind of role.
    stages: BTreeMap<String, StageOverview>,
    nodes: Vec<NodeOverview<'a>>,
    gateways: Vec<GatewayUrl<'a>>,
    /// Every gateway has been read twice, so the rates leave none out.
    is_measured: bool,
    #[serde(flatten)]
    activity: RecentActivity,
}

/// A region's roles of one kind, described by the worst of them.
#[derive(Default, Serialize)]
struct StageOverview {
    roles: usize,
    unreachable: usize,
    position: Option<Position>,
    behind: Option<u64>,
    trouble: Option<Trouble>,
}

#[derive(Serialize)]
struct NodeOverview<'a> {
    name: &'a str,
    state: &'static str,
    roles: &'a [RoleName],
}

#[derive(Serialize)]
struct GatewayUrl<'a> {
    name: &'a str,
    url: String,
}

impl<'a> Overview<'a> {
    pub(crate) fn new(
        console_node: &ConsoleNode,
        status: &'a ClusterStatus,
        rates: &RateTracker,
        faults: Option<Vec<Value>>,
        sweep_s: usize,
    ) -> Self {
        let cluster = &status.cluster;
        let mut symptoms = status.symptoms();
        symptoms.retain(|it| it.node.is_none_or(|node| rates.times_polled(node) > 0));
        symptoms.extend(super::warnings::slow_disks(&status.cluster, rates));
        symptoms.extend(super::warnings::held_shards(status));
        let inputs = OverviewInputs { status, rates, symptoms: &symptoms };
        Self {
            served_by: &cluster.nodes()[console_node.node].name,
            sweep_s,
            position: status.knows_head().then(|| status.head()),
            entries_per_s: rates.entries_per_s(),
            merger_leader: status.merger_leader().map(|leader| status.host_name(leader)),
            regions: cluster.regions().map(|region| inputs.region(region)).collect(),
            findings: diagnose(cluster, symptoms),
            moves: crate::MoveSummary::all(cluster),
            rebuilds: crate::SetSummary::all(status).iter().map(ToString::to_string).collect(),
            hottest: status.hottest(),
            upgrade: crate::UpgradeSummary::of(status),
            attributes: cluster.attributes(),
            faults,
        }
    }
}

struct OverviewInputs<'a, 'b> {
    status: &'a ClusterStatus,
    rates: &'b RateTracker,
    symptoms: &'b [Symptom],
}

impl<'a> OverviewInputs<'a, '_> {
    fn region(&self, region: Region) -> RegionOverview<'a> {
        let Self { status, rates, .. } = self;
        let cluster = &*status.cluster;
        let name = cluster.region_name(region);
        let nodes: Vec<usize> = cluster.nodes_in(region).collect();
        let gateways = cluster.listed_gateways(region);
        let gateways = || gateways.iter().filter_map(|gateway| cluster.host(*gateway));
        let link = |node: usize| {
            let node = &cluster.nodes()[node];
            GatewayUrl { name: &node.name, url: cluster.url(node) }
        };
        let answering = gateways().filter(|node| status.nodes[*node].is_ok());
        let hub = status.foremost_hub(region);
        let position = hub.map(|hub| hub.certified.position);
        RegionOverview {
            name,
            health: hub.map(|hub| hub.health),
            position,
            behind: position.filter(|_| status.knows_head()).map(|it| status.entries_after(it)),
            backlog: hub.map(|hub| hub.backlog),
            stages: self.stages(region),
            nodes: nodes.iter().map(|node| self.node(*node)).collect(),
            gateways: answering.take(LISTED_GATEWAYS).map(link).collect(),
            is_measured: gateways().all(|node| rates.times_polled(node) > 1),
            activity: rates.activity(&nodes),
        }
    }

    fn stages(&self, region: Region) -> BTreeMap<String, StageOverview> {
        let cluster = &self.status.cluster;
        let knows_head = self.status.knows_head();
        let mut stages = BTreeMap::<String, StageOverview>::new();
        for peer in
            cluster.peers().filter(|it| it.region() == region && !cluster.is_in_reserve(*it))
        {
            let stage = stages.entry(kind(peer)).or_default();
            stage.roles += 1;
            let asked = cluster.host(peer).filter(|node| self.rates.times_polled(*node) > 0);
            let Some(node) = asked else { continue };
            let mut answers = self.status.nodes[node].iter().flat_map(|answer| &answer.roles);
            let Some(role) = answers.find(|it| it.peer == peer).and_then(|it| it.status.as_ref())
            else {
                stage.unreachable += 1;
                continue;
            };
            stage.position = stage.position.into_iter().chain([role.position()]).min();
            stage.behind = stage.behind.max(knows_head.then(|| self.status.lag(node, role)));
            stage.trouble = stage.trouble.into_iter().chain(self.status.trouble(node, role)).min();
        }
        stages
    }

    fn node(&self, index: usize) -> NodeOverview<'a> {
        let node = &self.status.cluster.nodes()[index];
        let state = match &self.status.nodes[index] {
            _ if self.rates.times_polled(index) == 0 => "unseen",
            Err(_) => "unreachable",
            Ok(_) if self.symptoms.iter().any(|it| it.node == Some(index)) => "unhealthy",
            Ok(_) => "healthy",
        };
        NodeOverview { name: &node.name, state, roles: &node.roles }
    }
}

fn kind(peer: Peer) -> String {
    match peer {
        Peer::Hub { .. } => "hub".into(),
        Peer::Stripe { .. } => "stripe".into(),
        Peer::Store { kind, .. } => kind.to_string(),
        Peer::Gateway { .. } => "gateway".into(),
    }
}
