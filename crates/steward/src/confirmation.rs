//! How a node comes to know that its configuration is the log's.
//!
//! The one that it starts with may be the cluster file's, a stale one, or one that a restore has lost.
//! So each poll says how far the log bears out the version of the hub's own node.

use std::collections::BTreeMap;

use meridian_model::cluster::{RoleName, Version};
use meridian_model::{Cluster, LogTime, Peer, Region, StoreKind};
use meridian_protocol::status::LoggedConfiguration;
use serde::{Deserialize, Serialize};

use crate::NodeReport;

/// What a hub can say of its node's configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Attestation {
    Unknown,
    /// It has every change that the log had made by this time.
    Through {
        time: LogTime,
        /// The hub has caught up with the log since it started.
        is_registered: bool,
    },
}

impl Attestation {
    /// A version that is ahead of the log may be from a lost branch. It is attested all the same, since the
    /// log may need its moves to go on, unless it would delete history by a retention that the log lacks.
    pub(crate) fn of(cluster: &Cluster, own: &NodeReport) -> Self {
        let bears_out = |logged: &LoggedConfiguration| {
            own.version == logged.version
                || (own.version.includes(logged.version) && cluster.retention() == logged.retention)
        };
        let through = own.roles.iter().find_map(|hub| {
            let logged = hub.logged.filter(bears_out)?;
            Some(Self::Through { time: logged.time, is_registered: hub.is_registered })
        });
        through.unwrap_or(Self::Unknown)
    }

    fn is_recent(self) -> bool {
        matches!(self, Self::Through { is_registered: true, .. })
    }
}

/// The last poll of each node that has sent one to this boot.
#[derive(Debug, Default)]
pub(crate) struct Confirmation(BTreeMap<usize, (Version, Attestation)>);

impl Confirmation {
    pub(crate) fn hear(&mut self, node: usize, version: Version, attestation: Attestation) {
        self.0.insert(node, (version, attestation));
    }

    /// It takes most of the region's hubs, since any one may have been paused or cut off for long.
    pub(crate) fn confirms(&self, cluster: &Cluster, region: Region) -> bool {
        2 * self.of(cluster, region).filter(|it| it.is_recent()).count() > cluster.lanes().len()
    }

    /// Through which time this role may rely on the configuration. `None` if there is nothing to tell it.
    pub(crate) fn through(&self, cluster: &Cluster, role: Peer) -> Option<LogTime> {
        // Deleting can wait for most hubs. A search cannot.
        let most_hubs = cluster.lanes().len() / 2 + 1;
        let hubs = match role {
            Peer::Store { kind: StoreKind::Archive | StoreKind::Stream, .. } => most_hubs,
            // A lost change may have made its set, and the log have given the same number to another.
            Peer::Store { .. } if !cluster.set_of(role)?.is_founding() => most_hubs,
            Peer::Gateway { .. } => 1,
            _ => return None,
        };
        let mut times = Vec::from_iter(self.of(cluster, role.region()).filter_map(|it| match it {
            Attestation::Unknown => None,
            Attestation::Through { time, .. } => Some(time),
        }));
        times.sort_unstable();
        times.into_iter().nth_back(hubs - 1)
    }

    /// Those of this very version. A later one than a hub's may be from a lost branch of the log.
    fn of(&self, cluster: &Cluster, region: Region) -> impl Iterator<Item = Attestation> {
        let hubs = cluster.holders(region, RoleName::Hub);
        let polls = hubs.filter_map(|hub| self.0.get(&cluster.host(hub)?));
        polls.filter(|(version, _)| *version == cluster.version()).map(|(_, it)| *it)
    }
}
