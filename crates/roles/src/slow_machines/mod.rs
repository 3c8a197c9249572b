//! Finds a machine that is far slower than the others of its region, so that work can go round it.
//!
//! Only a comparison tells a slow machine from a busy or a noisy cluster. Each hub makes one, in its
//! [`OutlierDetector`], and reports what it finds. Gateways and stripe replicas believe what most of the
//! hubs say, so neither a hub that is slow itself nor one bad link can have a machine named.
//!
//! Being named only changes preferences. A copy or a hub on such a machine is still used if there is no
//! other, and its gateway still serves callers who have nowhere else to go.
//! See journal/slow-machines.md.

mod detector;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::{Cluster, Edition, Instant, Lane, Peer};
use meridian_protocol::SlowMachineReport;

pub(crate) use self::detector::OutlierDetector;

/// A report, or a role's last round trip, counts for this long. A slow machine hears and answers late.
const REPORT_LIFE: Duration = Duration::from_secs(1);

/// What most of a region's hubs have lately said.
#[derive(Debug, Default)]
pub(crate) struct SlowMachines {
    /// Each hub's last report, and when it came.
    reports: BTreeMap<Lane, (Instant, SlowMachineReport)>,
    nodes: BTreeSet<u32>,
    may_send_clients_away: bool,
    is_crowded: bool,
}

impl SlowMachines {
    pub(crate) fn hear(&mut self, now: Instant, hub: Lane, report: SlowMachineReport) {
        self.reports.insert(hub, (now, report));
    }

    /// Counts the hubs' votes. Call it every heartbeat.
    pub(crate) fn review(&mut self, now: Instant, cluster: &Cluster) {
        self.reports.retain(|_, (came, _)| now - *came < REPORT_LIFE);
        let reports = || self.reports.values().map(|(_, report)| report);
        let is_majority = |votes: usize| 2 * votes > cluster.lanes().len();
        let votes = |node: &u32| reports().filter(|it| it.nodes.contains(node)).count();
        let named = reports().flat_map(|report| report.nodes.iter().copied());
        self.nodes = named.filter(|node| is_majority(votes(node))).collect();
        self.may_send_clients_away =
            is_majority(reports().filter(|it| it.may_send_clients_away).count());
        self.is_crowded = is_majority(reports().filter(|it| it.is_crowded).count());
    }

    pub(crate) fn nodes(&self) -> impl Iterator<Item = usize> {
        self.nodes.iter().map(|node| *node as usize)
    }

    /// Whether this role runs on a slow machine.
    pub(crate) fn host(&self, cluster: &Cluster, role: Peer) -> bool {
        self.nodes().any(|node| cluster.host(role) == Some(node))
    }

    pub(crate) fn may_send_clients_away(&self) -> bool {
        self.may_send_clients_away
    }

    pub(crate) fn is_crowded(&self) -> bool {
        self.is_crowded
    }

    /// See [`meridian_protocol::GatewayPing::echo`].
    pub(crate) fn echo(&self, now: Instant, hub: Lane) -> Option<Instant> {
        self.reports.get(&hub).map(|(came, report)| report.sent + (now - *came))
    }
}

/// Whether every node can read the messages that edition 3 has added.
pub(crate) fn is_understood(cluster: &Cluster) -> bool {
    cluster.editions().written >= Edition::THIRD
}
