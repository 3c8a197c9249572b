//! What every kind of store must do, checked against a slow model on random input.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use meridian_model::query::{Query, QueryError};
use meridian_model::{Entry, FoldNumber, Position, Region, StoreKind, ValueRef, Write, limits};
use meridian_protocol::records::Watermark;
use meridian_stores::{Chunk, QueryMeter, StoreError, Tuning};
use rand::RngExt;

use super::compare::{ModelComparison, oldest};
use super::disk::StoreDisk;
use super::harness::{StoreHarness, chunks};
use super::traffic::{BUCKETS, RandomFeed, with_marks};

macro_rules! contract {
    ($($name:ident: $kind:ident),* $(,)?) => {$(
        mod $name {
            super::suite::contract!(@tests $kind:
                answers_at_every_retained_position,
                an_entity_larger_than_a_page_is_like_any_other,
                late_writes_lose_through_saves_compactions_and_restarts,
                marks_outlast_crashes_and_checkpoints,
                resumes_from_a_real_disk,
                resumes_after_a_failure_at_every_step,
                answers_while_it_applies_and_saves,
                a_checkpoint_makes_an_equal_copy,
                a_broken_restore_is_never_served,
                a_malformed_checkpoint_is_refused,
                an_idle_store_saves_its_watermark,
                refuses_what_it_cannot_answer,
                a_digest_reports_progress_and_can_be_cancelled,
                #[should_panic(expected = "neither skip nor repeat")] will_not_skip,
                #[should_panic(expected = "neither skip nor repeat")] will_not_skip_a_fold_number,
                #[should_panic(expected = "neither skip nor repeat")] will_not_skip_the_first_fold,
                #[should_panic(expected = "neither skip nor repeat")] will_not_repeat
            );
        }
    )*};
    (@tests $kind:ident: $($(#[$attribute:meta])? $test:ident),*) => {$(
        #[test]
        $(#[$attribute])?
        fn $test() {
            super::suite::$test(meridian_model::StoreKind::$kind);
        }
    )*};
}

pub(crate) use contract;

pub(crate) fn answers_at_every_retained_position(kind: StoreKind) {
    for seed in 0..4 {
        let mut harness = StoreHarness::new(kind, seed);
        let store = harness.open(&StoreDisk::fallible());
        for fold in [5, 60, 250] {
            harness.follow(&*store, fold).unwrap();
            harness.check(&*store, 1);
        }
    }
}

pub(crate) fn late_writes_lose_through_saves_compactions_and_restarts(kind: StoreKind) {
    for seed in 100..106 {
        with_marks(|| {
            let mut harness = StoreHarness::new(kind, seed);
            let disk = if seed % 2 == 0 { StoreDisk::real() } else { StoreDisk::fallible() };
            for fold in [40, 150, 300, 500] {
                let store = harness.open(&disk);
                harness.follow(&*store, fold).unwrap();
                harness.check(&*store, 17);
            }
        });
    }
}

pub(crate) fn marks_outlast_crashes_and_checkpoints(kind: StoreKind) {
    with_marks(|| {
        resumes_after_a_failure_at_every_step(kind);
        a_checkpoint_makes_an_equal_copy(kind);
    });
}

pub(crate) fn an_entity_larger_than_a_page_is_like_any_other(kind: StoreKind) {
    let (mut harness, disk) = (StoreHarness::new(kind, 40), StoreDisk::real());
    let entity =
        std::iter::repeat_with(|| harness.traffic.key()).find(|key| BUCKETS.holds(key)).unwrap();
    let value = "x".repeat(limits::PAGE_BYTES / 10);
    // It grows, loses some attributes, is removed, and grows again.
    for nth in 0..40 {
        let value = (nth % 7 != 6).then_some(ValueRef::String(&value));
        let changes = [(format!("part{}", nth % 17), value)].into_iter().collect();
        let writes = vec![Write { entity: entity.clone(), removed: nth == 22, changes }];
        let mut batch = harness.traffic.empty_batch(1);
        batch.entries = vec![Entry {
            position: batch.through,
            origin: Region(0),
            id: None,
            writes: writes.into(),
        }];
        harness.model.feed.push(batch);
    }
    let store = harness.open(&disk);
    harness.follow(&*store, 40).unwrap();
    harness.check(&*store, 3);
    store.save().unwrap();
    let other = StoreDisk::real();
    let replica = harness.open(&other);
    chunks(&*store, || ()).1.iter().for_each(|chunk| replica.restore(chunk).unwrap());
    harness.follow(&*replica, 60).unwrap();
    harness.check(&*replica, 13);
}

pub(crate) fn resumes_from_a_real_disk(kind: StoreKind) {
    for seed in 4..6 {
        let (mut harness, disk) = (StoreHarness::new(kind, seed), StoreDisk::real());
        let mut saved = Watermark::default();
        for fold in [2, 4, 30, 100, 200, 300] {
            let store = harness.open(&disk);
            assert_eq!((store.applied(), store.saved()), (saved, saved));
            harness.check(&*store, 29);
            harness.follow(&*store, fold).unwrap();
            harness.apply(&*store, 1).unwrap();
            harness.check(&*store, 29);
            saved = store.saved();
        }
    }
}

pub(crate) fn resumes_after_a_failure_at_every_step(kind: StoreKind) {
    const FOLDS: u64 = 110;
    for step in 0.. {
        let (mut harness, disk) = (StoreHarness::new(kind, 7), StoreDisk::fallible());
        disk.fail_after(step);
        let marks = match harness.try_open(&disk) {
            Ok(store) if harness.follow(&*store, FOLDS).is_ok() => return assert!(step > 10),
            Ok(store) => [store.saved(), store.applied()],
            Err(_) => [Watermark::default(); 2],
        };
        disk.repair();
        let store = harness.open(&disk);
        assert!(marks.contains(&store.applied()), "{:?} after step {step}", store.applied());
        harness.check(&*store, 61);
        harness.follow(&*store, marks[1].fold.0 + 5).unwrap();
        harness.check(&*store, 61);
    }
}

pub(crate) fn answers_while_it_applies_and_saves(kind: StoreKind) {
    let (mut harness, disk) = (StoreHarness::new(kind, 9), StoreDisk::real());
    let store = harness.open(&disk);
    harness.follow(&*store, 10).unwrap();
    // All at one log time, so that the position being examined cannot expire meanwhile.
    harness.grow(300);
    let time = harness.model.feed[9].time;
    harness.model.feed[10..].iter_mut().for_each(|batch| batch.time = time);
    let (model, is_over) = (&harness.model, AtomicBool::new(false));
    std::thread::scope(|threads| {
        threads.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                store.save().unwrap();
            }
        });
        let checker = threads.spawn(|| {
            let mut traffic = RandomFeed::new(0);
            while store.applied().fold < FoldNumber(300) {
                let (at, oldest) = (store.applied().position, Position::ZERO);
                ModelComparison { kind, store: &*store, model, traffic: &mut traffic, oldest, at }
                    .run();
            }
        });
        let applier = threads.spawn(|| {
            for (batch, fold) in model.feed.chunks(1).zip(1..).skip(10) {
                store.apply(FoldNumber(fold), batch).unwrap();
                // Stays within reach of the saver, so that many saves are cut between batches.
                while FoldNumber(fold) - store.saved().fold > 8 {
                    std::thread::yield_now();
                }
            }
        });
        let results = [applier.join(), checker.join()];
        is_over.store(true, Ordering::Relaxed);
        assert!(results.iter().all(Result::is_ok));
    });
    drop(store);
    harness.check(&*harness.open(&disk), 97);
}

