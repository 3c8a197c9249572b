//! Filters, sorts and counts, against a plain scan of the reference model.

use std::collections::BTreeMap;

use itertools::{Itertools, iproduct};
use meridian_model::query::{
    Filter, Hit, Query, QueryAnswer, QueryBudget, QueryError, Search, Sort,
};
use meridian_model::{Changes, Key, KeyScope, LogTime, Name, Position, Value, ValueRef, Write};
use meridian_stores::{AnswerError, QueryMeter, Store, Tuning};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::world::{INDEXED, IndexWorld, ORDERED, ask, digest, ordered_spec};
use super::{IndexCopy, tuned};
use crate::common;

/// The world's numbers are all small and whole.
fn comparable(value: &Value) -> (u8, i64, &[u8]) {
    match value {
        Value::Integer(number) => (0, *number, &[]),
        Value::Float(number) => (0, *number as i64, &[]),
        Value::String(text) => (1, 0, text.as_bytes()),
        Value::Boolean(flag) => (2, i64::from(*flag), &[]),
        Value::Bytes(bytes) => (3, 0, bytes),
    }
}

fn passes(value: &Value, filter: &Filter) -> bool {
    let value = comparable(value);
    let mut alike = filter.operands().iter().map(comparable).filter(|it| it.0 == value.0);
    alike.any(|operand| match filter {
        Filter::AnyOf(_) => value == operand,
        Filter::LessThan(_) => value < operand,
        Filter::AtMost(_) => value <= operand,
        Filter::GreaterThan(_) => value > operand,
        Filter::AtLeast(_) => value >= operand,
    })
}

fn scan(world: &IndexWorld, at: Position, search: &Search) -> Vec<Key> {
    let mut hits = Vec::from_iter(world.reference.matching(at, search).filter(|(.., cells)| {
        let is_passed = |(name, it): &(Name, _)| cells.get(name).is_some_and(|own| passes(own, it));
        search.filters.iter().all(is_passed)
    }));
    if let Some(Sort { attribute, descending }) = &search.sort {
        if search.equals.is_empty() && search.filters.is_empty() && search.text.is_empty() {
            hits.retain(|(.., cells)| cells.contains_key(attribute));
        }
        hits.sort_by(|a, b| {
            let [first, second] = [a, b].map(|hit| hit.2.get(attribute).map(comparable));
            let order = if *descending { second.cmp(&first) } else { first.cmp(&second) };
            first.is_none().cmp(&second.is_none()).then(order).then(a.1.cmp(b.1))
        });
    }
    hits.into_iter().map(|(_, key, _)| key.clone()).collect()
}

fn draw(world: &mut IndexWorld) -> Search {
    let mut search = if world.rng.random_bool(0.3) { world.search() } else { Search::default() };
    for _ in 0..world.rng.random_range(0..3) {
        let bounds = [Filter::LessThan, Filter::AtMost, Filter::GreaterThan, Filter::AtLeast];
        let bound = bounds.get(world.rng.random_range(0..6));
        let name = *if bound.is_some() { ORDERED } else { INDEXED }.choose(&mut world.rng).unwrap();
        let filter = match bound {
            Some(bound) => bound(world.value(name)),
            None => Filter::AnyOf((0..3).map(|_| world.value(name)).collect()),
        };
        search.filters.push((name.into(), filter));
    }
    if search == Search::default() || world.rng.random_bool(0.6) {
        let attribute = Name::from(*ORDERED.choose(&mut world.rng).unwrap());
        search.sort = Some(Sort { attribute, descending: world.rng.random() });
    }
    if world.rng.random_bool(0.2) {
        search.key_scope = KeyScope::Prefixes(["thing/1".into()].into());
    }
    Search { count: world.rng.random(), ..search }
}

/// A client part of the way through the pages of one search.
struct SelectReader {
    at: Position,
    search: Search,
    after: Option<Hit>,
    expected: Vec<Key>,
    count: u64,
}

impl SelectReader {
    fn new(world: &mut IndexWorld, oldest: Position) -> Self {
        let (at, search) =
            (Position(world.rng.random_range(oldest.0..=world.end().0)), draw(world));
        let expected = scan(world, at, &search);
        let count = if search.count { expected.len() as u64 } else { 0 };
        Self { at, search, after: None, expected, count }
    }

