//! A hub's part in [flow control](meridian_flow): it gathers usage and demand, exchanges them with
//! the other hubs, and runs the allocator for its own region's gateways.
//!
//! In a region, a store's usage is that of its slowest shard, taking the best copy of each. The
//! cluster's is that of the best open region, so writers are slowed only if every copy is too slow. For
//! the other resources it is that of the median region, so one slow machine or region slows nobody.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_flow::{Allocator, Class, Grant, ROUND, Rates, ResourceStatus, Shared, Usage};
use meridian_model::{Cluster, Instant, Peer, Region, StoreKind};
use meridian_protocol::{CoresUsage, Demand, FlowMessage, RegionFlow};

use super::log_usage::LogUsage;

/// A report is used for this long. Overload delays reports too, and must not seem to end by that.
const REPORT_LIFE: Duration = Duration::from_millis(600);
/// A store is silent while it reopens, as it does when its disk runs out.
const NO_ROOM_LIFE: Duration = Duration::from_secs(3);

/// The latest word of each sender, and when it came.
type Reports<K, T> = BTreeMap<K, (Instant, T)>;

pub(super) struct FlowControl {
    home: Region,
    allocator: Allocator,
    pub(super) log: LogUsage,
    stores: Reports<Peer, Usage>,
    full: Reports<Peer, ()>,
    demands: Reports<u16, Demand>,
    hubs: Reports<Peer, RegionFlow>,
    kv: BestReporter,
    index: BestReporter,
}

/// The hub whose region has the best copies of a store. It changes only for one that is twice as good:
/// stores work in lumps, and a fresh choice in each round would count every region's.
#[derive(Default)]
struct BestReporter(Option<Peer>);

impl BestReporter {
    fn choose(&mut self, reports: impl Iterator<Item = (Peer, Usage)>) -> Option<Usage> {
        let favour = |hub| if self.0 == Some(hub) { 2 } else { 1 };
        let (hub, usage) = reports.min_by_key(|(hub, usage)| strain(usage) / favour(*hub))?;
        self.0 = Some(hub);
        Some(usage)
    }
}

impl FlowControl {
    pub(super) fn new(cluster: &Cluster, home: Region) -> Self {
        let (log, stores, full, demands, hubs, kv, index) = Default::default();
        Self {
            home,
            allocator: Allocator::new(cluster, home),
            log,
            stores,
            full,
            demands,
            hubs,
            kv,
            index,
        }
    }

    pub(super) fn configure(&mut self, cluster: &Cluster) {
        self.allocator.configure(cluster, self.home);
    }

    pub(super) fn on_demand(&mut self, now: Instant, gateway: u16, demand: Demand) {
        self.demands.insert(gateway, (now, demand));
    }

    pub(super) fn hear(&mut self, now: Instant, from: Peer, message: FlowMessage) {
        match (from, message) {
            (Peer::Stripe { region, .. }, FlowMessage::Stores(all)) if region == self.home => {
                self.stores.extend(all.into_iter().map(|(role, usage)| (role, (now, usage))));
            }
            (Peer::Store { region, .. }, FlowMessage::NoRoom) if region == self.home => {
                self.full.insert(from, (now, ()));
            }
            (Peer::Hub { .. }, FlowMessage::Region(it)) => _ = self.hubs.insert(from, (now, *it)),
            _ => {}
        }
    }

    /// What this hub tells the others, and then hears itself, once a heartbeat.
    pub(super) fn report(&mut self, now: Instant, cluster: &Cluster, is_open: bool) -> FlowMessage {
        // A copy that is still being filled is behind whatever the load.
        self.stores
            .retain(|copy, (heard, _)| now - *heard < REPORT_LIFE && cluster.is_serving(*copy));
        self.full
            .retain(|copy, (heard, _)| now - *heard < NO_ROOM_LIFE && cluster.is_serving(*copy));
        self.demands.retain(|_, (heard, _)| now - *heard < REPORT_LIFE);
        self.hubs.retain(|_, (heard, _)| now - *heard < REPORT_LIFE);
        let at_gateways = || self.demands.values().map(|(_, demand)| &demand.cores);
        let gateway = median(at_gateways().map(|it| it.total())).unwrap_or_default();
        let kv = self.slowest_shard(StoreKind::Kv);
        // Short of cores, a call waits a little at each of its stages.
        let stages = [gateway, self.log.hubs, self.log.stripes, kv.unwrap_or_default()];
        let cores = CoresUsage {
            served: CoresUsage::served_by(at_gateways().map(|it| &it.served)),
            busy: gateway.busy,
            queue: stages.iter().map(|it| it.queue).fold(Duration::ZERO, Duration::saturating_add),
        };
        FlowMessage::Region(Box::new(RegionFlow {
            is_open,
            cores,
            hubs: self.log.hubs,
            stripes: self.log.stripes,
            kv,
            index: self.slowest_shard(StoreKind::Index),
            full: self.full.keys().copied().collect(),
            demand: Rates::sum(self.demands.values().map(|(_, demand)| &demand.rates)),
        }))
    }