pub(crate) fn a_checkpoint_makes_an_equal_copy(kind: StoreKind) {
    let [fallible, real] = [StoreDisk::fallible, StoreDisk::real];
    for (seed, disk) in [(10, fallible), (11, fallible), (13, real)] {
        let (mut harness, disks) = (StoreHarness::new(kind, seed), [disk(), disk()]);
        let [source, replica] = [harness.open(&disks[0]), harness.open(&disks[1])];
        harness.follow(&*replica, 20).unwrap();
        harness.apply(&*replica, 2).unwrap();
        harness.follow(&*source, 120).unwrap();
        harness.apply(&*source, 2).unwrap();
        let saved = source.saved().fold;
        let go_on = || harness.follow(&*source, (source.applied().fold.0 + 3).min(200)).unwrap();
        let (fold, chunks) = chunks(&*source, go_on);
        assert!((saved..=FoldNumber(122)).contains(&fold));
        assert!(chunks.len() > 3, "chunks are bounded");

        // A transfer that is given up half way does no harm to the next.
        let attempts = chunks[..chunks.len() / 2].iter().chain(&chunks);
        attempts.for_each(|chunk| replica.restore(chunk).unwrap());
        assert_eq!([replica.applied(), replica.saved()], [harness.model.mark(fold); 2]);
        harness.check(&*replica, 31);
        drop(replica);
        let replica = harness.open(&disks[1]);
        assert_eq!(replica.applied().fold, fold);

        [&source, &replica].into_iter().for_each(|store| harness.follow(&**store, 200).unwrap());
        harness.check(&*replica, 31);
        // Pages of a search may come from different copies, so they must agree on its order.
        for _ in 0..20 {
            let query = Query::Search { search: harness.traffic.search(), after: None, limit: 100 };
            let at = source.applied().position;
            assert_eq!(replica.answer(at, &query), source.answer(at, &query));
        }
    }
}

