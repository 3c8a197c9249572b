//! What a census counts. Every rate is per second.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::{Cluster, Peer, StoreKind};
use meridian_planner::RoleKind;
use meridian_protocol::Message;

#[derive(Clone, Copy, Debug)]
pub(super) enum Topic {
    Clients,
    /// Each of these three is the queries of one kind of store, and their answers.
    Gets,
    Searches,
    Watches,
    Screens,
    Other,
}

impl Topic {
    pub(super) fn of(message: &Message, ends: [Peer; 2]) -> Self {
        match message {
            Message::ScreenRequest(_) | Message::ScreenResponse(_) => Self::Screens,
            Message::Queries(_) | Message::Answers { .. } => match ends {
                [Peer::Store { kind, .. }, _] | [_, Peer::Store { kind, .. }] => match kind {
                    StoreKind::Kv => Self::Gets,
                    StoreKind::Index | StoreKind::Archive => Self::Searches,
                    StoreKind::Stream => Self::Watches,
                },
                _ => Self::Other,
            },
            _ => Self::Other,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct RoleCounters {
    /// Sent and received, by [`Topic`]. Those that leave for one machine together count as one.
    pub(super) messages: [u64; 6],
    pub(super) machines: BTreeSet<usize>,
    /// The bytes that it sent to other machines, and those of them that went to stores.
    pub(super) bytes: u64,
    pub(super) bytes_to_stores: u64,
    pub(super) syncs: u64,
}

/// Each figure is the maximum over the roles of one kind.
#[derive(Clone, Debug, Default)]
pub struct CensusRow {
    /// The other machines that it exchanged messages with.
    pub peers: usize,
    /// Sent and received, including those of clients.
    pub messages: f64,
    /// The messages that are batched, as opposed to sent once for each call.
    pub batched: f64,
    pub memory: usize,
}

#[derive(Clone, Debug, Default)]
pub struct Census {
    pub rows: BTreeMap<RoleKind, CensusRow>,
    /// For each region. A transaction's latency includes its read.
    pub transactions_p50: [Duration; 3],
    pub transactions_p99: [Duration; 3],
    pub writes_p99: [Duration; 3],
    pub gets_p99: [Duration; 3],
    /// Between machines, in the whole cluster; and those of them that carry queries or their answers, or
    /// are to or from a screen.
    pub packets: f64,
    pub query_packets: f64,
    pub screen_packets: f64,
    /// Those of the queries' packets that are for searches and histories, and for watches.
    pub search_packets: f64,
    pub watch_packets: f64,
    /// Between machines, in the whole cluster; and those of them that are sent to stores.
    pub bytes: f64,
    pub bytes_to_stores: f64,
    /// Of the logs of hubs and stripes, in the whole cluster.
    pub syncs: f64,
    pub folds: f64,
    /// For each region.
    pub blocks: [f64; 3],
}

impl Census {
    pub(super) fn add(
        &mut self,
        cluster: &Cluster,
        peer: Peer,
        count: &RoleCounters,
        memory: usize,
    ) {
        let kind = match peer {
            Peer::Hub { .. } => RoleKind::Hub,
            Peer::Stripe { .. } => RoleKind::Stripe,
            Peer::Store { kind, .. } => RoleKind::Store(kind),
            Peer::Gateway { .. } if cluster.is_express(peer) => RoleKind::Express,
            Peer::Gateway { .. } => RoleKind::Gateway,
        };
        let [clients, gets, searches, watches, screens, other] =
            count.messages.map(|count| count as f64 / super::SPAN.as_secs_f64());
        let queries = gets + searches + watches;
        // A packet's sender and its receiver have each counted it.
        self.packets += (queries + screens + other) / 2.0;
        self.query_packets += queries / 2.0;
        self.search_packets += searches / 2.0;
        self.watch_packets += watches / 2.0;
        self.screen_packets += screens / 2.0;
        self.bytes += count.bytes as f64 / super::SPAN.as_secs_f64();
        self.bytes_to_stores += count.bytes_to_stores as f64 / super::SPAN.as_secs_f64();
        self.syncs += count.syncs as f64 / super::SPAN.as_secs_f64();
        let row = self.rows.entry(kind).or_default();
        row.peers = row.peers.max(count.machines.len());
        row.messages = row.messages.max(clients + queries + screens + other);
        row.batched = row.batched.max(screens + other);
        row.memory = row.memory.max(memory);
    }
}

/// A region that finished no call has an unbounded latency.
pub(super) fn percentile(latencies: &mut [Duration], percent: usize) -> Duration {
    latencies.sort_unstable();
    latencies.get(latencies.len() * percent / 100).copied().unwrap_or(Duration::MAX)
}
