//! Nothing limits an entity's size, so the key-value store must never need all of one in memory.
//!
//! The test limits the whole process's heap, so it is alone in its file.

use meridian_model::query::{Answer, Filter, Query, QueryError};
use meridian_model::{
    Attributes, Buckets, Entry, Region, Selection, StoreKind, ValueRef, Write, limits,
};
use meridian_protocol::records::FeedBatch;
use meridian_stores::{AnswerError, Medium, Spec, Store, Tuning, Urge};

#[global_allocator]
static HEAP: cap::Cap<std::alloc::System> = cap::Cap::new(std::alloc::System, 160 << 20);

/// Each has the largest value that there can be.
const ATTRIBUTES: usize = 200;

fn write(store: &dyn Store, attribute: &str, value: &[u8]) {
    let changes = [(attribute, Some(ValueRef::Bytes(value)))].into_iter().collect();
    let (applied, write) =
        (store.applied(), Write { entity: "whale".into(), removed: false, changes });
    let (after, through) = (applied.position, applied.position.next());
    let entries =
        vec![Entry { position: through, origin: Region(0), id: None, writes: vec![write] }];
    let batch = FeedBatch { after, through, entries, ..FeedBatch::default() };
    store.apply(applied.fold.next(), &[batch]).unwrap();
    if store.urge() >= Urge::Due {
        store.save().unwrap();
    }
}

#[test]
fn an_entity_that_is_larger_than_memory_is_written_read_in_part_and_handed_on() {
    let (folder, tuning) = (tempfile::tempdir().unwrap(), Tuning::within(64 << 20));
    let (kind, buckets, attributes) = (StoreKind::Kv, Buckets::ALL, Attributes::default());
    let spec = Spec { kind, buckets, attributes, tuning };
    let open = || meridian_stores::open(&spec, Medium::Folder(folder.path())).unwrap();
    let (store, value) = (open(), vec![7; limits::VALUE_BYTES]);
    (0..ATTRIBUTES).for_each(|nth| write(&*store, &format!("a{nth}"), &value));
    store.save().unwrap();
    drop(store);
    // It has forgotten that the entity is large, and soon finds it hot.
    let store = open();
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
