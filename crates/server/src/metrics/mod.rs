//! A node's Prometheus metrics: counters and histograms kept as it runs, and gauges read from its
//! roles' statuses at each scrape.

mod calls;
mod gauges;

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use meridian_model::Peer;
use meridian_protocol::hop::Hop;
use meridian_protocol::status::Status;
use meridian_storage::log::{DiskMetrics, SlowSyncs};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

pub(crate) use self::calls::{CallKind, CallMetrics};
use self::gauges::labels;
use crate::histogram::{DurationHistogram, HistogramFamily, Labels, SparseHistogram};
use crate::inbox::Inboxes;
use crate::status::{ConsoleCounters, NodeStatus, Overhead, RoleStatus, usage};

type Counters = Family<Labels, Counter>;
type Durations = Family<Labels, Histogram, fn() -> Histogram>;

pub(crate) struct Metrics {
    pub(crate) traffic: TransportMetrics,
    pub(crate) calls: CallMetrics,
    /// When the process started, since the Unix epoch.
    started: Duration,
    hops: [DurationHistogram; Hop::ALL.len()],
    loop_seconds: Durations,
    sync_seconds: Durations,
    syncs: Counter,
    slow_syncs: Family<Labels, Arc<SlowSyncs>>,
    new_file_seconds: Durations,
    written_bytes: Counters,
    damaged_disks: Counters,
    leader_departures: Counters,
}

#[derive(Clone, Default)]
pub(crate) struct TransportMetrics {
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

pub(crate) struct LoopMetrics {
    pub(crate) seconds: Histogram,
    pub(crate) damaged_disks: Counter,
    pub(crate) calls: CallMetrics,
    hops: [DurationHistogram; Hop::ALL.len()],
    leader_departures: Counters,
}

impl LoopMetrics {
    pub(crate) fn count_departure(&self, role: Peer, group: &str, reason: &str) {
        let more = vec![("group", group.to_owned()), ("reason", reason.to_owned())];
        self.leader_departures.get_or_create(&[labels(role), more].concat()).inc();
    }

    pub(crate) fn hop(&self, hop: Hop) -> &DurationHistogram {
        &self.hops[hop as usize]
    }
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            traffic: TransportMetrics::default(),
            calls: CallMetrics::default(),
            started: UNIX_EPOCH.elapsed().unwrap_or_default(),
            hops: Default::default(),
            loop_seconds: Durations::new_with_constructor(durations),
            sync_seconds: Durations::new_with_constructor(durations),
            new_file_seconds: Durations::new_with_constructor(durations),
            syncs: Counter::default(),
            slow_syncs: Family::default(),
            written_bytes: Family::default(),
            damaged_disks: Family::default(),
            leader_departures: Family::default(),
        }
    }
}

impl Metrics {
    pub(crate) fn for_loop(&self, role: Peer) -> LoopMetrics {
        LoopMetrics {
            calls: self.calls.clone(),
            hops: self.hops.clone(),
            leader_departures: self.leader_departures.clone(),
            seconds: self.loop_seconds.get_or_create_owned(&labels(role)),
            damaged_disks: self.damaged_disks.get_or_create_owned(&labels(role)),
        }
    }

    /// Only a replica has a log, so only its metrics are shown.
    pub(crate) fn disk(&self, role: Peer) -> DiskMetrics {
        role.lane().map_or_else(DiskMetrics::default, |_| DiskMetrics {
            sync_seconds: self.sync_seconds.get_or_create_owned(&labels(role)),
            new_file_seconds: self.new_file_seconds.get_or_create_owned(&labels(role)),
            written_bytes: self.written_bytes.get_or_create_owned(&labels(role)),
            syncs: self.syncs.clone(),
            slow_syncs: self.slow_syncs.get_or_create_owned(&labels(role)),
        })
    }

    /// See [`SlowSyncs::longest`].
    pub(crate) fn slow_sync(&self, role: Peer) -> Option<Duration> {
        self.slow_syncs.get(&labels(role))?.longest(std::time::Instant::now())
    }

    pub(crate) fn counters(&self) -> ConsoleCounters {
        let hops = Hop::ALL.map(|hop| (hop.name(), self.hops[hop as usize].snapshot()));
        let [thread_cpu_ms, thread_wait_ms] = usage::thread_times();
        let [idle_ms, stolen_ms] = usage::machine_times();
        ConsoleCounters {
            started_ms: self.started.as_millis() as u64,
            calls: self.calls.counts(false).map(|(name, count)| (name.into(), count)).collect(),
            refusals: self.calls.counts(true).map(|(_, count)| count).sum(),
            hops: hops.into_iter().filter(|(_, it)| *it != SparseHistogram::default()).collect(),
            thread_cpu_ms,
            thread_wait_ms,
            overhead: Overhead {
                frames: self.traffic.sent_frames.get(),
                bytes: self.traffic.sent_bytes.get(),
                sleeps: usage::sleeps(),
                syncs: self.syncs.get(),
                idle_ms,
                stolen_ms,
            },
        }
    }