    /// Checks the next page, and says whether there is another.
    fn next_page(&mut self, store: &dyn Store, limit: u32) -> Result<bool, QueryError> {
        let (search, after) = (Box::new(self.search.clone()), self.after.take());
        let answer = ask(store, self.at, &Query::Select { search, after, limit })?;
        let QueryAnswer::Selected { hits, more, count } = answer else { panic!("{answer:?}") };
        let page = Vec::from_iter(self.expected.drain(..self.expected.len().min(limit as usize)));
        let keys = Vec::from_iter(hits.iter().map(|hit| hit.key.clone()));
        let wanted = (page, !self.expected.is_empty(), self.count);
        assert_eq!((keys, more, count), wanted, "{:?} at {}", self.search, self.at);
        self.after = hits.last().cloned();
        Ok(more)
    }
}

/// Pages through 900 searches, from copies that apply, flush, crash and are re-seeded meanwhile.
fn churn(seed: u64, tunings: [Tuning; 3]) {
    let mut world = IndexWorld::with_spec(seed, [20, 300, 700][seed as usize % 3], ordered_spec);
    let (mut copies, mut readers) = (tunings.map(ordered_spec).map(IndexCopy::of), Vec::new());
    for _ in 0..150 {
        world.grow();
        copies.iter_mut().for_each(|copy| copy.step(&mut world));
        let (one, oldest) = (world.rng.random_range(0..3), world.ago(Tuning::tiny().retention));
        if world.rng.random_ratio(1, 40) {
            copies[one].seed_from(&copies[(one + 1) % 3]);
        }
        let store = &*copies[one].store;
        readers.extend((0..6).map(|_| SelectReader::new(&mut world, oldest)));
        readers.retain_mut(|reader| match reader.next_page(store, world.rng.random_range(1..90)) {
            Err(QueryError::TooOld { .. }) if reader.at < oldest => false,
            more => more.unwrap(),
        });
        if world.rng.random_ratio(1, 10) {
            assert_eq!(digest(store, oldest), Ok(world.reference.digest(oldest)), "seed {seed}");
        }
    }
}

#[test]
fn filtered_sorted_and_counted_pages_equal_a_scan() {
    let roomy = tuned(|index| index.layout = Tuning::default().index.layout);
    (0..9).for_each(|seed| churn(seed, [Tuning::tiny(), roomy, tuned(|it| it.flush_effort = 8)]));
}

#[test]
fn filtered_sorted_and_counted_pages_equal_a_scan_when_memory_overflows() {
    (9..12).for_each(|seed| {
        churn(seed, [0, 40, 200].map(|kb| tuned(|it| it.recent_bytes = kb << 10)))
    });
}

#[test]
fn a_flush_that_ends_during_a_select_loses_no_hit() {
    for (seed, recent_bytes) in [(1, 64 << 20), (2, 200 << 10)] {
        let tuning = tuned(|it| (it.recent_bytes, it.flush_effort) = (recent_bytes, 1 << 12));
        let (mut world, copy) =
            (IndexWorld::with_spec(seed, 300, ordered_spec), IndexCopy::of(ordered_spec(tuning)));
        // Until a store has applied a batch, feeding it imports again, and it answers nothing meanwhile.
        world.grow();
        world.feed(&*copy.store).unwrap();
        for _ in 0..40 {
            let now = world.end();
            let readers = Vec::from_iter((0..10).map(|_| SelectReader::new(&mut world, now)));
            (0..5).for_each(|_| world.grow());
            std::thread::scope(|scope| {
                scope.spawn(|| world.feed(&*copy.store).unwrap());
                for mut reader in readers {
                    while reader.next_page(&*copy.store, 100).unwrap() {}
                }
            });
        }
    }
}

/// Each is held, and has a size of its own.
fn many_things() -> IndexCopy {
    let copy = IndexCopy::of(ordered_spec(Tuning::default()));
    let thing = |number: i64| {
        let (size, tied) = (number * 7_919 % 100_003, number % 3);
        let cells =
            [("plain", Value::from(tied)), ("size", size.into()), ("status", "held".into())];
        let changes = cells.iter().map(|(name, value)| (name, Some(value.as_ref())));
        (Key::from(format!("thing/{number}")), Changes::from_iter(changes))
    };
    copy.store.import(&BTreeMap::from_iter((0..100_000).map(thing)), &0.into()).unwrap();
    copy
}

#[test]
fn a_warmed_up_copy_cuts_through_every_block_on_a_light_budget_at_the_first_try() {
    let (cold, warm) = (many_things().store, many_things().store);
    warm.save().unwrap();
    while warm.compact(None).unwrap() {}
    let filters = vec![("size".into(), Filter::AtLeast(50_000.into()))];
    let half = Search { filters, ..Search::default() };
    for search in [
        Search { count: true, ..half.clone() },
        Search { sort: Some(Sort::ascending("size")), ..half },
        Search { sort: Some(Sort::descending("plain")), ..Search::default() },
    ] {
        let query = Query::Select { search: search.into(), after: None, limit: 10 };
        let light = warm.answer_under(&QueryMeter::new(QueryBudget::Light), Position::ZERO, &query);
        assert_eq!(light.unwrap(), ask(&*cold, Position::ZERO, &query).unwrap());
    }
}

