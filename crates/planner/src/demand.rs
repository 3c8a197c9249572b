//! What each role costs, once it is known how many there are of each.
//!
//! A role is costed as if it led its group, since any replica may come to. The simulator's census
//! counts the same messages on the real roles, and a test holds the two together.

use std::ops::Add;
use std::time::Duration;

use meridian_model::StoreKind;
use meridian_model::cluster::Shards;
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{Crowd, Paces};
use serde::Serialize;

use crate::Brief;

const MICROS: f64 = 1e-6;
/// A log may keep this share of its disk for readers that are away.
const RETAINED_SHARE: f64 = 0.4;
/// What the key-value store keeps of every write, besides a second copy of its data before a merge.
const KV_VERSIONS: Duration = Duration::from_secs(5 * 60);
/// Hubs and streams trim to what they are given; this much serves them.
const HUB_DISK: f64 = 1.5e9;
const STREAM_DISK: f64 = 0.5e9;
const ROLE_MEMORY: f64 = 150e6;
/// A second: of the slower stores' feeds, and a subscriber's polls.
const RELAXED_FEEDS: f64 = 50.0;
const POLLS: f64 = 50.0;
/// A backlog is shipped at this many times the speed that it was written.
const BACKLOG_SPEED: f64 = 3.5;

/// How many of each role a region has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Shape {
    pub stripes: u16,
    pub shards: Shards,
    pub express: u16,
    pub ordinary: u16,
}

impl Shape {
    /// One more in each stripe.
    pub(crate) fn add_shards(&mut self, kind: StoreKind) {
        let Shards { kv, index, archive, stream } = &mut self.shards;
        *[kv, index, archive, stream][kind as usize] += self.stripes;
    }
}

/// Roles of one part cost the same. Those that transactions wait for come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Hub,
    Express,
    Stripe,
    Store(StoreKind),
    Gateway,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Demand {
    /// Sent and received each second, those of clients included.
    pub messages: f64,
    pub bytes: f64,
    pub cores: f64,
    /// Of `cores`: what its one thread does; what grows when it catches up; and what shrinks when
    /// it is pressed, because its rounds then lengthen and each message carries more.
    pub thread: f64,
    pub applying: f64,
    pub elastic: f64,
    /// Of `thread`: what the calls and writes themselves take, with no messages.
    pub work: f64,
    /// In bytes: for data, and for the log that an outage leaves waiting.
    pub disk: f64,
    pub backlog: f64,
    pub memory: f64,
    /// Of a hub: how far apart its peers make the folds.
    pub fold_pace: Duration,
    /// Transactions wait for it.
    pub is_urgent: bool,
}

impl Add for Demand {
    type Output = Self;

    /// For two roles on one machine.
    fn add(self, other: Self) -> Self {
        Self {
            messages: self.messages + other.messages,
            bytes: self.bytes + other.bytes,
            cores: self.cores + other.cores,
            thread: self.thread.max(other.thread),
            applying: self.applying + other.applying,
            elastic: self.elastic + other.elastic,
            work: self.work + other.work,
            disk: self.disk + other.disk,
            backlog: self.backlog + other.backlog,
            memory: self.memory + other.memory,
            fold_pace: self.fold_pace.max(other.fold_pace),
            is_urgent: self.is_urgent || other.is_urgent,
        }
    }
}

/// Each second. Messages are either one for each call, or one for each round.
#[derive(Default)]
struct Work {
    for_calls: f64,
    for_rounds: f64,
    bytes: f64,
    syncs: f64,
    serving_us: f64,
    applying_us: f64,
}

/// One region's roles under one load.
pub(crate) struct Model<'a> {
    brief: &'a Brief,
    shape: Shape,
    paces: Paces,
    regions: f64,
    machines: usize,
    lanes: f64,
    /// The region's share of the calls.
    share: f64,
    /// The share of messages that leave their machine: to any peer, and to one in the same lane.
    scattered: f64,
    in_lane: f64,
}

impl<'a> Model<'a> {
    pub(crate) fn new(brief: &'a Brief, shape: Shape, regions: usize, machines: usize) -> Self {
        let lane_machines = (machines / usize::from(brief.replicas)).max(1);
        let stripes = u32::from(shape.stripes).min(lane_machines as u32);
        let (express, ordinary) = (shape.express.into(), shape.ordinary.into());
        Self {
            brief,
            shape,
            paces: Crowd { stripes, express, ordinary }.paces(),
            regions: regions as f64,
            machines,
            lanes: brief.replicas.into(),
            share: brief.load.busiest_share.max(1.0 / regions as f64),
            scattered: 1.0 - 1.0 / machines as f64,
            in_lane: if lane_machines == 1 { 0.0 } else { 1.0 },
        }
    }

