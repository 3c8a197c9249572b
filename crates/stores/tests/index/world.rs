//! A random log that stresses an index, and the reference model that has applied it.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use meridian_model::query::{Ordinal, Query, QueryAnswer, QueryError, Search};
use meridian_model::{
    Attributes, Buckets, Changes, FoldNumber, Key, LogTime, Name, Position, StoreKind, Value, Write,
};
use meridian_protocol::records::FeedBatch;
use meridian_stores::{AnswerError, Store, StoreError, StoreSpec, Tuning};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::reference::ReferenceIndex;

pub(crate) const FOLD: Duration = Duration::from_millis(100);

pub(crate) const ORDERED: [&str; 3] = ["size", "title", "plain"];
pub(crate) const INDEXED: [&str; 3] = ["status", "size", "title"];
const TEXT: [&str; 3] = ["title", "notes", "label"];
const NAMES: [&str; 6] = ["status", "size", "title", "notes", "label", "plain"];

pub(crate) fn spec(tuning: Tuning) -> StoreSpec {
    let (indexed, text) = (INDEXED.map(Name::from).into(), TEXT.map(Name::from).into());
    let attributes = Attributes { indexed, text, ..Attributes::default() };
    StoreSpec {
        purged_through: Default::default(),
        kind: StoreKind::Index,
        buckets: Buckets::ALL,
        attributes,
        regions: Vec::new(),
        tuning,
    }
}

pub(crate) fn ordered_spec(tuning: Tuning) -> StoreSpec {
    let mut spec = spec(tuning);
    spec.attributes.ordered = ORDERED.map(Name::from).into();
    spec
}

pub(crate) struct IndexWorld {
    pub(crate) rng: Pcg64Mcg,
    pub(crate) reference: ReferenceIndex,
    pub(crate) log: Vec<FeedBatch>,
    imported: BTreeMap<Key, Changes>,
    entities: u32,
}

impl IndexWorld {
    /// Half of the entities are imported, and the rest appear as they are written.
    pub(crate) fn new(seed: u64, entities: u32) -> Self {
        Self::with_spec(seed, entities, spec)
    }

    pub(crate) fn with_spec(seed: u64, entities: u32, spec: fn(Tuning) -> StoreSpec) -> Self {
        let (rng, reference) =
            (Pcg64Mcg::seed_from_u64(seed), ReferenceIndex::new(spec(Tuning::tiny()).attributes));
        let mut world =
            Self { rng, reference, log: Vec::new(), imported: BTreeMap::new(), entities };
        let imported = (0..entities).step_by(2).map(|number| (key(number), world.changes(0.0)));
        world.imported = imported.filter(|(_, changes)| !changes.is_empty()).collect();
        for (entity, changes) in world.imported.clone() {
            world.reference.write(Position::ZERO, &Write { entity, removed: false, changes });
        }
        world
    }

    pub(crate) fn end(&self) -> Position {
        self.log.last().map_or(Position::ZERO, |batch| batch.through)
    }

    /// Where the log was this long ago.
    pub(crate) fn ago(&self, span: Duration) -> Position {
        let fold = self.log.len().checked_sub(span.div_duration_f64(FOLD).round() as usize);
        fold.map_or(Position::ZERO, |fold| self.log[fold].after)
    }

    pub(crate) fn grow(&mut self) {
        let (after, mut entries) = (self.end(), Vec::new());
        let mut position = after;
        for _ in 0..self.rng.random_range(0..12) {
            position += self.rng.random_range(1..3);
            let writes = (0..self.rng.random_range(1..3)).map(|_| self.write());
            let writes: BTreeMap<_, _> =
                writes.map(|write| (write.entity.clone(), write)).collect();
            writes.values().for_each(|write| self.reference.write(position, write));
            let writes = writes.into_values().collect();
            entries.push(crate::common::entry(position, writes));
        }
        let through = position + self.rng.random_range(1..3);
        let time = LogTime::ZERO + FOLD * self.log.len() as u32;
        self.log.push(FeedBatch { after, through, time, entries, ..FeedBatch::default() });
    }