    /// Call it once a heartbeat. The conflict window can take `weight_per_s`.
    pub(super) fn allocate(&mut self, weight_per_s: f64) -> BTreeMap<u16, Grant> {
        let open = Vec::from_iter(self.hubs.iter().filter(|(_, (_, it))| it.is_open));
        let regions = || open.chunk_by(|a, b| a.0.region() == b.0.region());
        let by_region = |of_hub: fn(&RegionFlow) -> Usage| {
            regions().filter_map(move |hubs| {
                let each = hubs.iter().map(|(_, (_, it))| of_hub(it));
                // Only a hub that leads says that it is busy.
                Some(Usage { busy: each.clone().map(|it| it.busy).max()?, ..median(each)? })
            })
        };
        let kv = self.kv.choose(open.iter().filter_map(|(hub, (_, it))| Some((**hub, it.kv?))));
        let index =
            self.index.choose(open.iter().filter_map(|(hub, (_, it))| Some((**hub, it.index?))));
        // Every hub of a region hears from all of its gateways, unless some link is broken.
        let fullest = regions().filter_map(|hubs| {
            hubs.iter().map(|(_, (_, it))| &it.cores).max_by_key(|it| it.total().done)
        });
        let served = CoresUsage::served_by(fullest.map(|it| &it.served));
        self.allocator.note_served(served);
        let usage = |resource| match resource {
            Shared::Cores => {
                let each = by_region(|it| it.cores.total()).map(Usage::queued_only_if_busy);
                let done = served.into_iter().fold(0, u32::saturating_add);
                median(each).map(|usage| Usage { done, ..usage })
            }
            Shared::Hubs => median(by_region(|it| it.hubs)).map(Usage::queued_only_if_busy),
            Shared::Stripes => median(by_region(|it| it.stripes)),
            Shared::KvApply => kv,
            Shared::IndexApply => index,
            Shared::ConflictWindow => Some(Usage::new(weight_per_s, 1.0, Duration::ZERO)),
            Shared::Link => Some(self.log.link),
            Shared::BulkLink => Some(self.log.bulk_link),
        };
        let abroad = regions().map(|hubs| hubs[0]).filter(|(hub, _)| hub.region() != self.home);
        let abroad = Vec::from_iter(abroad.map(|(_, (_, it))| it.demand));
        let home =
            self.demands.iter().map(|(gateway, (_, demand))| (*gateway, demand.rates)).collect();
        self.allocator.allocate(usage, &home, &abroad)
    }

    /// Whether every copy of some shard is short of room. Writes must then stop while those can still
    /// apply what is on its way, or no query of that shard could be answered.
    pub(super) fn has_full_shard(&self, cluster: &Cluster) -> bool {
        let full = BTreeSet::from_iter(self.hubs.values().flat_map(|(_, it)| &it.full));
        let has_room = |copy: &Peer| cluster.is_serving(*copy) && !full.contains(copy);
        full.iter().any(|copy| {
            cluster.is_serving(**copy) && !cluster.siblings(**copy).iter().any(has_room)
        })
    }

    /// What the open regions' callers would add to the conflict window in a second.
    pub(super) fn wanted_weight(&self) -> f64 {
        let open = self.hubs.iter().filter(|(_, (_, it))| it.is_open);
        let by_region = BTreeMap::from_iter(open.map(|(hub, (_, it))| (hub.region(), &it.demand)));
        let all = Rates::sum(by_region.into_values());
        Class::ALL.iter().map(|class| f64::from(all[(Shared::ConflictWindow, *class)])).sum()
    }

    pub(super) fn stores_busy(&self) -> f64 {
        self.allocator.status(Shared::KvApply).usage.busy_share()
    }

    /// The longest queue that a transaction meets. A slow machine that calls go round has no part in it.
    pub(super) fn live_queue(&self) -> Duration {
        let stages = [Shared::Cores, Shared::Hubs, Shared::Stripes, Shared::KvApply];
        stages.map(|it| self.allocator.status(it).usage.queue).into_iter().max().unwrap_or_default()
    }

    pub(super) fn status(&self) -> Vec<ResourceStatus> {
        Shared::ALL.map(|resource| self.allocator.status(resource)).into()
    }

    /// With all that the store's shards have done, since a load that grows is spread as it is now.
    pub(super) fn slowest_shard(&self, store: StoreKind) -> Option<Usage> {
        let mut shards = BTreeMap::new();
        for (role, &(_, usage)) in &self.stores {
            if let Peer::Store { kind, shard, .. } = *role
                && kind == store
            {
                shards
                    .entry(shard)
                    .and_modify(|best| *best = std::cmp::min_by_key(*best, usage, strain))
                    .or_insert(usage);
            }
        }
        shards.into_values().reduce(|all, shard| Usage {
            done: all.done.saturating_add(shard.done),
            busy: all.busy.max(shard.busy),
            queue: all.queue.max(shard.queue),
        })
    }
}

/// Orders copies by their queues, and those that have none by how busy they are.
fn strain(usage: &Usage) -> Duration {
    usage.queue.saturating_add(ROUND * u32::from(usage.busy.clamp(100, 1_000)) / 1_000)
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