    pub(crate) fn demand(&self, part: Part) -> Demand {
        let costs = &self.brief.costs;
        let Work { for_calls, for_rounds, bytes, syncs, serving_us, applying_us } = match part {
            Part::Hub => self.hub(),
            Part::Stripe => self.stripe(),
            Part::Express | Part::Gateway => self.gateway(part),
            Part::Store(kind) => self.store(kind),
        };
        let elastic_us = for_rounds * costs.message_us + syncs * costs.sync_us;
        let (messages, own_us) = (for_calls + for_rounds, serving_us + applying_us);
        let bytes_us = bytes / 1e3 * costs.kilobyte_us;
        Demand {
            messages,
            bytes,
            cores: (own_us + bytes_us + for_calls * costs.message_us + elastic_us) * MICROS,
            thread: (own_us + messages * costs.message_thread_us) * MICROS,
            applying: if applying_us > 0.0 { (applying_us + bytes_us) * MICROS } else { 0.0 },
            elastic: elastic_us * MICROS,
            work: own_us * MICROS,
            disk: self.disk(part),
            backlog: if part == Part::Stripe { self.backlog() } else { 0.0 },
            memory: self.memory(part),
            fold_pace: if part == Part::Hub { self.paces.folds } else { Duration::ZERO },
            is_urgent: match part {
                Part::Hub | Part::Express | Part::Stripe | Part::Store(StoreKind::Kv) => true,
                Part::Gateway => self.shape.express == 0,
                Part::Store(_) => false,
            },
        }
    }

    /// The share of one connection that a stripe's backlog takes on its way to another region.
    pub(crate) fn link_share(&self) -> f64 {
        let (costs, bytes) = (&self.brief.costs, self.share * self.written_bytes());
        if self.regions > 1.0 {
            BACKLOG_SPEED * bytes / self.stripes() / costs.link_bytes_per_s
        } else {
            0.0
        }
    }

    fn hub(&self) -> Work {
        let Brief { load, costs, .. } = self.brief;
        let (folds, blocks, transacting) = (self.folds(), self.blocks(), self.transacting());
        let (neighbours, abroad) = (self.lanes - 1.0, self.regions - 1.0);
        let voters = self.regions * self.lanes - 1.0;
        let agreeing = folds * 2.0 * voters + blocks * (2.0 * neighbours + 2.0 * abroad);
        let asks = paced(load.transactions / self.stripes(), 1.0 / folds);
        let stripes = self.stripes() * (folds + 2.0 * asks + self.regions * self.batches());
        let gateways = f64::from(self.shape.express + self.shape.ordinary);
        let quiet = (gateways - transacting) * self.quiet_news() / self.lanes;
        let callers = transacting * (self.proposals() + self.verdicts()) + quiet;
        let beats = heartbeats() * 2.0 * (voters + gateways + self.lanes * self.stripes());
        Work {
            for_rounds: agreeing + stripes * self.in_lane + (callers + beats) * self.scattered,
            bytes: self.transacted_bytes()
                * (self.share * (1.0 + neighbours + 2.0 * abroad) + self.in_lane),
            syncs: paced(folds + blocks, costs.round_ms / 1e3),
            applying_us: load.transactions * costs.hub_transaction_us,
            ..Work::default()
        }
    }

    fn stripe(&self) -> Work {
        let Brief { load, costs, .. } = self.brief;
        let (folds, batches) = (self.folds(), self.batches());
        let (neighbours, abroad) = (self.lanes - 1.0, self.regions - 1.0);
        let copying = batches * (2.0 * neighbours + abroad * (2.0 + neighbours));
        let asks = paced(load.transactions / self.stripes(), 1.0 / folds);
        let hub = folds + 2.0 * asks + self.regions * batches;
        let writers = self.writing() * self.exchanges_with_stripe();
        let stores = |kind| self.copies(kind) * self.shards(kind) / self.stripes();
        let all_stores: f64 = StoreKind::ALL.map(stores).iter().sum();
        let kvs = stores(StoreKind::Kv);
        // Its followers feed the stores, and it sends each region's batches to them.
        let feeds =
            (kvs * folds + (all_stores - kvs) * RELAXED_FEEDS.min(folds)) / neighbours.max(1.0);
        let fed = self.feed_bytes() * StoreKind::ALL.map(|it| self.copies(it)).iter().sum::<f64>();
        let following = self.written_bytes() + fed / neighbours.max(1.0) * self.in_lane;
        let leading = self.written_bytes() * (self.lanes + self.share * abroad);
        let beats = heartbeats() * (2.0 * self.lanes * (self.regions + 1.0) + all_stores);
        Work {
            for_rounds: (copying + writers * self.scattered).max(feeds * self.in_lane)
                + hub * self.in_lane
                + beats * self.scattered,
            bytes: (leading.max(following) + self.transacted_bytes() * self.in_lane)
                / self.stripes(),
            syncs: self.regions * batches,
            applying_us: load.writes() / self.stripes() * costs.stripe_write_us,
            ..Work::default()
        }
    }