    pub(crate) fn feed(&self, store: &dyn Store) -> Result<(), StoreError> {
        let applied = store.applied().fold;
        if applied == FoldNumber::ZERO {
            store.import(&self.imported, &AtomicU64::new(0))?;
        }
        store.apply(applied.next(), &self.log[applied.0 as usize..])
    }

    pub(crate) fn search(&mut self) -> Search {
        let terms = self.rng.random_range(1..=3);
        let conditions = self.rng.random_range(0..=terms);
        let names: Vec<&str> = INDEXED.sample(&mut self.rng, conditions).copied().collect();
        let equals = names.into_iter().map(|name| (name.into(), self.value(name))).collect();
        Search { equals, text: self.phrase(terms - conditions), ..Default::default() }
    }

    fn write(&mut self) -> Write {
        let among = if self.rng.random_bool(0.3) { 4 } else { self.entities };
        let entity = key(self.rng.random_range(0..among));
        Write { entity, removed: self.rng.random_bool(0.08), changes: self.changes(0.15) }
    }

    fn changes(&mut self, removals: f64) -> Changes {
        let mut values = Vec::new();
        for name in NAMES {
            if self.rng.random_bool(0.5) {
                values.push((name, (!self.rng.random_bool(removals)).then(|| self.value(name))));
            }
        }
        values.iter().map(|(name, value)| (name, value.as_ref().map(Value::as_ref))).collect()
    }

    pub(crate) fn value(&mut self, name: &str) -> Value {
        match (name, self.rng.random_range(0..12)) {
            ("status", choice) => ["loaded", "Loaded", ""][choice % 3].into(),
            ("size", 0) => 0.0.into(),
            ("size", 1) => (-0.0).into(),
            ("size", 2) => false.into(),
            ("size", 3) => "0".into(),
            ("size", 4) => Value::Bytes("0".into()),
            ("size", 5) => self.long_word().into(),
            ("size", 6) => f64::from(self.rng.random_range(0..20)).into(),
            ("size", _) => self.rng.random_range(0..20i64).into(),
            (_, 0) => Value::Bytes("fish".into()),
            (_, choice) => self.phrase(choice % 4).into(),
        }
    }

    fn phrase(&mut self, words: usize) -> String {
        let word = |_| match self.rng.random_range(0..40) {
            0 => self.long_word(),
            1..10 => format!("rare{}", self.rng.random_range(0..60)),
            _ => (*["fish", "FISH", "fishes", "Größe", "GROSSE"].choose(&mut self.rng).unwrap())
                .into(),
        };
        (0..words).map(word).collect::<Vec<_>>().join(", ")
    }

    /// They differ only at the end.
    fn long_word(&mut self) -> String {
        format!("{}{}", "w".repeat(300), self.rng.random_range(0..3))
    }
}

fn key(number: u32) -> Key {
    match number % 50 {
        49 => format!("{}{number}", "é".repeat(250)).into(),
        48 => format!("{}{number}", "è".repeat(250)).into(),
        _ => format!("thing/{number}").into(),
    }
}

/// One page, and whether there is another.
pub(crate) fn page(
    store: &dyn Store,
    at: Position,
    search: &Search,
    after: Option<Key>,
    limit: u32,
) -> Result<(Vec<(Ordinal, Key)>, bool), QueryError> {
    match ask(store, at, &Query::Search { search: search.clone(), after, limit })? {
        QueryAnswer::Hits { hits, more } => Ok((hits, more)),
        other => panic!("a search was answered with {other:?}"),
    }
}

pub(crate) fn digest(store: &dyn Store, at: Position) -> Result<u64, QueryError> {
    match ask(store, at, &Query::digest(at))? {
        QueryAnswer::Digest(digest) => Ok(digest.terms.unwrap()),
        other => panic!("a digest was answered with {other:?}"),
    }
}

pub(crate) fn ask(
    store: &dyn Store,
    at: Position,
    query: &Query,
) -> Result<QueryAnswer, QueryError> {
    store.answer(at, query).map_err(|error| match error {
        AnswerError::Query(error) => error,
        AnswerError::Store(error) => panic!("{error}"),
    })
}
