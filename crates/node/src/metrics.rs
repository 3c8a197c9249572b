//! What a node counts as it runs, and how that and its roles' statuses are shown to Prometheus.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;

use meridian_model::Peer;
use meridian_model::cluster::RoleName;
use meridian_protocol::hop::Hop;
use meridian_protocol::status::{Hotspot, Status};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::NodeStatus;
use crate::transport::Transport;

type Labels = Vec<(&'static str, String)>;
type Durations = Family<Labels, Histogram, fn() -> Histogram>;
type Levels = Family<Labels, Gauge<f64, AtomicU64>>;

pub(crate) struct Metrics {
    pub(crate) traffic: Traffic,
    hop_seconds: Durations,
    turn_seconds: Durations,
    sync_seconds: Durations,
    new_file_seconds: Durations,
    written_bytes: Family<Labels, Counter>,
    damaged_disks: Family<Labels, Counter>,
}

#[derive(Clone, Default)]
pub(crate) struct Traffic {
    pub(crate) local_messages: Counter,
    pub(crate) sent_messages: Counter,
    pub(crate) sent_frames: Counter,
    pub(crate) sent_bytes: Counter,
    pub(crate) dropped_messages: Counter,
    pub(crate) received_messages: Counter,
    pub(crate) received_bytes: Counter,
    pub(crate) connections: Counter,
    pub(crate) refused_connections: Counter,
}

pub(crate) struct TurnMetrics {
    pub(crate) seconds: Histogram,
    pub(crate) damaged_disks: Counter,
    hops: [Histogram; Hop::ALL.len()],
}

impl TurnMetrics {
    pub(crate) fn hop(&self, hop: Hop) -> &Histogram {
        &self.hops[hop as usize]
    }
}

#[derive(Clone)]
pub(crate) struct DiskMetrics {
    pub(crate) sync_seconds: Histogram,
    pub(crate) new_file_seconds: Histogram,
    pub(crate) written_bytes: Counter,
}

impl Default for DiskMetrics {
    fn default() -> Self {
        Self {
            sync_seconds: durations(),
            new_file_seconds: durations(),
            written_bytes: Counter::default(),
        }
    }
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            traffic: Traffic::default(),
            hop_seconds: Durations::new_with_constructor(fine_durations),
            turn_seconds: Durations::new_with_constructor(durations),
            sync_seconds: Durations::new_with_constructor(durations),
            new_file_seconds: Durations::new_with_constructor(durations),
            written_bytes: Family::default(),
            damaged_disks: Family::default(),
        }
    }
}

impl Metrics {
    pub(crate) fn turns(&self, role: Peer) -> TurnMetrics {
        let hop = |hop: Hop| self.hop_seconds.get_or_create_owned(&vec![("hop", hop.name())]);
        TurnMetrics {
            hops: Hop::ALL.map(hop),
            seconds: self.turn_seconds.get_or_create_owned(&labels(role)),
            damaged_disks: self.damaged_disks.get_or_create_owned(&labels(role)),
        }
    }

    /// Only a replica has a log, so only its metrics are shown.
    pub(crate) fn disk(&self, role: Peer) -> DiskMetrics {
        role.lane().map_or_else(DiskMetrics::default, |_| DiskMetrics {
            sync_seconds: self.sync_seconds.get_or_create_owned(&labels(role)),
            new_file_seconds: self.new_file_seconds.get_or_create_owned(&labels(role)),
            written_bytes: self.written_bytes.get_or_create_owned(&labels(role)),
        })
    }

    pub(crate) fn render(&self, status: &NodeStatus, transport: &Transport) -> String {
        let mut registry = Registry::default();
        let cpu = ConstCounter::new(status.usage.cpu_seconds);
        registry.register("process_cpu_seconds", "CPU time used", cpu);
        let memory = ConstGauge::new(status.usage.resident_bytes as i64);
        registry.register("process_resident_memory_bytes", "Memory in use", memory);

        let ours = registry.sub_registry_with_prefix("meridian");
        self.traffic.register(ours);
        self.register_roles(ours, transport);
        let mut gauges = Gauges::default();
        gauges.set(
            "send_queue_bytes",
            "Waiting to be sent",
            &Vec::new(),
            transport.queued_bytes() as f64,
        );
        let free = status.disk.free_bytes as f64;
        gauges.set("disk_free_bytes", "What the node may yet write", &Vec::new(), free);
        for role in &status.roles {
            let (labels, depth) = (labels(role.peer), transport.inboxes[&role.peer].depth());
            gauges.set("inbox_depth", "Inputs waiting for a role", &labels, depth as f64);
            let well = role.status.as_ref().is_some_and(|status| status.trouble().is_none());
            gauges.set("role_well", "1 if the role is doing all its duties", &labels, well.into());
            role.status.iter().for_each(|status| gauges.describe(role.peer, status));
        }
        gauges.0.into_iter().for_each(|((name, help), family)| ours.register(name, help, family));

        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string has room");
        text
    }

