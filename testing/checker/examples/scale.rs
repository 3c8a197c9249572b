//! Measures recording and checking at the benchmark's sizes, on a made-up record.
//!
//! ```text
//! scale record peak|cut FILE PERCENT    makes the record of so much of the run
//! scale check peak|cut FILE THREADS     checks and empties it; use `time -v` for its memory
//! ```
//!
//! Every search is answered with nothing, so the right report has `MissingHit`s and no other breach.

#![allow(clippy::disallowed_methods, reason = "it measures time")]

use std::path::Path;
use std::time::{Duration, Instant as Stopwatch};

use meridian_checker::{
    CheckResources, Delivery, EntitySample, Exchange, Imported, Mesh, Recorder, Setup, Spool, check,
};
use meridian_freight::{EntityKind, Freight, Recipe, Zipfian};
use meridian_model::api::{Ack, At, Call, CallResponse, IdempotencyKey, Reply};
use meridian_model::query::{Cell, EntityState, KeyFilter};
use meridian_model::*;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A run is a series of ticks of 5 ms. The counts are for one tick.
struct Shape {
    recipe: Recipe,
    ticks: u64,
    ack: Ack,
    writes: u64,
    most_attributes: usize,
    transactions: u64,
    gets: u64,
    searches: f64,
    subscribers: u16,
}

impl Shape {
    fn named(name: &str) -> Option<Self> {
        let peak = Self {
            recipe: Recipe::new(1, 10_500_000, 500_000),
            ticks: 24_000,
            ack: Ack::Global,
            writes: 313,
            most_attributes: 11,
            transactions: 50,
            gets: 175,
            searches: 0.625,
            subscribers: 25,
        };
        let cut = Self {
            recipe: Recipe::new(7, 2_000_000, 200_000),
            ticks: 192_000,
            ack: Ack::Regional,
            writes: 465,
            most_attributes: 1,
            transactions: 10,
            gets: 15,
            searches: 0.05,
            subscribers: 3,
        };
        [("peak", peak), ("cut", cut)].into_iter().find(|it| it.0 == name).map(|it| it.1)
    }
}

struct Data(Freight);

impl Imported for Data {
    fn get(&self, key: &str) -> Option<Changes> {
        self.0.get(key)
    }

    fn count(&self) -> u64 {
        self.0.total()
    }

    fn key(&self, number: u64) -> Key {
        let Recipe { shipments, containers, .. } = self.0.recipe();
        match number.checked_sub(shipments) {
            None => EntityKind::Shipment.numbered(number).key(),
            Some(rest) if rest < containers => EntityKind::Container.numbered(rest).key(),
            Some(rest) => EntityKind::Slot.numbered(self.0.first_slot(rest - containers)).key(),
        }
    }
}

/// Gets go to one shipment in this many, so that only those need their state kept.
const READ_ONE_IN: u64 = 16;

struct Maker<'a> {
    shape: &'a Shape,
    freight: &'a Freight,
    popularity: Zipfian,
    rng: Pcg64Mcg,
    recorder: Recorder,
    now: Instant,
    head: Position,
    block: BlockId,
    /// What each subscriber is due at the end of this tick.
    due: Vec<Vec<Entry>>,
    states: UnorderedMap<u64, EntityState>,
    slots: Vec<u64>,
    exchanges: u32,
    recording: Duration,
}

