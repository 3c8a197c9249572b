//! What the stream promises beyond the contract of every store: its bounds.

use std::fs;
use std::time::Duration;

use meridian_model::query::{KeyFilter, QueryBudget};
use meridian_model::{StoreKind, ValueRef, limits};
use rand::{Rng, SeedableRng};

use super::*;
use crate::{Medium, MemoryDisk, QueryMeter, Store, common};

fn open(medium: Medium<'_>, save_bytes: usize, stream_bytes: u64) -> Arc<dyn Store> {
    let stream_retention = Duration::from_secs(3_600);
    let tuning = Tuning { save_bytes, stream_bytes, stream_retention, ..Tuning::tiny() };
    crate::open(&common::spec(StoreKind::Stream, tuning), medium).unwrap()
}

/// Applies this many folds of one write each, whose values do not compress.
fn fill(store: &dyn Store, folds: u64, value_bytes: usize) {
    let mut value = vec![0; value_bytes];
    for _ in 0..folds {
        let position = store.applied().position.next();
        rand_pcg::Pcg64Mcg::seed_from_u64(position.0).fill_bytes(&mut value);
        let write = common::set(&format!("shipment/{position}"), "photo", ValueRef::Bytes(&value));
        common::apply(store, meridian_model::LogTime::ZERO, [vec![write]]).unwrap();
        common::save_if_due(store);
    }
}

fn events(store: &dyn Store, prefix: &str, after: u64) -> Result<(Vec<u64>, u64), AnswerError> {
    let filter = KeyFilter { prefix: prefix.into(), ..KeyFilter::default() };
    let query = Query::Events { filter, after: Position(after), limit: limits::PAGE };
    match store.answer(store.applied().position, &query)? {
        QueryAnswer::Events { entries, through } => {
            Ok((entries.iter().map(|entry| entry.position.0).collect(), through.0))
        }
        other => panic!("{other:?}"),
    }
}

/// Follows the stream from its oldest position, and returns how many entries it has.
fn kept(store: &dyn Store) -> u64 {
    let Err(AnswerError::Query(QueryError::TooOld { oldest, newest })) = events(store, "", 0)
    else {
        panic!("nothing was dropped")
    };
    assert!(events(store, "", oldest.0 - 1).is_err());
    let mut after = oldest.0;
    while after < newest.0 {
        let (positions, through) = events(store, "", after).unwrap();
        assert!(positions.into_iter().eq(after + 1..=through));
        after = through;
    }
    newest - oldest
}

#[test]
fn the_budget_of_bytes_holds_across_restarts() {
    let disk = MemoryDisk::default();
    for _ in 0..5 {
        let store = open(Medium::Memory(&disk), 8 << 10, 100_000);
        fill(&*store, 150, 1_000);
        assert!((90..100).contains(&kept(&*store)));
        assert!(disk.used_bytes() < 110_000);
    }
}

#[test]
fn a_real_disk_gets_its_space_back() {
    const BUDGET: u64 = 4_000_000;
    let folder = tempfile::tempdir().unwrap();
    let store = open(Medium::Folder(folder.path()), 128 << 10, BUDGET);
    fill(&*store, 3_000, 10_000);
    assert!((380..400).contains(&kept(&*store)));
    drop(store);
    let tables = fs::read_dir(folder.path().join("tables")).unwrap();
    let bytes: u64 = tables.map(|table| table.unwrap().metadata().unwrap().len()).sum();
    assert!(bytes < 2 * BUDGET, "{bytes} bytes are left of 30 million");
    assert!(kept(&*open(Medium::Folder(folder.path()), 128 << 10, BUDGET)) >= 380);
}

/// Larger budgets have one slot in a gateway, and one thread in a store, for all subscribers.
#[test]
fn a_subscriber_that_is_far_behind_needs_no_more_than_a_medium_budget() {
    let store = open(Medium::Memory(&MemoryDisk::default()), 8 << 10, u64::MAX);
    fill(&*store, 1_000, 2_000);
    fill(&*store, 20, 400_000);
    for (prefix, matches) in [("slot/", 0), ("shipment/", 1_020)] {
        let (mut after, mut found, mut pages) = (Position::ZERO, Vec::new(), 0);
        while after < store.applied().position {
            let filter = KeyFilter { prefix: prefix.into(), ..KeyFilter::default() };
            let query = Query::Events { filter, after, limit: limits::PAGE };
            let answer = store.answer_under(&QueryMeter::new(QueryBudget::Medium), after, &query);
            let Ok(QueryAnswer::Events { entries, through }) = answer else { panic!("{answer:?}") };
            found.extend(entries.iter().map(|entry| entry.position.0));
            assert!(through > after && found.last() <= Some(&through.0));
            (after, pages) = (through, pages + 1);
        }
        assert!(found.into_iter().eq(1..=matches));
        assert!((2..30).contains(&pages), "{pages} pages");
    }
}

#[test]
fn subscribers_that_share_the_buckets_share_the_cost_of_catching_up() {
    let store = open(Medium::Memory(&MemoryDisk::default()), 2 << 20, u64::MAX);
    fill(&*store, 4_000, 1_000);
    let work = |buckets| {
        let (meter, filter) =
            (QueryMeter::default(), KeyFilter { buckets, ..KeyFilter::default() });
        let (mut after, mut found) = (Position::ZERO, 0);
        while after < store.applied().position {
            let query = Query::Events { filter: filter.clone(), after, limit: limits::PAGE };
            let answer = store.answer_under(&meter, after, &query);
            let Ok(QueryAnswer::Events { entries, through }) = answer else { panic!("{answer:?}") };
            (after, found) = (through, found + entries.len());
        }
        (found, meter.spent())
    };
    let (_, alone) = work(Buckets::ALL);
    let (found, together): (Vec<_>, Vec<_>) = (0..64).map(|it| work(Buckets::part(it, 64))).unzip();
    assert_eq!(found.iter().sum::<usize>(), 4_000);
    assert!(together.iter().sum::<u64>() < 8 * alone);
}

#[test]
fn an_answer_is_bounded_in_bytes_and_never_empty_for_it() {
    let store = open(Medium::Memory(&MemoryDisk::default()), 8 << 10, u64::MAX);
    fill(&*store, 3, limits::VALUE_BYTES);
    assert_eq!(events(&*store, "", 0), Ok((vec![1], 1)));
}

#[test]
fn a_subscriber_that_is_ahead_is_not_sent_back() {
    let store = open(Medium::Memory(&MemoryDisk::default()), 8 << 10, u64::MAX);
    fill(&*store, 3, 10);
    assert_eq!(events(&*store, "", u64::MAX), Ok((vec![], u64::MAX)));
}

/// A backlog of ten times the stream's budget is merged, at 40 writes for each turn of a subscriber
/// that takes up to `per_turn` of them.
fn follow_a_merge(per_turn: usize) {
    let disk = MemoryDisk::default();
    let store = open(Medium::Memory(&disk), 8 << 10, 100_000);
    let mut after = 0;
    for _ in 0..25 {
        fill(&*store, 40, 1_000);
        let (page, _) = events(&*store, "", after).expect("the subscriber fell out");
        for position in page.into_iter().take(per_turn) {
            after += 1;
            assert_eq!(position, after);
        }
    }
}

#[test]
fn a_subscriber_that_is_as_fast_as_a_merge_follows_it_to_its_end() {
    follow_a_merge(40);
}

// Known issue: subscriber-falls-out-in-a-merge.
#[test]
#[should_panic(expected = "the subscriber fell out")]
fn so_does_one_that_is_half_as_fast() {
    follow_a_merge(20);
}