pub(crate) fn a_broken_restore_is_never_served(kind: StoreKind) {
    let mut harness = StoreHarness::new(kind, 15);
    let (source, before) = (harness.open(&StoreDisk::fallible()), StoreDisk::fallible());
    harness.follow(&*source, 40).unwrap();
    let (fold, chunks) = chunks(&*source, || ());
    let old = harness.open(&before);
    harness.follow(&*old, 15).unwrap();
    let marks = [Watermark::default(), old.saved(), harness.model.mark(fold)];
    for step in 0.. {
        let disk = before.copy();
        let store = harness.open(&disk);
        disk.fail_after(step);
        let outcome: Result<(), StoreError> = chunks.iter().try_for_each(|chunk| {
            store.restore(chunk)?;
            let at = store.applied().position;
            if !chunk.last && store.answer(at, &Query::digest(at)).is_ok() {
                assert_eq!(store.applied(), old.saved(), "only its old self may answer");
            }
            Ok(())
        });
        drop(store);
        disk.repair();
        let store = harness.open(&disk);
        assert!(marks.contains(&store.applied()));
        harness.check(&*store, 53);
        harness.follow(&*store, 45).unwrap();
        harness.check(&*store, 53);
        if outcome.is_ok() {
            return assert!(step > 2);
        }
    }
}

pub(crate) fn a_malformed_checkpoint_is_refused(kind: StoreKind) {
    let mut harness = StoreHarness::new(kind, 17);
    let [source, replica] = [(); 2].map(|()| harness.open(&StoreDisk::fallible()));
    harness.follow(&*source, 30).unwrap();
    let (_, chunks) = chunks(&*source, || ());
    let restore = |chunks: &[Chunk]| chunks.iter().try_for_each(|it| replica.restore(it));
    for _ in 0..30 {
        let mut corrupted = chunks.clone();
        let victim = harness.traffic.rng.random_range(1..chunks.len() - 1);
        let mut data = chunks[victim].data.to_vec();
        let byte = harness.traffic.rng.random_range(0..data.len());
        data[byte] ^= 1;
        match byte % 3 {
            0 => corrupted[victim].data = data.into(),
            1 => corrupted[victim].last = true,
            _ => drop(corrupted.remove(victim)),
        }
        assert_eq!(restore(&corrupted), Err(StoreError::BadCheckpoint));
    }
    restore(&chunks).unwrap();
    harness.check(&*replica, 17);
}

