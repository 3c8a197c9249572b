//! This node's end of every connection: who it is, and where it delivers what it receives.

use std::sync::Arc;

use meridian_api::trust::Keyring;
use meridian_model::Cluster;

use super::date::HeardDates;
use super::hello::{Channel, Hello};
use super::read_buffer::BufferPool;
use crate::executors::Executors;
use crate::inbox::Inboxes;
use crate::metrics::TransportMetrics;

pub(crate) struct LocalNode {
    pub(super) cluster: Arc<Cluster>,
    /// This node's index in the cluster file.
    pub(super) me: usize,
    pub(super) config_hash: u64,
    /// See [`Hello::process`].
    pub(super) process: u64,
    pub(crate) keyring: Option<Arc<Keyring>>,
    pub(super) dates: HeardDates,
    pub(crate) inboxes: Inboxes,
    pub(crate) threads: Executors,
    pub(super) receiving: BufferPool,
    pub(super) traffic: TransportMetrics,
}

/// Identifies a link: the other node, and the channel to it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct LinkKey {
    pub(super) host: usize,
    pub(super) channel: Channel,
}

impl LocalNode {
    pub(super) fn is_in_another_region(&self, host: usize) -> bool {
        self.cluster.nodes()[host].region != self.cluster.nodes()[self.me].region
    }

    pub(super) fn name(&self, host: usize) -> &str {
        &self.cluster.nodes()[host].name
    }

    pub(super) fn address(&self, host: usize) -> &str {
        let (me, node) = (&self.cluster.nodes()[self.me], &self.cluster.nodes()[host]);
        node.via.get(&me.region).unwrap_or(&node.peer)
    }

    pub(super) fn hello_to(&self, name: &str, channel: Channel) -> Hello {
        let (from, to) = (self.name(self.me).to_owned(), name.to_owned());
        Hello { config_hash: self.config_hash, from, to, process: self.process, channel }
    }
}
