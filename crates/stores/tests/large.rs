//! Nothing limits an entity's size, so no store may need all of one in memory, or do work in
//! proportion to its size for a query about a part. Nor may any write take much more memory than
//! its size.
//!
//! The tests limit the whole process's heap, so they have a file of their own and run one at a
//! time.

mod common;

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use meridian_model::query::QueryBudget::{self, Heavy, Light, Unlimited};
use meridian_model::query::{KeyFilter, Query, QueryAnswer, QueryError, Search};
use meridian_model::{
    Buckets, Changes, Key, KeyScope, LogTime, Name, Position, Selection, StoreKind, ValueRef,
    Write, limits,
};
use meridian_stores::{AnswerError, Medium, QueryMeter, Store, Tuning};

use crate::common::{first_entity, get_all};

#[global_allocator]
static HEAP: cap::Cap<std::alloc::System> = cap::Cap::new(std::alloc::System, 160 << 20);

static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

/// Each has the largest value that there can be.
const ATTRIBUTES: usize = 200;

fn open(folder: &Path) -> Arc<dyn Store> {
    open_with(StoreKind::Kv, Tuning::within(64 << 20), folder)
}

fn open_as(kind: StoreKind, folder: &Path) -> Arc<dyn Store> {
    open_with(kind, Tuning::within(16 << 20), folder)
}

/// The store keeps no old versions, so every compaction collects garbage.
fn open_with(kind: StoreKind, tuning: Tuning, folder: &Path) -> Arc<dyn Store> {
    let (retention, removals) = Default::default();
    let tuning = Tuning { retention, removals, ..tuning };
    meridian_stores::open(&common::spec(kind, tuning), Medium::Folder(folder)).unwrap()
}

fn write(store: &dyn Store, attribute: &str, value: &[u8]) {
    change(store, [(attribute, Some(ValueRef::Bytes(value)))].into_iter().collect());
}

fn change(store: &dyn Store, changes: Changes) {
    fold(store, [vec![Write { entity: "whale".into(), removed: false, changes }]]);
}

/// Each item is the writes of one entry.
fn fold(store: &dyn Store, entries: impl IntoIterator<Item = Vec<Write>>) {
    let entries = Vec::from_iter(entries);
    let through = store.applied().position + entries.len() as u64;
    common::apply(store, LogTime::ZERO + Duration::from_millis(through.0), entries).unwrap();
    common::save_if_due(store);
}

/// The whale's attributes, a page at a time.
fn count_by_scanning(store: &dyn Store) -> usize {
    let (mut count, mut after_attribute) = (0, None::<Name>);
    loop {
        let (filter, after) =
            (KeyFilter::default(), after_attribute.is_some().then(|| "whale".into()));
        let scan = Query::Scan { filter, after, after_attribute, limit: 1 };
        let page = store.answer(store.applied().position, &scan);
        let Ok(QueryAnswer::Scanned { entities, partial, .. }) = page else { panic!("{page:?}") };
        count += entities[0].1.cells.len();
        after_attribute = entities[0].1.cells.last().map(|cell| cell.attribute.clone());
        if !partial {
            return count;
        }
    }
}

/// The answer, and the work that it took.
fn within(
    budget: QueryBudget,
    store: &dyn Store,
    query: &Query,
) -> (Result<QueryAnswer, AnswerError>, u64) {
    let meter = QueryMeter::new(budget);
    (store.answer_under(&meter, store.applied().position, query), meter.spent())
}

/// Sets or removes a thousand attributes of the whale.
fn widen(store: &dyn Store, batch: usize, value: Option<ValueRef<'_>>) {
    change(store, (1_000 * batch..).take(1_000).map(|nth| (format!("a{nth}"), value)).collect());
}

#[test]
fn reading_a_few_attributes_costs_the_same_however_many_others_there_are() {
    let (_guard, folder) = (ONE_AT_A_TIME.lock(), tempfile::tempdir().unwrap());
    let store = open(folder.path());
    let some = ("whale".into(), Selection::only(["a7", "a5000", "absent"]));
    let costs = [0..20, 20..200].map(|batches| {
        batches.for_each(|batch| widen(&*store, batch, Some(ValueRef::Integer(1))));
        let (answer, work) = within(Light, &*store, &Query::Get(vec![some.clone()]));
        assert!(
            matches!(answer, Ok(QueryAnswer::Entities { entities, .. }) if entities[0].cells.len() == 2)
        );
        work
    });
    assert_eq!(costs[0], costs[1]);

    // Emptying it makes it readable again at once, and whole.
    let whole = get_all("whale");
    assert_eq!(within(Unlimited, &*store, &whole).0, Err(QueryError::TooLarge.into()));
    (1..200).for_each(|batch| widen(&*store, batch, None));
    let entity = first_entity(&*store, store.applied().position, &whole);
    assert_eq!(entity.cells.iter().filter(|cell| cell.value.is_some()).count(), 1_000);
}