    fn gateway(&self, part: Part) -> Work {
        let Brief { load, costs, .. } = self.brief;
        let mut work = Work::default();
        let mut serve = |calls: f64, clients: f64, gateways: f64| {
            let calls = self.share * calls / gateways;
            work.for_calls += self.exchanges(calls, (self.share * clients / gateways).max(1.0));
            work.serving_us += calls * costs.gateway_call_us;
        };
        let transacts = part == Part::Express || self.shape.express == 0;
        if transacts {
            serve(2.0 * load.transactions, load.transacting_clients, self.transacting());
        }
        if part == Part::Gateway {
            let others = load.gets + load.searches + load.histories + load.subscribers * POLLS;
            serve(load.writes() + others, load.other_clients, self.writing());
            let events = load.subscribers.min(1.0) * self.share * self.entity_writes();
            work.serving_us += events / self.writing() * costs.gateway_event_us;
            let delivered = load.subscribers.min(1.0) * self.feed_bytes();
            work.bytes = 2.0 * self.share * (self.written_bytes() + delivered) / self.writing();
            work.for_rounds += self.stripes() * self.exchanges_with_stripe();
        }
        let asking = |kind| self.exchanges(self.queries(part, kind), self.stores(kind));
        work.for_calls += StoreKind::ALL.map(asking).iter().sum::<f64>() * self.scattered;
        let news = if transacts { self.lanes * self.verdicts() } else { self.quiet_news() };
        work.for_rounds += news + self.lanes * 2.0 * heartbeats();
        work.for_rounds += if transacts { self.proposals() } else { 0.0 };
        work.for_rounds *= self.scattered;
        work
    }

    fn store(&self, kind: StoreKind) -> Work {
        let Brief { load, costs, .. } = self.brief;
        let (mut queries, mut messages) = (0.0, 0.0);
        for (part, count) in
            [(Part::Express, self.shape.express), (Part::Gateway, self.shape.ordinary)]
        {
            let each = self.queries(part, kind) / self.stores(kind);
            queries += f64::from(count) * each;
            messages += f64::from(count) * self.exchanges(each, 1.0);
        }
        let millions = load.entities / self.shards(kind) / 1e6;
        let (write_us, query_us) = match kind {
            StoreKind::Kv => (costs.kv_write_us, costs.kv_get_us),
            StoreKind::Index => (costs.index_write_us, costs.index_search_us * millions),
            StoreKind::Archive => (costs.archive_write_us, costs.archive_history_us),
            StoreKind::Stream => (costs.stream_write_us, 0.0),
        };
        let most_feeds = if kind == StoreKind::Kv { f64::MAX } else { RELAXED_FEEDS };
        let feed = self.folds().min(most_feeds) + heartbeats() * (self.lanes + 1.0);
        // An index looks only at plain writes and the few attributes that it is told of.
        let writes = if kind == StoreKind::Index { load.writes() } else { self.entity_writes() };
        Work {
            for_calls: messages * self.scattered,
            for_rounds: feed * self.in_lane,
            bytes: self.feed_bytes() / self.shards(kind) * self.in_lane,
            serving_us: queries * query_us,
            applying_us: writes / self.shards(kind) * write_us,
            ..Work::default()
        }
    }

    /// What one gateway asks of all the shards of one store.
    fn queries(&self, part: Part, kind: StoreKind) -> f64 {
        let load = &self.brief.load;
        let transacts = part == Part::Express || self.shape.express == 0;
        let reads = load.transactions * load.entities_per_transaction / self.transacting();
        let others = match kind {
            StoreKind::Kv => load.gets,
            StoreKind::Index => load.searches * self.shards(kind),
            StoreKind::Archive => load.histories,
            StoreKind::Stream => {
                POLLS * (load.subscribers + load.subscribers.min(self.shards(kind)))
            }
        };
        let reads = if transacts && kind == StoreKind::Kv { reads } else { 0.0 };
        self.share * (reads + if part == Part::Gateway { others / self.writing() } else { 0.0 })
    }