    fn register_roles(&self, registry: &mut Registry, transport: &Transport) {
        let dropped = Family::<Labels, Counter>::default();
        for (peer, inbox) in &transport.inboxes {
            dropped.get_or_create(&labels(*peer)).inc_by(inbox.dropped());
        }
        for (name, help, counters) in [
            ("inbox_dropped_messages", "Messages that met a full inbox", &dropped),
            ("log_written_bytes", "Bytes written to a role's log", &self.written_bytes),
            ("damaged_disks", "Times that a role's folder was set aside", &self.damaged_disks),
        ] {
            registry.register(name, help, counters.clone());
        }
        for (name, help, durations) in [
            ("hop_seconds", "Time spent in one hop of a transaction", &self.hop_seconds),
            ("turn_seconds", "Time a role took over one batch of inputs", &self.turn_seconds),
            ("log_sync_seconds", "Time to write and sync one batch", &self.sync_seconds),
            ("log_new_file_seconds", "Time to start a log file", &self.new_file_seconds),
        ] {
            registry.register(name, help, durations.clone());
        }
    }
}

impl Traffic {
    fn register(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            ("local_messages", "Messages between this node's roles", &self.local_messages),
            ("sent_messages", "Messages to other nodes", &self.sent_messages),
            ("sent_frames", "Frames to other nodes", &self.sent_frames),
            ("sent_bytes", "Bytes to other nodes", &self.sent_bytes),
            ("dropped_messages", "Messages that met a full or dead link", &self.dropped_messages),
            ("received_messages", "Messages from other nodes", &self.received_messages),
            ("received_bytes", "Bytes from other nodes", &self.received_bytes),
            ("connections", "Connections made to other nodes", &self.connections),
            ("refused_connections", "Connections closed for cause", &self.refused_connections),
        ] {
            registry.register(name, help, counter.clone());
        }
    }
}

/// By name and help.
#[derive(Default)]
struct Gauges(BTreeMap<(&'static str, &'static str), Levels>);

impl Gauges {
    fn set(&mut self, name: &'static str, help: &'static str, labels: &Labels, value: f64) {
        self.0.entry((name, help)).or_default().get_or_create(labels).set(value);
    }

    fn describe(&mut self, me: Peer, status: &Status) {
        let role = labels(me);
        let mut set = |name, help, value: u64| self.set(name, help, &role, value as f64);
        let waiting = "Calls, writes or queries that a role has yet to answer";
        set("position", "How far a role has come through the global log", status.position().0);
        match status {
            Status::Hub(hub) => set("backlog_entries", "Sealed, with no position yet", hub.backlog),
            Status::Stripe(stripe) => set("waiting", waiting, stripe.waiting),
            Status::Gateway(gateway) => set("waiting", waiting, gateway.waiting),
            Status::Store(store) => {
                set("waiting", waiting, store.waiting);
                set("saved_position", "Where a store would resume", store.saved.position.0);
                set("seedings", "Times that a store was re-seeded", store.seedings);
            }
        }
        if let Status::Hub(hub) = status {
            hub.hottest.iter().for_each(|spot| self.describe_hotspot(&role, spot));
        }
        for (group, name) in status.groups().zip(["regional", "merger"]) {
            let labels = [role.clone(), vec![("group", name.to_owned())]].concat();
            let mut set = |name, help, value: u64| self.set(name, help, &labels, value as f64);
            set("group_leader", "1 if this replica leads", (group.leader == Some(me)).into());
            set("group_term", "The Raft term", group.term);
            set("group_committed", "The last committed record", group.committed.0);
            set("group_trimmed", "The last trimmed record", group.base.0);
        }
    }

    fn describe_hotspot(&mut self, role: &Labels, spot: &Hotspot) {
        let field = [("entity", &spot.entity), ("attribute", &spot.attribute)];
        let labels = [role, &field.map(|(label, text)| (label, text.to_string()))[..]].concat();
        let mut set = |name, help, value| self.set(name, help, &labels, value);
        set("hot_conflicts_per_second", "Rejections that name a field", spot.conflicts_per_s);
        set("hot_commits_per_second", "Commits by those who take turns", spot.commits_per_s);
        set("hot_refusals_per_second", "Callers who met a full line", spot.refusals_per_s);
        set("hot_waiting", "Callers in a field's line", spot.waiting as f64);
    }
}

/// From 25 microseconds to 3 seconds.
fn durations() -> Histogram {
    Histogram::new(exponential_buckets(25e-6, 2.0, 18))
}

/// From 100 microseconds to 600 ms, in steps small enough to tell a round trip from what is added.
fn fine_durations() -> Histogram {
    Histogram::new(exponential_buckets(100e-6, 1.25, 40))
}

fn labels(role: Peer) -> Labels {
    vec![("role", RoleName::from(role).to_string())]
}
