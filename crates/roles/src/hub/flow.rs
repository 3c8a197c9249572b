//! A hub's part in [flow control](meridian_flow): it gathers usage and demand, exchanges them with
//! the other hubs, and runs the allocator for its own region's gateways.
//!
//! In a region, a store's usage is that of its slowest shard, taking the best copy of each. The
//! cluster's is that of the median open region. So one slow copy, machine or region slows nobody.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_flow::{Allocator, Grant, Rates, ResourceStatus, Shared, Usage};
use meridian_model::{Cluster, Instant, Peer, Region, StoreKind};
use meridian_protocol::{FlowMessage, RegionFlow};

use super::log_usage::LogUsage;

/// A report is used for this long. Overload delays reports too, and must not seem to end by that.
const REPORT_LIFE: Duration = Duration::from_millis(600);

/// The latest word of each sender, and when it came.
type Reports<K, T> = BTreeMap<K, (Instant, T)>;

pub(super) struct FlowControl {
    home: Region,
    allocator: Allocator,
    pub(super) log: LogUsage,
    /// From the region's stores and its stripes' leaders.
    roles: Reports<Peer, Usage>,
    demands: Reports<u16, Rates>,
    hubs: Reports<Peer, RegionFlow>,
}

impl FlowControl {
    pub(super) fn new(cluster: &Cluster, home: Region) -> Self {
        let (log, roles, demands, hubs) = Default::default();
        Self { home, allocator: Allocator::new(cluster, home), log, roles, demands, hubs }
    }

    pub(super) fn on_demand(&mut self, now: Instant, gateway: u16, demand: Rates) {
        self.demands.insert(gateway, (now, demand));
    }

    pub(super) fn hear(&mut self, now: Instant, from: Peer, message: FlowMessage) {
        match (from, message) {
            (Peer::Stripe { region, .. }, FlowMessage::Roles(all)) if region == self.home => {
                self.roles.extend(all.into_iter().map(|(role, usage)| (role, (now, usage))));
            }
            (Peer::Hub { .. }, FlowMessage::Region(it)) => _ = self.hubs.insert(from, (now, *it)),
            _ => {}
        }
    }

    /// What this hub tells the others, and then hears itself, once a heartbeat.
    pub(super) fn report(&mut self, now: Instant, is_open: bool) -> FlowMessage {
        self.roles.retain(|_, (heard, _)| now - *heard < REPORT_LIFE);
        self.demands.retain(|_, (heard, _)| now - *heard < REPORT_LIFE);
        self.hubs.retain(|_, (heard, _)| now - *heard < REPORT_LIFE);
        let leaders = self.roles.iter().filter(|(role, _)| matches!(role, Peer::Stripe { .. }));
        let busy = leaders.map(|(_, (_, usage))| usage.busy).max().unwrap_or_default();
        FlowMessage::Region(Box::new(RegionFlow {
            is_open,
            hubs: self.log.hubs,
            stripes: Usage { busy, ..self.log.stripes },
            kv: self.slowest_shard(StoreKind::Kv),
            index: self.slowest_shard(StoreKind::Index),
            demand: Rates::sum(self.demands.values().map(|(_, demand)| demand)),
        }))
    }

    /// Call it once a heartbeat. The conflict window can take `weight_per_s`.
    pub(super) fn allocate(&mut self, weight_per_s: f64) -> BTreeMap<u16, Grant> {
        let open = Vec::from_iter(self.hubs.iter().filter(|(_, (_, it))| it.is_open));
        let regions = || open.chunk_by(|a, b| a.0.region() == b.0.region());
        let of_cluster = |of_hub: fn(&RegionFlow) -> Usage| {
            median(regions().filter_map(|hubs| {
                let each = hubs.iter().map(|(_, (_, it))| of_hub(it));
                // Only a hub that leads says that it is busy.
                Some(Usage { busy: each.clone().map(|it| it.busy).max()?, ..median(each)? })
            }))
        };
        let usage = |resource| match resource {
            Shared::Hubs => of_cluster(|it| it.hubs),
            Shared::Stripes => of_cluster(|it| it.stripes),
            Shared::KvApply => of_cluster(|it| it.kv),
            Shared::IndexApply => of_cluster(|it| it.index),
            Shared::ConflictWindow => Some(Usage::new(weight_per_s, 1.0, Duration::ZERO)),
            Shared::Link => Some(self.log.link),
            Shared::BulkLink => Some(self.log.bulk_link),
        };
        let abroad = regions().map(|hubs| hubs[0]).filter(|(hub, _)| hub.region() != self.home);
        let abroad = Vec::from_iter(abroad.map(|(_, (_, it))| it.demand));
        let home = self.demands.iter().map(|(gateway, (_, demand))| (*gateway, *demand)).collect();
        self.allocator.allocate(usage, &home, &abroad)
    }

    pub(super) fn status(&self) -> Vec<ResourceStatus> {
        Shared::ALL.map(|resource| self.allocator.status(resource)).into()
    }

    /// With all that the store's shards have done, since a load that grows is spread as it is now.
    fn slowest_shard(&self, store: StoreKind) -> Usage {
        let mut shards = BTreeMap::new();
        for (role, &(_, usage)) in &self.roles {
            if let Peer::Store { kind, shard, .. } = *role
                && kind == store
            {
                let strain = |it: Usage| it.busy_share() + it.queue.as_secs_f64();
                let best = shards.entry(shard).or_insert(usage);
                *best = if strain(usage) < strain(*best) { usage } else { *best };
            }
        }
        shards.into_values().fold(Usage::default(), |all, shard| Usage {
            done: all.done.saturating_add(shard.done),
            busy: all.busy.max(shard.busy),
            queue: all.queue.max(shard.queue),
        })
    }
}

/// Of each figure apart. Of two in the middle, it takes the better.
fn median(all: impl Iterator<Item = Usage>) -> Option<Usage> {
    let mut all = Vec::from_iter(all);
    let middle = all.len().checked_sub(1)? / 2;
    Some(Usage {
        done: all.select_nth_unstable_by_key(middle, |it| u32::MAX - it.done).1.done,
        busy: all.select_nth_unstable_by_key(middle, |it| it.busy).1.busy,
        queue: all.select_nth_unstable_by_key(middle, |it| it.queue).1.queue,
    })
}