#[test]
fn the_first_sorted_hits_and_a_count_fit_a_light_budget_once_the_blocks_are_known() {
    let store = many_things().store;
    let held = Search { equals: vec![("status".into(), "held".into())], ..Search::default() };
    let ask_lightly = |search: Search| {
        let query = Query::Select { search: search.into(), after: None, limit: 10 };
        // The first run learns the spans, and the second the least keys.
        ask(&*store, Position::ZERO, &query).unwrap();
        let unlimited = ask(&*store, Position::ZERO, &query).unwrap();
        let light =
            store.answer_under(&QueryMeter::new(QueryBudget::Light), Position::ZERO, &query);
        light.map(|answer| assert_eq!(answer, unlimited))
    };
    for sort in [Sort::ascending("size"), Sort::descending("size"), Sort::descending("plain")] {
        ask_lightly(Search { sort: Some(sort), count: true, ..held.clone() }).unwrap();
    }
    let half = Search { filters: vec![("size".into(), Filter::AtLeast(50_000.into()))], ..held };
    let counted = ask_lightly(Search { count: true, ..half });
    assert!(matches!(counted, Err(AnswerError::Query(QueryError::OverBudget(_)))));
}

#[test]
fn a_sort_passes_over_unflushed_values_on_a_light_budget() {
    let store = IndexCopy::of(ordered_spec(Tuning::default())).store;
    let size = |number: i64| number * 7_919 % 100_003;
    let key = |number: i64| format!("thing/{number}");
    let write = |number| vec![common::set(&key(number), "plain", ValueRef::Integer(size(number)))];
    common::apply(&*store, LogTime::ZERO, (0..98_400).map(write)).unwrap();
    while store.compact(None).unwrap() {}

    let search = Search { sort: Some(Sort::ascending("plain")), ..Search::default() };
    let query = Query::Select { search: search.into(), after: None, limit: 1 };
    let meter = QueryMeter::new(QueryBudget::Light);
    let answer = store.answer_under(&meter, store.applied().position, &query).unwrap();
    let QueryAnswer::Selected { hits, .. } = answer else { panic!("{answer:?}") };
    assert_eq!(hits[0].key, key(0));
}

/// The world's runs of unflushed values are too short to have several fences.
#[test]
fn tied_and_overwritten_values_in_full_runs_equal_a_scan_at_every_position() {
    let (store, mut rng) = (many_things().store, Pcg64Mcg::seed_from_u64(1));
    store.save().unwrap();
    while store.compact(None).unwrap() {}
    let key = |number: i64| Key::from(format!("thing/{number}"));
    let mut things = BTreeMap::from_iter((0..100_000).map(|it| (key(it), (it % 3, true))));
    let mut states = Vec::new();
    for writes in [9_000, 9_000, 9_000, 70] {
        let write = |_| {
            let thing = key(rng.random_range(0..5_000) * 20);
            let (value, is_held) = things.get_mut(&thing).unwrap();
            (*value, *is_held) = (rng.random_range(-220..220).clamp(-200, 200), rng.random());
            let status = ValueRef::String(if *is_held { "held" } else { "free" });
            let cells = [("plain", Some(ValueRef::Integer(*value))), ("status", Some(status))];
            vec![Write { entity: thing, removed: false, changes: Changes::from_iter(cells) }]
        };
        common::apply(&*store, LogTime::ZERO, (0..writes).map(write)).unwrap();
        states.push((store.applied().position, things.clone()));
    }
    for ((at, things), sign, least) in iproduct!(&states, [1, -1], [-200, -199, 77, 200]) {
        let hits = things.iter().filter(|(_, (value, is_held))| *is_held && sign * value >= least);
        let hits = hits.sorted_by_key(|(_, (value, _))| sign * value).map(|it| it.0.clone());
        let bound = if sign == 1 { Filter::AtLeast } else { Filter::AtMost };
        let search = Search {
            equals: vec![("status".into(), "held".into())],
            filters: vec![("plain".into(), bound((sign * least).into()))],
            sort: Some(Sort { attribute: "plain".into(), descending: sign == -1 }),
            ..Search::default()
        };
        let mut reader =
            SelectReader { at: *at, search, after: None, expected: hits.collect(), count: 0 };
        let _ = (0..20).all(|_| reader.next_page(&*store, 7).unwrap());
    }
}
