//! The gauges, which are read from a node's status at each scrape.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, UNIX_EPOCH};

use meridian_flow::{Resource, ResourceStatus};
use meridian_model::Peer;
use meridian_model::cluster::RoleName;
use meridian_protocol::status::{DedupStatus, Hotspot, MergeStatus, Status, Undecided};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::histogram::Labels;
use crate::inbox::Inboxes;
use crate::status::{GROUPS, NodeStatus};

type GaugeFamily = Family<Labels, Gauge<f64, AtomicU64>>;

pub(super) fn register(
    registry: &mut Registry,
    status: &NodeStatus,
    inboxes: &Inboxes,
    unsent_bytes: usize,
) {
    let (mut gauges, none) = (Gauges::default(), Vec::new());
    let mut set = |name, help, value: u64| gauges.set(name, help, &none, value as f64);
    set("send_queue_bytes", "Bytes queued for other nodes", unsent_bytes as u64);
    set("disk_size_bytes", "Disk space that the node may use", status.disk.bytes);
    set("disk_free_bytes", "Free disk space that the node may use", status.disk.free_bytes);
    if let Some(secrets) = &status.secrets {
        let help = "1 if the node's certificate, or its authority's, has under 30 days left";
        set("certificate_expires_soon", help, secrets.expires_soon.into());
    }
    let date = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
    gauges.set("date_seconds", "The node's date, since 1970 began", &none, date);
    for role in &status.roles {
        let (labels, depth) = (labels(role.peer), inboxes[&role.peer].depth());
        gauges.set("inbox_depth", "Inputs waiting for a role", &labels, depth as f64);
        let is_healthy = role.trouble().is_none();
        gauges.set("role_healthy", "1 if the role is healthy", &labels, is_healthy.into());
        if let Some(trouble) = role.trouble() {
            let labels = [labels, vec![("trouble", trouble.name().to_owned())]].concat();
            gauges.set("role_trouble", "1 for the reason that a role is unhealthy", &labels, 1.0);
        }
        role.status.iter().for_each(|status| gauges.describe(role.peer, status));
    }
    register_refusals(registry, status);
    gauges.0.into_iter().for_each(|((name, help), family)| registry.register(name, help, family));
}

fn register_refusals(registry: &mut Registry, status: &NodeStatus) {
    let family = Family::<Labels, Counter>::default();
    for role in &status.roles {
        let Some(Status::Gateway(gateway)) = &role.status else { continue };
        for (resource, count) in &gateway.refused {
            family.get_or_create(&vec![("resource", resource.to_string())]).inc_by(*count);
        }
    }
    registry.register("refusals", "Calls refused for want of a resource", family);
}

/// Keyed by name and help text.
#[derive(Default)]
struct Gauges(BTreeMap<(&'static str, &'static str), GaugeFamily>);

impl Gauges {
    fn set(&mut self, name: &'static str, help: &'static str, labels: &Labels, value: f64) {
        self.0.entry((name, help)).or_default().get_or_create(labels).set(value);
    }

    fn describe(&mut self, me: Peer, status: &Status) {
        let role = labels(me);
        let mut set = |name, help, value: u64| self.set(name, help, &role, value as f64);
        let waiting = "Calls, writes or queries that a role has yet to answer";
        set("position", "The global log position that a role has reached", status.position().0);
        match status {
            Status::Hub(hub) => {
                let help = "Entries in the regional log that are not yet merged";
                set("backlog_entries", help, hub.backlog);
                set(
                    "log_entries",
                    "Entries in the global log, as far as a hub has come",
                    hub.entries.total(),
                );
                let help = "1 while new entries are undated";
                set("times_stand_still", help, hub.time_ahead.is_some().into());
                let help = "How far a hub's date is, at the least, from those of a quorum";
                let skew = hub.clock_skew.unwrap_or_default();
                self.set("clock_skew_seconds", help, &role, skew.as_secs_f64());
            }
            Status::Stripe(stripe) => set("waiting", waiting, stripe.waiting),
            Status::Gateway(gateway) => {
                set("waiting", waiting, gateway.waiting);
                let help = "Large writes and transactions queued at a gateway";
                set("heavy_queued", help, gateway.queued);
                let help = "Nodes of a gateway's region that are far slower than the others";
                set("slow_nodes", help, gateway.slow_nodes.len() as u64);
                let help = "Whether a gateway sends its clients to others, since its node is slow";
                set("sending_clients_away", help, gateway.sends_clients_away.into());
                set("admission_queued", "Calls queued by admission control", gateway.admitting);
                let help = "The standing queue between a verdict and the key-value stores";
                self.set("queue_seconds", help, &role, gateway.queue.as_secs_f64());
            }
            Status::Store(store) => {
                set("waiting", waiting, store.waiting);
                let help = "The durable position from which a store would resume";
                set("saved_position", help, store.saved.position.0);
            }
        }
        // Export a zero, so that alerts can tell a healthy replica of the stripe from a missing
        // one.
        let mut all = status.undecided(me);
        if let (Peer::Stripe { stripe, .. }, true) = (me, all.is_empty()) {
            all.push(Undecided { stripe: Some(stripe), time: Duration::ZERO });
        }
        for undecided in all {
            let help = "How long work has been pending with no progress";
            let labels = [role.clone(), vec![("work", undecided.work())]].concat();
            self.set("undecided_seconds", help, &labels, undecided.time.as_secs_f64());
        }
        if let Status::Hub(hub) = status {
            hub.hottest.iter().for_each(|spot| self.describe_hotspot(&role, spot));
            hub.merges.iter().for_each(|merge| self.describe_merge(&role, merge));
            hub.resources.iter().for_each(|resource| self.describe_resource(&role, resource));
        }
        status.ids().into_iter().for_each(|ids| self.describe_dedup(&role, ids));
        for (group, name) in status.groups().zip(GROUPS) {
            let labels = [role.clone(), vec![("group", name.to_owned())]].concat();
            let mut set = |name, help, value: u64| self.set(name, help, &labels, value as f64);
            set("group_leader", "1 if this replica leads", (group.leader == Some(me)).into());
            set("group_term", "The Raft term", group.term);
            set("group_committed", "The last committed record", group.committed.0);
            set("group_trimmed", "The last trimmed record", group.base.0);
        }
    }