pub(crate) fn an_idle_store_saves_its_watermark(kind: StoreKind) {
    for disk in [StoreDisk::fallible(), StoreDisk::real()] {
        let mut harness = StoreHarness::new(kind, 18);
        harness.grow(10);
        harness.model.feed.extend((0..200).map(|_| harness.traffic.empty_batch(0)));
        let store = harness.open(&disk);
        harness.follow(&*store, 210).unwrap();
        let saved = store.saved();
        let time = |fold: FoldNumber| harness.model.feed[fold.0 as usize - 1].time;
        let slack = Tuning::tiny().save_every + Duration::from_secs(1);
        assert!(time(FoldNumber(210)) - time(saved.fold) <= slack);
        drop(store);
        let store = harness.open(&disk);
        assert_eq!(store.applied(), saved);
        harness.check(&*store, 7);
    }
}

pub(crate) fn refuses_what_it_cannot_answer(kind: StoreKind) {
    let mut harness = StoreHarness::new(kind, 20);
    let store = harness.open(&StoreDisk::fallible());
    harness.follow(&*store, 200).unwrap();
    let (oldest, newest) = (oldest(&*store), store.applied().position);
    let digest = |at| store.answer(at, &Query::digest(at));
    assert_eq!(digest(newest.next()), Err(QueryError::Unavailable.into()));
    if kind != StoreKind::Archive {
        assert!(oldest > Position::ZERO, "only the archive keeps everything");
        assert_eq!(digest(oldest.previous()), Err(QueryError::TooOld { oldest, newest }.into()));
    }
    let foreign = match kind {
        StoreKind::Kv | StoreKind::Archive => {
            Query::Search { search: harness.traffic.search(), after: None, limit: 1 }
        }
        StoreKind::Index | StoreKind::Stream => Query::Get(Vec::new()),
    };
    assert_eq!(store.answer(newest, &foreign), Err(QueryError::Unsupported.into()));
}

pub(crate) fn a_digest_reports_progress_and_can_be_cancelled(kind: StoreKind) {
    let mut harness = StoreHarness::new(kind, 21);
    let store = harness.open(&StoreDisk::fallible());
    harness.follow(&*store, 200).unwrap();
    let (meter, query) = (QueryMeter::default(), Query::digest(oldest(&*store)));
    let digest = || store.answer_under(&meter, store.applied().position, &query);
    digest().unwrap();
    assert!((30..100).contains(&meter.percent()), "{}", meter.percent());
    meter.abandon();
    assert_eq!(digest(), Err(QueryError::Unavailable.into()));
}

fn apply_after_five(kind: StoreKind, fold: usize) {
    let mut harness = StoreHarness::new(kind, 22);
    let store = harness.open(&StoreDisk::fallible());
    harness.grow(7);
    harness.follow(&*store, 5).unwrap();
    store.apply(FoldNumber(fold as u64), &harness.model.feed[fold - 1..fold]).unwrap();
}

pub(crate) fn will_not_skip(kind: StoreKind) {
    apply_after_five(kind, 7);
}

/// The batch's positions follow, so only its fold's number shows the skip.
fn skip_a_fold_after(kind: StoreKind, folds: usize) {
    let mut harness = StoreHarness::new(kind, 22);
    let store = harness.open(&StoreDisk::fallible());
    harness.grow(7);
    harness.follow(&*store, folds as u64).unwrap();
    store.apply(FoldNumber(folds as u64 + 2), &harness.model.feed[folds..=folds]).unwrap();
}

pub(crate) fn will_not_skip_a_fold_number(kind: StoreKind) {
    skip_a_fold_after(kind, 5);
}

pub(crate) fn will_not_skip_the_first_fold(kind: StoreKind) {
    skip_a_fold_after(kind, 0);
}

pub(crate) fn will_not_repeat(kind: StoreKind) {
    apply_after_five(kind, 5);
}
