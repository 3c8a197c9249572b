//! What a hub's node has heard from the nodes of its region, and which of them are dead.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::cluster::RoleName;
use meridian_model::{Cluster, FoldNumber, Instant, Peer, Region};

use crate::{NodeReport, RoleReport};

/// A node that has answered no poll for this long is absent, and its last report is not used.
const ABSENT_AFTER: Duration = Duration::from_secs(3);
/// The most that one poll adds to a silence. So a pause of this node, or a leap of its clock, does
/// not make the others look dead.
const LONGEST_ROUND: Duration = Duration::from_millis(1_500);

#[derive(Debug, Default)]
struct Respondent {
    /// With the time of the poll that it answers.
    report: Option<(Instant, NodeReport)>,
    silence: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Census {
    nodes: BTreeMap<usize, Respondent>,
    polled: Instant,
}

impl Census {
    /// These are all the nodes, and each is about to be polled. Returns any that it had besides.
    pub(crate) fn poll(&mut self, now: Instant, nodes: &[usize]) -> Vec<usize> {
        let round = LONGEST_ROUND.min(now - std::mem::replace(&mut self.polled, now));
        for node in nodes {
            self.nodes.entry(*node).and_modify(|it| it.silence += round).or_default();
        }
        let removed = self.nodes.extract_if(.., |node, _| nodes.binary_search(node).is_err());
        removed.map(|(node, _)| node).collect()
    }

    pub(crate) fn hear(&mut self, node: usize, asked: Instant, report: NodeReport) {
        if let Some(it) = self.nodes.get_mut(&node)
            && it.report.as_ref().is_none_or(|(last, _)| *last < asked)
            && asked <= self.polled
        {
            *it = Respondent { report: Some((asked, report)), silence: Duration::ZERO };
        }
    }

    pub(crate) fn silence(&self, node: usize) -> Duration {
        self.nodes.get(&node).map_or(Duration::ZERO, |it| it.silence)
    }

    pub(crate) fn is_absent(&self, node: usize) -> bool {
        self.silence(node) >= ABSENT_AFTER
    }

    pub(crate) fn silences(&self) -> BTreeMap<usize, Duration> {
        let absent = self.nodes.keys().filter(|node| self.is_absent(**node));
        absent.map(|node| (*node, self.silence(*node))).collect()
    }

    pub(crate) fn report(&self, node: usize) -> Option<&NodeReport> {
        let (_, report) = self.nodes.get(&node)?.report.as_ref()?;
        Some(report).filter(|_| !self.is_absent(node))
    }

    pub(crate) fn reports(&self) -> impl Iterator<Item = (usize, &NodeReport)> {
        self.nodes.keys().filter_map(|node| Some((*node, self.report(*node)?)))
    }

    /// The last that any role knows of.
    pub(crate) fn last_fold(&self) -> FoldNumber {
        let roles = self.reports().flat_map(|(_, report)| &report.roles);
        roles.map(RoleReport::last_fold).max().unwrap_or_default()
    }

    /// Those of absent nodes too.
    pub(crate) fn last_reports(&self) -> impl Iterator<Item = (usize, &NodeReport)> {
        self.nodes.iter().filter_map(|(node, it)| Some((*node, &it.report.as_ref()?.1)))
    }

    /// Whether every node that is not absent has given such a report, to a poll of such a time.
    pub(crate) fn all_report(&self, holds: impl Fn(Instant, &NodeReport) -> bool) -> bool {
        let mut present = self.nodes.iter().filter(|(node, _)| !self.is_absent(**node));
        present.all(|(_, it)| it.report.as_ref().is_some_and(|(asked, it)| holds(*asked, it)))
    }

    pub(crate) fn role(&self, cluster: &Cluster, peer: Peer) -> Option<&RoleReport> {
        self.report(cluster.host(peer)?)?.role(peer)
    }

    pub(crate) fn is_refilled(&self, cluster: &Cluster, peer: Peer) -> bool {
        self.role(cluster, peer).is_some_and(|role| role.is_refilled)
    }

    /// Whether most of the region's hubs have not heard it for so long, and none hears it now.
    pub(crate) fn is_dead(&self, cluster: &Cluster, node: usize, after: Duration) -> bool {
        let hubs = self.hub_reports(cluster, cluster.region_of(node));
        let silences: Option<Vec<_>> = hubs.map(|hub| hub.silences.get(&node)).collect();
        let witnesses = silences.into_iter().flatten().filter(|silence| **silence >= after);
        self.is_absent(node) && 2 * witnesses.count() > cluster.lanes().len()
    }

    /// The hub beside which the steward acts: the sequencer's leader, or else the first that answers.
    /// A sequencer may lack a leader just because a hub is draining, which a steward must then give back.
    pub(crate) fn steward(&self, cluster: &Cluster, region: Region) -> Option<Peer> {
        let hubs = cluster.holders(region, RoleName::Hub).filter_map(|hub| self.role(cluster, hub));
        hubs.min_by_key(|hub| !hub.groups.first().is_some_and(|it| it.leads)).map(|hub| hub.peer)
    }

    fn hub_reports(&self, cluster: &Cluster, region: Region) -> impl Iterator<Item = &NodeReport> {
        cluster.holders(region, RoleName::Hub).filter_map(|hub| self.report(cluster.host(hub)?))
    }
}
