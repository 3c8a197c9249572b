//! A hub's part in [flow control](meridian_flow): it gathers usage and demand, exchanges them with
//! the other hubs, and runs the allocator for its own region's gateways.
//!
//! No rate follows the worst of many machines. A queue counts only once it has stood at one machine. Then
//! the stores and the stripes are judged [shard by shard](copies), and the other resources by the median
//! region. So neither a slow machine in every region, nor one slow region, slows anybody.

mod copies;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_flow::{Allocator, Class, Grant, Rates, ResourceStatus, Shared, StandingQueue, Usage};
use meridian_model::{Cluster, Instant, Peer, Region, Shard, StoreKind};
use meridian_protocol::{CoresUsage, Demand, FlowMessage, RegionFlow};

use self::copies::{BestCopies, shards_of, slowest_of, slowest_stripe};
use super::log_usage::LogUsage;

/// A report is used for this long. Overload delays reports too, and must not seem to end by that.
const REPORT_LIFE: Duration = Duration::from_millis(600);
/// A store is silent while it reopens, as it does when its disk runs out.
const NO_ROOM_LIFE: Duration = Duration::from_secs(3);
/// Only searches wait for an index, so its queue counts against a backlog only beyond this.
const INDEX_QUEUE: Duration = Duration::from_millis(100);

/// The latest word of each sender, and when it came.
type Reports<K, T> = BTreeMap<K, (Instant, T)>;
type HubReport<'a> = (&'a Peer, &'a (Instant, RegionFlow));
type Copies = Vec<(Peer, Usage)>;

pub(super) struct FlowControl {
    home: Region,
    allocator: Allocator,
    pub(super) log: LogUsage,
    stores: Reports<Peer, Usage>,
    full: Reports<Peer, ()>,
    demands: Reports<u16, Demand>,
    hubs: Reports<Peer, RegionFlow>,
    /// What each hub has seen of its region's stores and stripe replicas.
    copies: Reports<Peer, Copies>,
    /// Of this region's gateways and stripe replicas.
    queues: BTreeMap<Peer, StandingQueue>,
    kv: BestCopies,
    index: BestCopies,
}

impl FlowControl {
    pub(super) fn new(cluster: &Cluster, home: Region) -> Self {
        let (log, stores, full, demands, hubs, copies, queues, kv, index) = Default::default();
        Self {
            home,
            allocator: Allocator::new(cluster, home),
            log,
            stores,
            full,
            demands,
            hubs,
            copies,
            queues,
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
            (Peer::Hub { .. }, FlowMessage::Stores(all)) => {
                _ = self.copies.insert(from, (now, all))
            }
            _ => {}
        }
    }

