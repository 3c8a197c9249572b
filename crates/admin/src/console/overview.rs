//! All that the page shows of the cluster. It is for the page alone, and may change with it.
//!
//! `None` means that nothing which could say has answered.

use std::collections::BTreeMap;

use meridian_model::cluster::{Attributes, RoleName};
use meridian_model::{Peer, Position, Region};
use meridian_protocol::status::Hotspot;
use meridian_protocol::{RegionHealth, Trouble};
use serde::Serialize;
use serde_json::Value;

use super::ConsoleNode;
use super::readings::{Readings, RecentActivity};
use crate::{ClusterStatus, Finding, Symptom, diagnose};

/// In each region, for a page that loses its own node to link to.
const LISTED_GATEWAYS: usize = 2;

#[derive(Serialize)]
pub(crate) struct Overview<'a> {
    served_by: &'a str,
    /// How long it takes to ask every node.
    sweep_s: usize,
    position: Position,
    positions_per_s: Option<f64>,
    merger_leader: Option<&'a str>,
    regions: Vec<RegionOverview<'a>>,
    findings: Vec<Finding>,
    hottest: Vec<Hotspot>,
    attributes: &'a Attributes,
    /// Only in a demo.
    faults: Option<Vec<Value>>,
}

#[derive(Serialize)]
struct RegionOverview<'a> {
    name: &'a str,
    health: Option<RegionHealth>,
    /// Of its foremost certifier.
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
    silent: usize,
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
        survey: &'a ClusterStatus,
        readings: &Readings,
        faults: Option<Vec<Value>>,
        sweep_s: usize,
    ) -> Self {
        let cluster = &survey.cluster;
        let mut symptoms = survey.symptoms();
        symptoms.retain(|it| it.node.is_none_or(|node| readings.times_asked(node) > 0));
        let sight = OverviewInputs { survey, readings, symptoms: &symptoms };
        Self {
            served_by: &cluster.nodes()[console_node.node].name,
            sweep_s,
            position: survey.head(),
            positions_per_s: readings.positions_per_s(),
            merger_leader: survey.merger_leader().map(|leader| survey.host_name(leader)),
            regions: cluster.regions().map(|region| sight.region(region)).collect(),
            findings: diagnose(cluster, symptoms),
            hottest: survey.hottest(),
            attributes: cluster.attributes(),
            faults,
        }
    }
}

struct OverviewInputs<'a, 'b> {
    survey: &'a ClusterStatus,
    readings: &'b Readings,
    symptoms: &'b [Symptom],
}

impl<'a> OverviewInputs<'a, '_> {
    fn region(&self, region: Region) -> RegionOverview<'a> {
        let Self { survey, readings, .. } = self;
        let cluster = &*survey.cluster;
        let name = cluster.region_name(region);
        let here = |node: &usize| cluster.nodes()[*node].region == name;
        let nodes: Vec<usize> = (0..cluster.nodes().len()).filter(here).collect();
        let gateways = cluster.gateways(region);
        let gateways = || gateways.iter().filter_map(|gateway| cluster.host(*gateway));
        let link = |node: usize| {
            let node = &cluster.nodes()[node];
            GatewayUrl { name: &node.name, url: cluster.url(node) }
        };
        let answering = gateways().filter(|node| survey.nodes[*node].is_ok());
        let position = survey.hubs(region).map(|hub| hub.certified.position).max();
        RegionOverview {
            name,
            health: survey.hubs(region).map(|hub| hub.health).min(),
            position,
            behind: position.map(|position| survey.head() - position),
            backlog: survey.hubs(region).map(|hub| hub.backlog).max(),
            stages: self.stages(region),
            nodes: nodes.iter().map(|node| self.node(*node)).collect(),
            gateways: answering.take(LISTED_GATEWAYS).map(link).collect(),
            is_measured: gateways().all(|node| readings.times_asked(node) > 1),
            activity: readings.activity(&nodes),
        }
    }

    fn stages(&self, region: Region) -> BTreeMap<String, StageOverview> {
        let cluster = &self.survey.cluster;
        let mut stages = BTreeMap::<String, StageOverview>::new();
        for peer in cluster.peers().filter(|peer| peer.region() == region) {
            let stage = stages.entry(kind(peer)).or_default();
            stage.roles += 1;
            let asked = cluster.host(peer).filter(|node| self.readings.times_asked(*node) > 0);
            let Some(node) = asked else { continue };
            let mut answers = self.survey.nodes[node].iter().flat_map(|answer| &answer.roles);
            let Some(status) = answers.find(|it| it.peer == peer).and_then(|it| it.status.as_ref())
            else {
                stage.silent += 1;
                continue;
            };
            stage.position = stage.position.into_iter().chain([status.position()]).min();
            stage.behind = stage.behind.max(Some(self.survey.lag(node, status)));
            stage.trouble =
                stage.trouble.into_iter().chain(self.survey.trouble(node, status)).min();
        }
        stages
    }

    fn node(&self, index: usize) -> NodeOverview<'a> {
        let node = &self.survey.cluster.nodes()[index];
        let state = match &self.survey.nodes[index] {
            _ if self.readings.times_asked(index) == 0 => "unseen",
            Err(_) => "silent",
            Ok(_) if self.symptoms.iter().any(|it| it.node == Some(index)) => "troubled",
            Ok(_) => "well",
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