    pub(crate) fn render(
        &self,
        region: &str,
        status: &NodeStatus,
        inboxes: &Inboxes,
        unsent_bytes: usize,
    ) -> String {
        let mut registry = Registry::default();
        let cpu = ConstCounter::new(status.usage.cpu_seconds);
        registry.register("process_cpu_seconds", "CPU time used", cpu);
        let memory = ConstGauge::new(status.usage.resident_bytes as i64);
        registry.register("process_resident_memory_bytes", "Memory in use", memory);
        let started = ConstGauge::new(self.started.as_secs_f64());
        registry.register("process_start_time_seconds", "Start time since the Unix epoch", started);

        let ours = registry.sub_registry_with_prefix("meridian");
        let version = env!("CARGO_PKG_VERSION");
        let identity = [("node", status.name.as_str()), ("region", region), ("version", version)];
        let identity = Info::new(identity.map(|(label, text)| (label, text.to_owned())));
        ours.register("node", "Which node this is", identity);
        let help = "Lines of the node's log that were dropped because standard error was not read";
        ours.register(
            "stderr_dropped_lines",
            help,
            ConstCounter::new(crate::stdio::dropped_log_lines()),
        );
        self.traffic.register(ours);
        self.register_roles(ours, status, inboxes);
        if status.roles.iter().any(|role| matches!(role.peer, Peer::Gateway { .. })) {
            self.calls.register(ours);
        }
        let hops = Hop::ALL.map(|hop| (vec![("hop", hop.name())], self.hops[hop as usize].clone()));
        let help = "Time spent in one hop of a transaction";
        ours.register("hop_seconds", help, HistogramFamily(hops.into()));
        gauges::register(ours, status, inboxes, unsent_bytes);

        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string has room");
        text
    }

    fn register_roles(&self, registry: &mut Registry, status: &NodeStatus, inboxes: &Inboxes) {
        let [dropped, seedings] = [(); 2].map(|()| Counters::default());
        for RoleStatus { peer, status, .. } in &status.roles {
            dropped.get_or_create(&labels(*peer)).inc_by(inboxes[peer].dropped());
            if let Some(Status::Store(store)) = status {
                seedings.get_or_create(&labels(*peer)).inc_by(store.seedings);
            }
        }
        let mut add = |name, help, all: &Counters| registry.register(name, help, all.clone());
        add("inbox_dropped_messages", "Messages dropped because a role's inbox was full", &dropped);
        add("seedings", "Times that a store was reloaded from another copy", &seedings);
        add("log_written_bytes", "Bytes written to a role's log", &self.written_bytes);
        let help = "Times that a role restarted empty, or stopped, because its data was damaged";
        add("damaged_disks", help, &self.damaged_disks);
        let help = "Times that a replica stopped leading its group, by the reason";
        add("leader_departures", help, &self.leader_departures);
        let mut add = |name, help, times: &Durations| registry.register(name, help, times.clone());
        add("loop_seconds", "Duration of one iteration of a role's event loop", &self.loop_seconds);
        add("log_sync_seconds", "Time to write and sync one batch", &self.sync_seconds);
        add("log_new_file_seconds", "Time to start a log file", &self.new_file_seconds);
    }
}

impl TransportMetrics {
    fn register(&self, registry: &mut Registry) {
        let mut add = |name, help, count: &Counter| registry.register(name, help, count.clone());
        add("local_messages", "Messages between this node's roles", &self.local_messages);
        add("sent_messages", "Messages to other nodes", &self.sent_messages);
        add("sent_frames", "Frames to other nodes", &self.sent_frames);
        add("sent_bytes", "Bytes to other nodes", &self.sent_bytes);
        let help = "Messages dropped because a link was full or down";
        add("dropped_messages", help, &self.dropped_messages);
        add("received_messages", "Messages from other nodes", &self.received_messages);
        add("received_bytes", "Bytes from other nodes", &self.received_bytes);
        add("connections", "Connections made to other nodes", &self.connections);
        let help = "Peer connections closed for a failed handshake, a protocol error or a limit";
        add("refused_connections", help, &self.refused_connections);
    }
}

/// From 25 microseconds to 3 seconds.
fn durations() -> Histogram {
    Histogram::new(exponential_buckets(25e-6, 2.0, 18))
}
