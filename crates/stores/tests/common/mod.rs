//! Builders for specs, writes and batches, shared by this crate's tests.

#![allow(dead_code, reason = "each test program uses only some")]

use std::collections::BTreeSet;

use meridian_model::query::{EntityState, KeyFilter, Query, QueryAnswer, Search};
use meridian_model::{
    Attributes, Buckets, Changes, Entry, Key, LogTime, Name, Position, Region, Selection,
    StoreKind, Value, ValueRef, Write,
};
use meridian_protocol::records::FeedBatch;
use meridian_stores::{Checkpoint, SaveUrgency, Store, StoreError, StoreSpec, Tuning};

fn regions() -> Vec<Name> {
    ["east", "central", "west"].map(Name::from).into()
}

pub(crate) fn spec(kind: StoreKind, tuning: Tuning) -> StoreSpec {
    StoreSpec {
        purged_through: Default::default(),
        kind,
        buckets: Buckets::ALL,
        attributes: Attributes::freight(),
        regions: regions(),
        tuning,
    }
}

pub(crate) fn set(entity: &str, attribute: &str, value: ValueRef<'_>) -> Write {
    let changes = Changes::from_iter([(attribute, Some(value))]);
    Write { entity: entity.into(), removed: false, changes }
}

pub(crate) fn entry(position: Position, writes: Vec<Write>) -> Entry {
    Entry { position, origin: Region(0), id: None, writes: writes.into() }
}

/// Applies the next fold, which has an entry and a position for each item of `entries`.
pub(crate) fn apply(
    store: &dyn Store,
    time: LogTime,
    entries: impl IntoIterator<Item = Vec<Write>>,
) -> Result<(), StoreError> {
    let after = store.applied().position;
    let entries = Vec::from_iter((1..).zip(entries).map(|(nth, it)| entry(after + nth, it)));
    let through = after + entries.len() as u64;
    let batch = FeedBatch { after, through, time, entries, ..FeedBatch::default() };
    store.apply(store.applied().fold.next(), &[batch])
}

pub(crate) fn get_all(entity: &str) -> Query {
    Query::Get(vec![(Key::from(entity), Selection::All)])
}

/// The first entity in the answer to a get.
pub(crate) fn first_entity(store: &dyn Store, at: Position, get: &Query) -> EntityState {
    match store.answer(at, get) {
        Ok(QueryAnswer::Entities { mut entities, .. }) => entities.remove(0),
        other => panic!("{other:?} does not answer a get"),
    }
}

pub(crate) fn restore(store: &dyn Store, checkpoint: &mut dyn Checkpoint) {
    loop {
        let chunk = checkpoint.next_chunk().unwrap();
        store.restore(&chunk).unwrap();
        if chunk.last {
            return;
        }
    }
}

pub(crate) fn save_if_due(store: &dyn Store) {
    if store.save_urgency() >= SaveUrgency::Due {
        store.save().unwrap();
    }
}

pub(crate) fn scan(filter: KeyFilter, limit: u32) -> Query {
    Query::Scan { filter, after: None, after_attribute: None, limit }
}

pub(crate) fn by_text(text: &str) -> Search {
    Search { text: text.into(), ..Search::default() }
}

/// Whether an entity with these values and texts is a hit. It knows the words of ASCII with
/// `é`, `ö` and `ß`, and numbers that a float holds exactly.
pub(crate) fn is_hit<'a>(
    search: &Search,
    value: impl Fn(&str) -> Option<&'a Value>,
    texts: &BTreeSet<Name>,
) -> bool {
    let words = |text: &str| {
        let text = text.to_lowercase().replace('é', "e").replace('ö', "o").replace('ß', "ss");
        assert!(text.is_ascii(), "the words of {text:?} are not modelled");
        let words = text.split(|it: char| !it.is_ascii_alphanumeric()).filter(|it| !it.is_empty());
        Vec::from_iter(words.map(str::to_owned))
    };
    let as_float = |value: &Value| match value {
        Value::Integer(number) => Value::Float(*number as f64),
        other => other.clone(),
    };
    let texts = texts.iter().filter_map(|name| value(name)?.as_str());
    let known = Vec::from_iter(texts.flat_map(words));
    search.equals.iter().all(|(name, wanted)| value(name).map(as_float) == Some(as_float(wanted)))
        && words(&search.text).iter().all(|word| known.contains(word))
}
