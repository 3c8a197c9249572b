//! The benchmark's mix of calls, open loop, with every transaction cold and every key drawn evenly.

use std::time::Duration;

use meridian_freight::{EntityKind, Freight, Recipe};
use meridian_model::api::{Ack, At, Call, IdempotencyKey, Reply};
use meridian_model::query::KeyFilter;
use meridian_model::{
    Buckets, Cluster, Key, Peer, Position, Read, RequestId, Selection, WriteTarget,
};
use meridian_planner::ExpectedLoad;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use crate::clients::{set, transact};

const PAGE: u32 = 100;
const EVENTS_PAGE: u32 = 1_000;
/// How often a subscriber that is keeping up asks.
pub(super) const POLL: Duration = Duration::from_millis(20);

/// What a client is doing, and so what it does with its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    Write,
    Get,
    Search,
    History,
    /// A transaction's read, and then its commit.
    Look,
    Commit,
    Watch(Buckets),
}

pub(super) struct CensusTraffic {
    load: ExpectedLoad,
    freight: Freight,
    /// Every region's gateways: for other calls, and for transactions.
    gateways: Vec<[Vec<Peer>; 2]>,
    random: Pcg64Mcg,
    sequence: u64,
}

impl CensusTraffic {
    pub(super) fn new(cluster: &Cluster, load: ExpectedLoad) -> Self {
        let entities = (load.entities as u64).max(1_000);
        let of_region = |region| [false, true].map(|kind| cluster.gateways_for(region, kind));
        Self {
            load,
            freight: Freight::new(Recipe::new(1, entities, entities / 20)).expect("it is sensible"),
            gateways: cluster.regions().map(of_region).collect(),
            random: Pcg64Mcg::seed_from_u64(1),
            sequence: 0,
        }
    }

    pub(super) fn subscribers(&mut self) -> Vec<(Peer, Purpose, Call)> {
        let count = self.load.subscribers.ceil() as u16;
        let subscriber = |nth| {
            let buckets = Buckets::part(nth, count);
            (self.gateway(false), Purpose::Watch(buckets), events(buckets, None))
        };
        (0..count).map(subscriber).collect()
    }

    /// The next call, and the seconds from the last one until it.
    pub(super) fn draw(&mut self) -> (f64, (Peer, Purpose, Call)) {
        let ExpectedLoad { transactions, gets, searches, histories, .. } = self.load;
        let rates = [self.load.writes(), transactions, gets, searches, histories];
        let total: f64 = rates.iter().sum();
        let mut left = self.random.random_range(0.0..total);
        let drawn = rates.iter().position(|rate| {
            left -= rate;
            left < 0.0
        });
        let (entity, at) = (self.key(EntityKind::Shipment, false), At::Recent);
        let (operation, call) = match drawn {
            Some(0) => (Purpose::Write, self.write(entity)),
            Some(1) => (Purpose::Look, self.look()),
            Some(2) => (Purpose::Get, Call::Read { entities: vec![(entity, Selection::All)], at }),
            Some(3) => {
                let search = self.freight.search_for(0, &mut self.random);
                (Purpose::Search, Call::Search { search, limit: PAGE, page: None, at })
            }
            _ => (Purpose::History, Call::History { entity, limit: PAGE, page: None, at }),
        };
        let gap = -(1.0 - self.random.random::<f64>()).ln() / total;
        (gap, (self.gateway(operation == Purpose::Look), operation, call))
    }

    /// What the same client does next.
    pub(super) fn follow(&mut self, operation: Purpose, reply: Reply) -> Option<(Purpose, Call)> {
        match (operation, reply) {
            (Purpose::Look, Reply::Read { position, entities }) => {
                let keys: Vec<Key> = entities.into_iter().map(|(key, _)| key).collect();
                Some((Purpose::Commit, self.commit(position, keys)))
            }
            (Purpose::Watch(buckets), Reply::Events { through, .. }) => {
                Some((operation, events(buckets, Some(through))))
            }
            _ => None,
        }
    }

    fn write(&mut self, entity: Key) -> Call {
        let count = self.load.attributes_per_write as usize;
        let changes = self.freight.update(EntityKind::Shipment, count, &mut self.random);
        let idempotency_key = self.idempotency_key(self.load.other_clients);
        Call::Write { idempotency_key, entity, changes, ack: Ack::Global }
    }

    fn look(&mut self) -> Call {
        let kinds =
            [EntityKind::Container, EntityKind::Slot].into_iter().chain([EntityKind::Shipment; 8]);
        let kinds = kinds.take(self.load.entities_per_transaction as usize).enumerate();
        let entities =
            kinds.map(|(nth, kind)| (self.key(kind, true), Selection::only([fields(nth).0])));
        Call::Read { entities: entities.collect(), at: At::Recent }
    }

    /// It frees a slot, besides writing to all that it read.
    fn commit(&mut self, position: Position, keys: Vec<Key>) -> Call {
        let read = |(nth, entity): (usize, &Key)| {
            let attributes = Selection::only([fields(nth).0]);
            Read { entity: entity.clone(), attributes, position }
        };
        let write = |(nth, entity): (usize, Key)| {
            set(WriteTarget::Key(entity), fields(nth).1, Some(keys[0].as_str().into()))
        };
        let written =
            keys.iter().cloned().enumerate().chain([(1, self.key(EntityKind::Slot, true))]);
        let (reads, id) = (
            keys.iter().enumerate().map(read),
            self.idempotency_key(self.load.transacting_clients),
        );
        transact(id, reads.collect(), written.map(write).collect())
    }

    fn idempotency_key(&mut self, clients: f64) -> Option<IdempotencyKey> {
        self.sequence += 1;
        let client = format!("client-{:x}", self.sequence % (clients as u64).max(1)).into();
        Some(IdempotencyKey::new(RequestId { client, sequence: self.sequence }, 0))
    }

    /// Transactions have the odd numbers. A screen is rightly asked about any entity that a plain
    /// write has touched, whichever its attributes.
    fn key(&mut self, kind: EntityKind, is_transacted: bool) -> Key {
        let pair = self.random.random_range(0..self.freight.count(kind) / 2);
        kind.numbered(2 * pair + u64::from(is_transacted)).key()
    }

    fn gateway(&mut self, transactions: bool) -> Peer {
        let region = self.random.random_range(0..self.gateways.len());
        let gateways = &self.gateways[region][usize::from(transactions)];
        gateways[self.random.random_range(0..gateways.len())]
    }
}

/// What a transaction reads of its `nth` entity, and what it sets.
fn fields(nth: usize) -> (&'static str, &'static str) {
    [("slot", "slot"), ("holder", "holder"), ("status", "truck")][nth.min(2)]
}

fn events(buckets: Buckets, after: Option<Position>) -> Call {
    let filter = KeyFilter { buckets, ..KeyFilter::default() };
    Call::Events { filter, after, limit: EVENTS_PAGE, options: Default::default() }
}
