//! This node's end of every connection: who it is, and where it delivers what it receives.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use arc_swap::ArcSwap;
use meridian_api::trust::Keyring;
use meridian_model::cluster::Membership;
use meridian_model::{Cluster, Region};
use meridian_protocol::{AdminCommand, Input};
use meridian_steward::NodeMessage;
use tokio::time::Instant;

use super::NodeLayout;
use super::dial_budget::DialBudget;
use super::hello::{Channel, Hello};
use super::processes::{Contact, RemoteProcesses};
use super::read_buffer::BufferPool;
use crate::executors::Executors;
use crate::inbox::{Inbox, InboxItem};
use crate::lock;
use crate::metrics::TransportMetrics;

pub(crate) struct LocalNode {
    pub(crate) layout: ArcSwap<NodeLayout>,
    /// This node's number.
    pub(super) me: usize,
    pub(super) config_hash: u64,
    /// See [`Hello::process`].
    pub(super) process: u64,
    pub(super) processes: RemoteProcesses,
    /// One for each node of its region that it has met.
    pub(super) neighbours: Mutex<BTreeMap<usize, Arc<Contact>>>,
    pub(super) dials: Mutex<DialBudget>,
    pub(super) started: Instant,
    pub(crate) keyring: Option<Arc<Keyring>>,
    pub(crate) agent: Inbox,
    pub(crate) shedding: Arc<crate::front::SheddingBoard>,
    pub(crate) threads: Arc<Executors>,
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
    pub(crate) fn cluster(&self) -> Arc<Cluster> {
        Arc::clone(&self.layout.load().cluster)
    }

    /// Tells the node's agent of a configuration that has committed.
    pub(crate) fn announce(&self, cluster: &Cluster) {
        self.agent.put(InboxItem::Node(self.me, NodeMessage::of(cluster).into()));
    }

    pub(super) fn deliver_to_agent(&self, from: usize, message: NodeMessage, bytes: usize) {
        self.agent.offer(InboxItem::Node(from, message.into()), bytes);
    }

    /// Tells each replica here that any member of its group on this node has stopped.
    pub(super) fn report_refusal(&self, host: usize) {
        lock(&self.dials).on_refused(Instant::now(), self.place_of(host));
        let layout = self.layout.load();
        for (own, inbox) in layout.inboxes.iter().filter(|(own, _)| own.lane().is_some()) {
            for lane in layout.cluster.lanes() {
                if layout.locate(own.in_lane(lane)).is_some_and(|(its, _)| its == host) {
                    inbox.offer(InboxItem::Input(Input::Admin(AdminCommand::HasStopped(lane))), 0);
                }
            }
        }
    }

    /// As the [`DialBudget`] knows a node.
    pub(super) fn place_of(&self, host: usize) -> (Region, usize) {
        (self.cluster().region_of(host), host)
    }

    /// Whether it is in another region, and has not been removed.
    pub(super) fn is_member_abroad(&self, host: usize) -> bool {
        let cluster = self.cluster();
        cluster.region_of(host) != cluster.region_of(self.me)
            && cluster.membership(host) != Membership::Removed
    }

    /// Nothing is fenced off within a region, where a record names the boot that it is for.
    pub(super) fn meet(&self, host: usize, process: u64) -> Arc<Contact> {
        lock(&self.dials).on_met(self.place_of(host));
        match self.is_member_abroad(host) {
            true => self.processes.meet(&self.cluster(), host, process),
            false => Arc::clone(lock(&self.neighbours).entry(host).or_default()),
        }
    }

    /// For how long nothing has come from another node of its region.
    pub(crate) fn silence_of(&self, host: usize) -> Duration {
        lock(&self.neighbours).get(&host).map_or(self.started.elapsed(), |it| it.silence())
    }

    pub(super) fn name(&self, host: usize) -> String {
        self.cluster().nodes()[host].name.clone()
    }

    pub(super) fn address(&self, host: usize) -> String {
        let cluster = self.cluster();
        let (me, node) = (&cluster.nodes()[self.me], &cluster.nodes()[host]);
        node.via.get(&me.region).unwrap_or(&node.peer).clone()
    }

    pub(super) fn hello_to(&self, name: &str, channel: Channel) -> Hello {
        let (from, to) = (self.name(self.me), name.to_owned());
        Hello { config_hash: self.config_hash, from, to, process: self.process, channel }
    }
}