impl Maker<'_> {
    fn tick(&mut self) {
        let after = self.head;
        self.block.number += 1;
        (0..self.shape.writes).for_each(|_| self.write());
        (0..self.shape.transactions).for_each(|_| self.reassign());
        (0..self.shape.gets).for_each(|_| self.get());
        if self.rng.random_bool(self.shape.searches) {
            let shipment = self.rng.random_range(0..self.shape.recipe.shipments);
            let search = self.freight.search_for(shipment, &mut self.rng);
            let reply = Reply::Search { position: self.head, entities: vec![], next_page: None };
            self.record(Call::Search { search, limit: 100, page: None, at: At::Recent }, reply);
        }
        let started = Stopwatch::now();
        for (part, entries) in (0..).zip(&mut self.due) {
            let buckets = Buckets::part(part, self.shape.subscribers);
            self.recorder.delivery(&Delivery {
                subscriber: part.into(),
                region: Region(0),
                received: self.now + Duration::from_millis(60),
                filter: &KeyFilter { buckets, ..KeyFilter::default() },
                after,
                entries,
                through: self.head,
            });
        }
        self.recording += started.elapsed();
        self.due.iter_mut().for_each(Vec::clear);
    }

    fn record(&mut self, call: Call, reply: Reply) {
        let mut bookmark = Bookmark::at(ClusterId(1), self.head);
        let carried = Bookmark::at(ClusterId(1), self.head.previous());
        if reply == (Reply::Write { position: None }) {
            bookmark = carried.clone();
            bookmark.cover(self.block);
        }
        self.now = self.now + Duration::from_micros(10);
        let (response, started) = (CallResponse { reply, bookmark }, Stopwatch::now());
        self.recorder.exchange(&Exchange {
            client: self.exchanges % 9_750,
            region: Region(0),
            sent: self.now,
            answered: self.now + Duration::from_millis(50),
            call: &call,
            bookmark: Some(&carried),
            result: Ok(&response),
            closing: false,
        });
        self.recording += started.elapsed();
        self.exchanges += 1;
    }

    fn commit(&mut self, mut writes: Vec<(Key, Changes)>) -> Option<IdempotencyKey> {
        self.head += 1;
        let (position, client) = (self.head, format!("depot-{}", self.head.0 % 9_750));
        let id = RequestId { client: client.into(), sequence: position.0 / 9_750 };
        writes.sort_by(|a, b| a.0.cmp(&b.0));
        for (entity, changes) in writes {
            let due = &mut self.due[usize::from(Bucket::of(&entity).part(self.shape.subscribers))];
            if due.last().is_none_or(|entry| entry.position < position) {
                due.push(Entry {
                    position,
                    origin: Region(0),
                    id: Some(id.clone()),
                    writes: vec![],
                });
            }
            let entry = due.last_mut().expect("there is one at this position");
            entry.writes.push(Write { entity, removed: false, changes });
        }
        Some(IdempotencyKey::new(id, 0))
    }

    fn state(&mut self, shipment: u64) -> &mut EntityState {
        self.states.entry(shipment).or_insert_with(|| {
            let imported = self.freight.get(&EntityKind::Shipment.numbered(shipment).key());
            let mut state = EntityState::default();
            apply(&mut state, &imported.unwrap_or_default(), Position::ZERO);
            state
        })
    }

    fn write(&mut self) {
        let shipment = self.popularity.draw(&mut self.rng);
        let count = self.rng.random_range(1..=self.shape.most_attributes);
        let entity = EntityKind::Shipment.numbered(shipment).key();
        let changes = self.freight.update(EntityKind::Shipment, count, &mut self.rng);
        let idempotency_key = self.commit(vec![(entity.clone(), changes.clone())]);
        let (position, ack) = (self.head, self.shape.ack);
        if shipment.is_multiple_of(READ_ONE_IN) {
            apply(self.state(shipment), &changes, position);
        }
        let position = (ack == Ack::Global).then_some(position);
        self.record(
            Call::Write { idempotency_key, entity, changes, ack },
            Reply::Write { position },
        );
    }

    fn get(&mut self) {
        let shipment = self.popularity.draw(&mut self.rng) / READ_ONE_IN * READ_ONE_IN;
        let key = EntityKind::Shipment.numbered(shipment).key();
        let entities = vec![(key.clone(), self.state(shipment).clone())];
        let call = Call::Read { entities: vec![(key, Selection::All)], at: At::Recent };
        self.record(call, Reply::Read { position: self.head, entities });
    }

    /// Moves a container to the next of its own sixteen slots, which is always free.
    fn reassign(&mut self) {
        let number = self.rng.random_range(0..self.slots.len());
        let old = self.slots[number];
        self.slots[number] = old / 16 * 16 + (old + 1) % 16;
        let [old, new] =
            [old, self.slots[number]].map(|slot| EntityKind::Slot.numbered(slot).key());
        let container = EntityKind::Container.numbered(number as u64).key();
        let edits = [
            (&container, "slot", Some(&new)),
            (&new, "holder", Some(&container)),
            (&old, "holder", None),
        ];
        let read = |(entity, name, _): &(&Key, &str, _)| Read {
            entity: (*entity).clone(),
            attributes: Selection::only([*name]),
            position: self.head,
        };
        let intent = |(entity, name, value): &(&Key, &str, Option<&Key>)| WriteIntent {
            target: WriteTarget::Key((*entity).clone()),
            remove: false,
            edits: vec![(
                (*name).into(),
                value.map_or(Edit::Remove, |it| Edit::Set(it.clone().into())),
            )],
        };
        let transaction = Transaction {
            reads: edits[..2].iter().map(read).collect(),
            conditions: Vec::new(),
            writes: edits.iter().map(intent).collect(),
            ..Default::default()
        };
        let writes = edits.map(|(entity, name, value)| {
            (entity.clone(), [(name, value.map(|it| ValueRef::String(it)))].into_iter().collect())
        });
        let idempotency_key = self.commit(writes.into());
        let outcome = Outcome::Committed { position: self.head };
        self.record(Call::Transact { idempotency_key, transaction }, Reply::Transact(outcome));
    }
}

