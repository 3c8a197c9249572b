//! Nothing limits an entity's size, so the key-value store must never need all of one in memory.
//!
//! The tests limit the whole process's heap, so they have a file of their own and take turns.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use meridian_model::query::{Answer, Filter, Query, QueryError};
use meridian_model::{
    Attributes, Buckets, Changes, Entry, LogTime, Region, Selection, StoreKind, ValueRef, Write,
    limits,
};
use meridian_protocol::records::FeedBatch;
use meridian_stores::{AnswerError, Medium, Spec, Store, Tuning, Urge};

#[global_allocator]
static HEAP: cap::Cap<std::alloc::System> = cap::Cap::new(std::alloc::System, 160 << 20);

static TURNS: Mutex<()> = Mutex::new(());

/// Each has the largest value that there can be.
const ATTRIBUTES: usize = 200;

/// It keeps no old versions, so every merge sweeps.
fn open(folder: &Path) -> Arc<dyn Store> {
    let (retention, removals) = Default::default();
    let tuning = Tuning { retention, removals, ..Tuning::within(64 << 20) };
    let (kind, buckets, attributes) = (StoreKind::Kv, Buckets::ALL, Attributes::default());
    let spec = Spec { kind, buckets, attributes, tuning };
    meridian_stores::open(&spec, Medium::Folder(folder)).unwrap()
}

fn write(store: &dyn Store, attribute: &str, value: &[u8]) {
    change(store, [(attribute, Some(ValueRef::Bytes(value)))].into_iter().collect());
}

fn change(store: &dyn Store, changes: Changes) {
    let (applied, write) =
        (store.applied(), Write { entity: "whale".into(), removed: false, changes });
    let (after, through) = (applied.position, applied.position.next());
    let entries =
        vec![Entry { position: through, origin: Region(0), id: None, writes: vec![write] }];
    let time = LogTime::ZERO + Duration::from_millis(through.0);
    let batch = FeedBatch { after, through, time, entries, ..FeedBatch::default() };
    store.apply(applied.fold.next(), &[batch]).unwrap();
    if store.urge() >= Urge::Due {
        store.save().unwrap();
    }
}

#[test]
fn an_entity_that_is_larger_than_memory_is_written_read_in_part_and_handed_on() {
    let (_turn, folder) = (TURNS.lock(), tempfile::tempdir().unwrap());
    let (store, value) = (open(folder.path()), vec![7; limits::VALUE_BYTES]);
    (0..ATTRIBUTES).for_each(|nth| write(&*store, &format!("a{nth}"), &value));
    store.save().unwrap();
    drop(store);
    // It has forgotten that the entity is large, and soon finds it hot.
    let store = open(folder.path());
    (0..100).for_each(|nth| write(&*store, "small", &[nth]));

    let ask = |query| store.answer(store.applied().position, &query);
    let get = |selection| Query::Get(vec![("whale".into(), selection)]);
    let scan = Query::Scan { filter: Filter::default(), after: None, limit: 1 };
    for whole in [get(Selection::All), scan] {
        assert!(matches!(ask(whole), Err(AnswerError::Query(QueryError::TooLarge))));
    }
    let part = ask(get(Selection::Only(vec!["a0".into(), "small".into()])));
    let Ok(Answer::Entities { entities, .. }) = part else { panic!("a part can be read") };
    let found = ["a0", "small"].map(|name| entities[0].value(name).unwrap().as_ref());
    assert!(found == [ValueRef::Bytes(&value), ValueRef::Bytes(&[99])]);

    let mut checkpoint = store.checkpoint().unwrap().unwrap();
    while let chunk = checkpoint.next_chunk().unwrap()
        && !chunk.last
    {
        assert!(chunk.data.len() < 2 * limits::ANSWER_BYTES, "no frame could carry it");
    }
}

#[test]
fn so_is_one_with_more_names_than_memory_and_a_sweep_brings_none_of_them_back() {
    let (_turn, folder) = (TURNS.lock(), tempfile::tempdir().unwrap());
    let (store, name) = (open(folder.path()), |nth: usize| format!("{nth:0128}"));
    let set = |batch: usize, value| {
        let names = Vec::from_iter((1_000 * batch..).take(1_000).map(name));
        change(&*store, names.iter().map(|name| (name.as_str(), value)).collect());
    };
    // Each of the odd ones is removed soon after it is set.
    for batch in 0..1_000 {
        set(batch, Some(ValueRef::Integer(1)));
        if batch % 2 == 1 {
            set(batch, None);
        }
    }
    let names = Vec::from_iter((0..1_000).step_by(25).map(|batch| name(1_000 * batch).into()));
    let get = Query::Get(vec![("whale".into(), Selection::Only(names.clone()))]);
    let part = store.answer(store.applied().position, &get);
    let Ok(Answer::Entities { entities, .. }) = part else { panic!("a part can be read") };
    for (nth, name) in names.iter().enumerate() {
        assert_eq!(entities[0].value(name).is_some(), nth % 2 == 0, "{name}");
    }
}