#[test]
fn every_kind_of_query_stops_at_its_budget_and_a_larger_one_changes_no_answer() {
    let _guard = ONE_AT_A_TIME.lock();
    let (entity, limit, after) = (Key::from("whale"), limits::PAGE, Position::ZERO);
    let absent = Selection::only((0..30).map(|nth| format!("absent{nth}")));
    let repeated = Query::Get(vec![(entity.clone(), absent); 100]);
    let nowhere = KeyFilter { buckets: Buckets::part(0, 4_096), ..KeyFilter::default() };
    let key_scope = KeyScope::Prefixes(["elsewhere/".into()].into());
    let search = Search { text: "fish".into(), key_scope, ..Search::default() };
    let scan = common::scan(nowhere, limit);
    for (kind, queries) in [
        (StoreKind::Kv, vec![repeated.clone(), scan]),
        (StoreKind::Archive, vec![repeated, Query::History { entity, after: None, limit }]),
        (StoreKind::Index, vec![Query::Search { search, after: None, limit }]),
        (StoreKind::Stream, vec![Query::Events { filter: KeyFilter::default(), after, limit }]),
    ] {
        let folder = tempfile::tempdir().unwrap();
        let store = open_as(kind, folder.path());
        (0..20).for_each(|batch| widen(&*store, batch, Some(ValueRef::Integer(1))));
        fold(&*store, (0..20).map(|entry| describe(1_000 * entry, "fish")));
        for query in queries {
            let [light, heavy, unlimited] =
                [Light, Heavy, Unlimited].map(|it| within(it, &*store, &query).0);
            assert_eq!(light, Err(QueryError::OverBudget(Light).into()), "in the {kind}");
            assert!(heavy.is_ok() && heavy == unlimited, "in the {kind}");
        }
    }
}

#[test]
fn a_get_is_charged_for_the_later_writes_that_it_steps_over() {
    let (_guard, folder) = (ONE_AT_A_TIME.lock(), tempfile::tempdir().unwrap());
    let tuning = Tuning { save_every: Duration::MAX, ..Tuning::default() };
    let spec = common::spec(StoreKind::Kv, tuning);
    let store = meridian_stores::open(&spec, Medium::Folder(folder.path())).unwrap();
    let write = |nth| vec![common::set("hot", "n", ValueRef::Integer(nth))];
    fold(&*store, (1..=50_000).map(write));
    let get = get_all("hot");
    let ask = |budget| store.answer_under(&QueryMeter::new(budget), Position(7), &get);
    assert_eq!(ask(Light), Err(QueryError::OverBudget(Light).into()));
    let Ok(QueryAnswer::Entities { entities, .. }) = ask(QueryBudget::Medium) else {
        panic!("no answer")
    };
    assert_eq!(entities[0].value("n"), Some(&7.into()));
}

#[test]
fn the_archive_digests_an_entity_in_parts_and_agrees_with_the_key_value_store() {
    let _guard = ONE_AT_A_TIME.lock();
    let states = [StoreKind::Kv, StoreKind::Archive].map(|kind| {
        let folder = tempfile::tempdir().unwrap();
        let store = open_as(kind, folder.path());
        (0..200).for_each(|batch| widen(&*store, batch, Some(ValueRef::Integer(1))));
        (50..60).for_each(|batch| widen(&*store, batch, None));
        match within(Unlimited, &*store, &Query::digest(Position::ZERO)).0 {
            Ok(QueryAnswer::Digest(digest)) => digest.state.unwrap(),
            other => panic!("{other:?} is no digest"),
        }
    });
    assert_eq!(states[0], states[1]);
}

/// Gives a thousand entities the same description.
fn describe(first: usize, text: &str) -> Vec<Write> {
    let write = |nth| common::set(&format!("e{nth:06}"), "description", ValueRef::String(text));
    (first..first + 1_000).map(write).collect()
}

fn hits(store: &dyn Store, word: &str) -> usize {
    let query = Query::Search { search: common::by_text(word), after: None, limit: 2_000 };
    match store.answer(store.applied().position, &query) {
        Ok(QueryAnswer::Hits { hits, .. }) => hits.len(),
        other => panic!("{other:?} does not answer a search"),
    }
}