fn apply(state: &mut EntityState, changes: &Changes, version: Position) {
    for (name, value) in changes.iter() {
        state.cells.retain(|cell| cell.attribute != name);
        let value = value.map(ValueRef::to_owned);
        state.cells.push(Cell { attribute: name.into(), version, value });
    }
}

fn make(shape: &Shape, freight: &Freight, path: &Path) -> std::io::Result<()> {
    let spool = Spool::create(path, EntitySample::ALL)?;
    let mut maker = Maker {
        shape,
        freight,
        popularity: Zipfian::new(shape.recipe.shipments, 0.9).expect("there are shipments"),
        rng: Pcg64Mcg::seed_from_u64(1),
        recorder: spool.recorder(),
        now: Instant::ZERO,
        head: Position(1),
        block: BlockId::default(),
        due: vec![Vec::new(); shape.subscribers.into()],
        states: UnorderedMap::default(),
        slots: (0..shape.recipe.containers).map(|number| freight.first_slot(number)).collect(),
        exchanges: 0,
        recording: Duration::ZERO,
    };
    (0..shape.ticks).for_each(|_| maker.tick());
    let each = maker.recording / maker.exchanges;
    println!("{} exchanges; recording took {each:?} for each, with its events", maker.exchanges);
    drop(maker);
    spool.finish()
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let usage = "usage: scale record|check peak|cut FILE NUMBER";
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [verb, shape, path, number] = &arguments[..] else { return Err(usage.into()) };
    let (mut shape, path) = (Shape::named(shape).ok_or(usage)?, Path::new(path));
    let data = Data(Freight::new(shape.recipe)?);
    if verb == "record" {
        shape.ticks = shape.ticks * number.parse::<u64>()? / 100;
        return Ok(make(&shape, &data.0, path)?);
    }
    let started = Stopwatch::now();
    let setup = Setup {
        cluster: ClusterId(1),
        imported: &data,
        attributes: &Attributes::freight(),
        exclusive: &[],
        destroyed: &[],
        sample: EntitySample::ALL,
        entity_bytes: 1_000,
    };
    let folder = path.parent().ok_or(usage)?;
    let room =
        CheckResources { folder, threads: number.parse()?, consumes_spool: true, shares: None };
    let report = check(path, &setup, &Mesh::alone(), &room)?;
    println!("{:?}\nchecked {:?}", report.breach_counts, report.checked);
    println!("unchecked {}, in {:.1?} all told", report.unchecked.total(), started.elapsed());
    Ok(())
}