    /// What this hub tells the others, and then hears itself, once a heartbeat.
    pub(super) fn report(
        &mut self,
        now: Instant,
        cluster: &Cluster,
        is_open: bool,
        stripe_queues: Vec<(Peer, Duration)>,
    ) -> Vec<FlowMessage> {
        // A copy that is still being filled is behind whatever the load.
        self.stores
            .retain(|copy, (heard, _)| now - *heard < REPORT_LIFE && cluster.is_serving(*copy));
        self.full
            .retain(|copy, (heard, _)| now - *heard < NO_ROOM_LIFE && cluster.is_serving(*copy));
        self.demands.retain(|_, (heard, _)| now - *heard < REPORT_LIFE);
        self.hubs.retain(|_, (heard, _)| now - *heard < REPORT_LIFE);
        self.copies.retain(|_, (heard, _)| now - *heard < REPORT_LIFE);

        let mut before = std::mem::take(&mut self.queues);
        let mut standing = |(role, usage): (Peer, Usage)| {
            let queue = self.queues.entry(role).or_insert(before.remove(&role).unwrap_or_default());
            (role, Usage { queue: queue.renew(usage.queue), ..usage })
        };
        let gateways = self.demands.iter().map(|(&number, (_, demand))| {
            let usage = demand.cores.total().queued_only_if_saturated();
            standing((Peer::Gateway { region: self.home, number }, usage)).1
        });
        let Usage { busy, queue, .. } = median(gateways).unwrap_or_default();
        let served = CoresUsage::served_by(self.demands.values().map(|(_, it)| &it.cores.served));
        let replicas =
            stripe_queues.into_iter().map(|(it, queue)| (it, Usage::new(0.0, 0.0, queue)));
        let replicas = Vec::from_iter(replicas.map(standing));
        let longest = replicas.iter().map(|(_, it)| it.queue).max().unwrap_or_default();
        let stores = Vec::from_iter(self.stores.iter().map(|(copy, (_, usage))| (*copy, *usage)));
        let region = RegionFlow {
            is_open,
            cores: CoresUsage { served, busy, queue },
            hubs: self.log.hubs,
            stripes: Usage { queue: longest, ..self.log.stripes },
            kv: self.slowest_shard(StoreKind::Kv),
            index: self.slowest_shard(StoreKind::Index),
            full: self.full.keys().copied().collect(),
            demand: Rates::sum(self.demands.values().map(|(_, demand)| &demand.rates)),
        };
        let mut messages = vec![FlowMessage::Region(Box::new(region))];
        if [StoreKind::Kv, StoreKind::Index].into_iter().any(|it| cluster.shards(it).len() > 1) {
            messages.push(FlowMessage::Stores([stores, replicas].concat()));
        }
        messages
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
        // One region cannot tell a slow index from too much text, so those that are rejoining join it.
        let is_alone = regions().count() == 1;
        let all = Vec::from_iter(self.hubs.iter().filter(|(_, (_, it))| it.is_open || is_alone));
        let kv = self.candidates(&open, StoreKind::Kv, |it| it.kv);
        let index = self.candidates(&all, StoreKind::Index, |it| it.index);
        let stripe_queue = (self.listed(&open))
            .map(|all| slowest_stripe(all.into_iter().flat_map(|it| it.1).copied()));
        let (kv, index) = (self.kv.slowest_shard(kv), self.index.slowest_shard(index));
        // Every hub of a region hears from all of its gateways, unless some link is broken.
        let fullest = regions().filter_map(|hubs| {
            hubs.iter().map(|(_, (_, it))| &it.cores).max_by_key(|it| it.total().done)
        });
        let served = CoresUsage::served_by(fullest.map(|it| &it.served));
        let usage = |resource| match resource {
            Shared::Cores => {
                let each = by_region(|it| it.cores.total()).map(Usage::queued_only_if_saturated);
                let done = served.into_iter().fold(0, u32::saturating_add);
                median(each).map(|usage| Usage { done, ..usage })
            }
            Shared::Hubs => median(by_region(|it| it.hubs)).map(Usage::queued_only_if_saturated),
            Shared::Stripes => median(by_region(|it| it.stripes))
                .map(|usage| Usage { queue: stripe_queue.unwrap_or(usage.queue), ..usage }),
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

    /// Each hub's copies. A hub lists none if its stores have one shard each, or if it runs release 0.3.0.
    /// Each region's store then counts as one shard, and its stripes as one stripe.
    fn listed(&self, hubs: &[HubReport<'_>]) -> Option<Vec<(Peer, &Copies)>> {
        hubs.iter().map(|(hub, _)| Some((**hub, &self.copies.get(hub)?.1))).collect()
    }

    /// The usage of each of a store's shards, as each of these hubs has reported it.
    fn candidates(
        &self,
        hubs: &[HubReport<'_>],
        store: StoreKind,
        whole: fn(&RegionFlow) -> Option<Usage>,
    ) -> Vec<(Shard, Peer, Usage)> {
        let Some(listed) = self.listed(hubs) else {
            let as_one = |(hub, (_, it)): &HubReport<'_>| Some((Shard(0), **hub, whole(it)?));
            return hubs.iter().filter_map(as_one).collect();
        };
        let of_hub = |(hub, copies): (Peer, &Copies)| {
            let shards = shards_of(store, copies.iter().copied());
            shards.into_iter().map(move |(shard, usage)| (shard, hub, usage))
        };
        listed.into_iter().flat_map(of_hub).collect()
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

    /// How long a usual get takes at the region's median gateway.
    pub(super) fn get_time(&self) -> Duration {
        median(self.demands.values().map(|(_, it)| it.cores.total())).unwrap_or_default().queue
    }

    /// The longest queue at the stores or the gateways. A slow machine that calls go round has no part in it.
    pub(super) fn live_queue(&self) -> Duration {
        let queue = |stage| self.allocator.status(stage).usage.queue;
        let at_index = queue(Shared::IndexApply).saturating_sub(INDEX_QUEUE);
        at_index.max(queue(Shared::KvApply)).max(queue(Shared::Cores))
    }

    pub(super) fn status(&self) -> Vec<ResourceStatus> {
        Shared::ALL.map(|resource| self.allocator.status(resource)).into()
    }

    /// In this region alone.
    pub(super) fn slowest_shard(&self, store: StoreKind) -> Option<Usage> {
        let copies = self.stores.iter().map(|(copy, (_, usage))| (*copy, *usage));
        slowest_of(shards_of(store, copies).into_values())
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

#[cfg(test)]
mod tests;