#[test]
fn one_fold_of_text_that_is_copied_to_many_entities_is_indexed_in_little_memory() {
    let (_guard, folder) = (ONE_AT_A_TIME.lock(), tempfile::tempdir().unwrap());
    let store = open_as(StoreKind::Index, folder.path());
    fold(&*store, (0..6).map(|_| describe(0, &"a ".repeat(1_000))));
    assert_eq!(hits(&*store, "a"), 1_000);
}

/// The pages of its words are more than the heap can hold, so some must be saved before it ends.
#[test]
fn one_fold_of_distinct_words_is_indexed_in_little_memory() {
    index_new_words(48);
}

/// A stripe refuses writes once 32 MiB wait for a block, and one fold takes them all.
#[test]
fn the_largest_possible_fold_of_distinct_words_is_indexed_in_little_memory() {
    index_new_words(215);
}

/// One fold gives each entity 25,000 words of its own.
fn index_new_words(entities: u32) {
    let (_guard, folder) = (ONE_AT_A_TIME.lock(), tempfile::tempdir().unwrap());
    let store = open_as(StoreKind::Index, folder.path());
    fold(&*store, (0..entities).map(new_words));
    assert_eq!(["0", "abcde", "ffffff"].map(|word| hits(&*store, word)), [1, 1, 0]);
}

fn new_words(entity: u32) -> Vec<Write> {
    let text = String::from_iter((0..25_000).map(|nth| format!("{:x} ", 25_000 * entity + nth)));
    vec![common::set(&entity.to_string(), "description", ValueRef::String(&text))]
}

#[test]
fn a_search_is_paged_all_through_a_fold_that_is_larger_than_memory() {
    let (_guard, folder) = (ONE_AT_A_TIME.lock(), tempfile::tempdir().unwrap());
    let spec = common::spec(StoreKind::Index, Tuning::within(16 << 20));
    let store = meridian_stores::open(&spec, Medium::Folder(folder.path())).unwrap();
    fold(&*store, [describe(0, "fish")]);
    let (search, after) = (common::by_text("fish"), Some("e000007".into()));
    let query = Query::Search { search, after, limit: 5 };
    let expected = store.answer(Position(1), &query);
    assert!(matches!(expected, Ok(QueryAnswer::Hits { more: true, .. })));
    std::thread::scope(|scope| {
        let entries = [describe(0, "crab")].into_iter().chain((0..48).map(new_words));
        let writer = scope.spawn(|| fold(&*store, entries));
        while !writer.is_finished() {
            assert_eq!(store.answer(Position(1), &query), expected);
        }
    });
    assert_eq!(store.answer(Position(1), &query), expected);
    assert_eq!(["fish", "crab", "abcde"].map(|word| hits(&*store, word)), [0, 1_000, 1]);
}

#[test]
fn an_entity_that_is_larger_than_memory_is_written_read_in_part_and_handed_on() {
    let (_guard, folder) = (ONE_AT_A_TIME.lock(), tempfile::tempdir().unwrap());
    let (store, value) = (open(folder.path()), vec![7; limits::VALUE_BYTES]);
    (0..ATTRIBUTES).for_each(|nth| write(&*store, &format!("a{nth}"), &value));
    store.save().unwrap();
    drop(store);
    // It has forgotten that the entity is large, and soon finds it hot.
    let store = open(folder.path());
    (0..100).for_each(|nth| write(&*store, "small", &[nth]));

    let ask = |query| store.answer(store.applied().position, &query);
    let get = |selection| Query::Get(vec![("whale".into(), selection)]);
    assert_eq!(ask(get(Selection::All)), Err(QueryError::TooLarge.into()));
    assert_eq!(count_by_scanning(&*store), ATTRIBUTES + 1);
    assert!(ask(Query::digest(Position::ZERO)).is_ok());
    let some = get(Selection::only(["a0", "small"]));
    let part = first_entity(&*store, store.applied().position, &some);
    let found = ["a0", "small"].map(|name| part.value(name).unwrap().as_ref());
    assert!(found == [ValueRef::Bytes(&value), ValueRef::Bytes(&[99])]);

    let mut checkpoint = store.checkpoint().unwrap().unwrap();
    while let chunk = checkpoint.next_chunk().unwrap()
        && !chunk.last
    {
        assert!(chunk.data.len() < 2 * limits::ANSWER_BYTES, "no frame could carry it");
    }
}

#[test]
fn an_entity_with_more_names_than_memory_gets_no_removed_one_back_from_a_compaction() {
    let (_guard, folder) = (ONE_AT_A_TIME.lock(), tempfile::tempdir().unwrap());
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
    let part = first_entity(&*store, store.applied().position, &get);
    for (nth, name) in names.iter().enumerate() {
        assert_eq!(part.value(name).is_some(), nth % 2 == 0, "{name}");
    }
}