    fn describe_merge(&mut self, role: &Labels, merge: &MergeStatus) {
        let labels = [role, &[("origin", merge.region.0.to_string())][..]].concat();
        let mut set = |name, help, value| self.set(name, help, &labels, value);
        let help = "How many times faster than it was written a backlog may be merged";
        set("merge_speed_ratio", help, merge.speed);
        let help = "Blocks of a backlog that have been shipped, and wait to be merged";
        set("merge_ready_blocks", help, merge.ready_blocks as f64);
        let help = "The queue at stores or gateways beyond which a merge slows down";
        set("merge_yields_at_seconds", help, merge.yields_at.as_secs_f64());
        let help = "How many times faster than it was written live calls let a backlog move";
        set("merge_pace_ratio", help, merge.pace);
        for (region, slowdown) in &merge.slowdowns {
            let labels = [role, &[("callers", region.0.to_string())][..]].concat();
            let help = "How many times their usual time a region's live calls take during a merge";
            self.set("merge_slowdown_ratio", help, &labels, *slowdown);
        }
    }

    fn describe_resource(&mut self, role: &Labels, status: &ResourceStatus) {
        let ResourceStatus { resource, capacity, usage } = *status;
        let labels = [role, &[("resource", Resource::Shared(resource).to_string())][..]].concat();
        let mut set = |name, help, value| self.set(name, help, &labels, value);
        set("resource_capacity", "The work that a resource can do in a second", capacity.into());
        set("resource_done", "The work that it is doing in a second", usage.done.into());
        set("resource_busy_ratio", "How much of the time it has work", usage.busy_share());
        set("resource_queue_seconds", "Its standing queue", usage.queue.as_secs_f64());
    }

    fn describe_dedup(&mut self, role: &Labels, ids: &DedupStatus) {
        let DedupStatus { clients, bytes, fullest } = ids;
        self.set("dedup_clients", "Clients in the dedup table", role, *clients as f64);
        self.set("dedup_bytes", "Size of the dedup table", role, *bytes as f64);
        let labels = [role, &[("holder", fullest.holder.to_string())][..]].concat();
        let help = "Fraction used of the fullest quota of client names without stamps";
        self.set("dedup_quota_used_ratio", help, &labels, fullest.ratio());
    }

    fn describe_hotspot(&mut self, role: &Labels, spot: &Hotspot) {
        let field = [("entity", &spot.entity), ("attribute", &spot.attribute)];
        let labels = [role, &field.map(|(label, text)| (label, text.to_string()))[..]].concat();
        let mut set = |name, help, value| self.set(name, help, &labels, value);
        set("hot_conflicts_per_second", "Rejections that name a field", spot.conflicts_per_s);
        set("hot_commits_per_second", "Commits by callers in the wait queue", spot.commits_per_s);
        let help = "Callers refused because the wait queue was full";
        set("hot_refusals_per_second", help, spot.refusals_per_s);
        set("hot_waiting", "Callers in a field's wait queue", spot.waiting as f64);
    }
}

pub(super) fn labels(role: Peer) -> Labels {
    vec![("role", RoleName::from(role).to_string())]
}