    fn disk(&self, part: Part) -> f64 {
        let Brief { load, costs, .. } = self.brief;
        let Part::Store(kind) = part else { return if part == Part::Hub { HUB_DISK } else { 0.0 } };
        let imported = load.entities * load.attributes_per_entity * load.value_bytes;
        let written = |time: Duration| {
            (load.attributes + load.transaction_writes()) * load.value_bytes * time.as_secs_f64()
        };
        let bytes = match kind {
            StoreKind::Kv => {
                let imported = imported * costs.kv_import_bytes;
                let most = 2.0 * (imported + written(KV_VERSIONS) * costs.kv_write_bytes);
                (imported + written(load.span) * costs.kv_write_bytes).min(most)
            }
            StoreKind::Index => load.entities * costs.index_disk_bytes,
            StoreKind::Archive => {
                imported * costs.archive_import_bytes
                    + written(load.span) * costs.archive_write_bytes
            }
            StoreKind::Stream => return STREAM_DISK,
        };
        bytes / self.shards(kind)
    }

    /// The other regions keep all that they write for the one that is away.
    fn backlog(&self) -> f64 {
        let kept = self.feed_bytes() * (1.0 - 1.0 / self.regions).max(0.5);
        kept * self.brief.load.outage.as_secs_f64() / RETAINED_SHARE / self.stripes()
    }

    fn memory(&self, part: Part) -> f64 {
        let Brief { load, costs, .. } = self.brief;
        let Part::Store(kind @ StoreKind::Index) = part else { return ROLE_MEMORY };
        let whole =
            load.entities * costs.index_memory_bytes + load.writes() * costs.index_recent_bytes;
        ROLE_MEMORY + whole / self.shards(kind)
    }

    /// The messages, both ways, for calls that are spread over some connections.
    fn exchanges(&self, calls: f64, connections: f64) -> f64 {
        2.0 * connections * paced(calls / connections, self.brief.costs.round_ms / 1e3)
    }

    /// Of one gateway with one stripe's leader: its writes, and their acks.
    fn exchanges_with_stripe(&self) -> f64 {
        let writes = self.share * self.brief.load.writes() / self.writing() / self.stripes();
        2.0 * paced(writes, self.paces.beat.as_secs_f64())
    }

    /// From one gateway that transacts, and from one hub to it.
    fn proposals(&self) -> f64 {
        let each = self.share * self.brief.load.transactions / self.transacting();
        paced(each, self.brief.costs.round_ms / 1e3)
    }

    fn verdicts(&self) -> f64 {
        paced(self.proposals(), 1.0 / self.folds()).max(self.quiet_news())
    }

    fn quiet_news(&self) -> f64 {
        self.folds().min(1.0 / self.paces.beat.as_secs_f64())
    }

    /// Of one stripe, in one region.
    fn batches(&self) -> f64 {
        let writes = self.share * self.brief.load.writes() / self.stripes();
        paced(writes, self.paces.beat.as_secs_f64())
    }

    fn blocks(&self) -> f64 {
        let reasons = self.share * self.brief.load.transactions + self.stripes() * self.batches();
        paced(reasons, self.brief.costs.block_ms / 1e3)
    }

    fn folds(&self) -> f64 {
        let pace = longer(self.brief.costs.fold_ms, self.paces.folds);
        paced(self.regions * self.blocks(), pace).max(1.0)
    }

    /// Of the log, in all regions: plain writes, transactions, and both.
    fn written_bytes(&self) -> f64 {
        self.brief.load.attributes * self.brief.load.value_bytes * self.brief.costs.log_bytes
    }

    fn transacted_bytes(&self) -> f64 {
        self.brief.load.transaction_writes() * self.brief.costs.transaction_write_bytes
    }

    fn feed_bytes(&self) -> f64 {
        self.written_bytes() + self.transacted_bytes()
    }

    fn entity_writes(&self) -> f64 {
        self.brief.load.writes() + self.brief.load.transaction_writes()
    }

    /// The gateways that take transactions, and those that take the other calls.
    fn transacting(&self) -> f64 {
        if self.shape.express == 0 { self.writing() } else { self.shape.express.into() }
    }

    fn writing(&self) -> f64 {
        self.shape.ordinary.into()
    }

    fn stripes(&self) -> f64 {
        self.shape.stripes.into()
    }

    fn shards(&self, kind: StoreKind) -> f64 {
        self.shape.shards.of(kind).into()
    }

    fn copies(&self, kind: StoreKind) -> f64 {
        self.brief.copies_of(kind, self.regions as usize, self.machines).into()
    }

    fn stores(&self, kind: StoreKind) -> f64 {
        self.shards(kind) * self.copies(kind)
    }
}

/// Messages a second, if each takes all that has arrived and they are at least `pace` seconds apart.
fn paced(arrivals: f64, pace: f64) -> f64 {
    if arrivals > 0.0 { 1.0 / (pace + (-arrivals * pace).exp() / arrivals) } else { 0.0 }
}

fn longer(millis: f64, floor: Duration) -> f64 {
    (millis / 1e3).max(floor.as_secs_f64())
}

fn heartbeats() -> f64 {
    1.0 / HEARTBEAT.as_secs_f64()
}
