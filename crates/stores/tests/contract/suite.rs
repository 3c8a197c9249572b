//! What every kind of store must do, checked against a slow model on random input.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use meridian_model::query::{Query, QueryError};
use meridian_model::{Entry, FoldNumber, Position, Region, StoreKind, ValueRef, Write, limits};
use meridian_protocol::records::Watermark;
use meridian_stores::{Chunk, QueryMeter, StoreError, Tuning};
use rand::RngExt;

use crate::compare::{ModelComparison, oldest};
use crate::disk::StoreDisk;
use crate::harness::{StoreHarness, chunks};
use crate::traffic::{BUCKETS, RandomFeed};

macro_rules! contract {
    ($($name:ident: $kind:ident),* $(,)?) => {$(
        mod $name {
            crate::suite::contract!(@tests $kind:
                answers_at_every_kept_position,
                an_entity_larger_than_a_page_is_like_any_other,
                resumes_from_a_real_disk,
                resumes_after_a_failure_at_every_step,
                answers_while_it_applies_and_saves,
                a_checkpoint_makes_a_twin,
                a_broken_restore_is_never_served,
                a_malformed_checkpoint_is_refused,
                an_idle_store_saves_its_mark,
                refuses_what_it_cannot_answer,
                a_digest_shows_progress_and_can_be_called_off,
                #[should_panic(expected = "neither skip nor repeat")] will_not_skip,
                #[should_panic(expected = "neither skip nor repeat")] will_not_repeat
            );
        }
    )*};
    (@tests $kind:ident: $($(#[$attribute:meta])? $test:ident),*) => {$(
        #[test]
        $(#[$attribute])?
        fn $test() {
            crate::suite::$test(meridian_model::StoreKind::$kind);
        }
    )*};
}

pub(crate) use contract;

type ContractResult = Result<(), StoreError>;

pub(crate) fn answers_at_every_kept_position(kind: StoreKind) {
    for seed in 0..4 {
        let mut rig = StoreHarness::new(kind, seed);
        let store = rig.open(&StoreDisk::fallible());
        for fold in [5, 60, 250] {
            rig.follow(&*store, fold).unwrap();
            rig.examine(&*store, 1);
        }
    }
}

pub(crate) fn an_entity_larger_than_a_page_is_like_any_other(kind: StoreKind) {
    let (mut rig, disk) = (StoreHarness::new(kind, 40), StoreDisk::real());
    let entity =
        std::iter::repeat_with(|| rig.traffic.key()).find(|key| BUCKETS.holds(key)).unwrap();
    let value = "x".repeat(limits::PAGE_BYTES / 10);
    // It grows, loses some attributes, is removed, and grows again.
    for nth in 0..40 {
        let value = (nth % 7 != 6).then_some(ValueRef::String(&value));
        let changes = [(format!("part{}", nth % 17), value)].into_iter().collect();
        let writes = vec![Write { entity: entity.clone(), removed: nth == 22, changes }];
        let mut batch = rig.traffic.empty_batch(1);
        batch.entries =
            vec![Entry { position: batch.through, origin: Region(0), id: None, writes }];
        rig.model.feed.push(batch);
    }
    let store = rig.open(&disk);
    rig.follow(&*store, 40).unwrap();
    rig.examine(&*store, 3);
    store.save().unwrap();
    let other = StoreDisk::real();
    let twin = rig.open(&other);
    chunks(&*store, || ()).1.iter().for_each(|chunk| twin.restore(chunk).unwrap());
    rig.follow(&*twin, 60).unwrap();
    rig.examine(&*twin, 13);
}

pub(crate) fn resumes_from_a_real_disk(kind: StoreKind) {
    for seed in 4..6 {
        let (mut rig, disk) = (StoreHarness::new(kind, seed), StoreDisk::real());
        let mut saved = Watermark::default();
        for fold in [2, 4, 30, 100, 200, 300] {
            let store = rig.open(&disk);
            assert_eq!((store.applied(), store.saved()), (saved, saved));
            rig.examine(&*store, 29);
            rig.follow(&*store, fold).unwrap();
            rig.apply(&*store, 1).unwrap();
            rig.examine(&*store, 29);
            saved = store.saved();
        }
    }
}

pub(crate) fn resumes_after_a_failure_at_every_step(kind: StoreKind) {
    const FOLDS: u64 = 110;
    for step in 0.. {
        let (mut rig, disk) = (StoreHarness::new(kind, 7), StoreDisk::fallible());
        disk.fail_after(step);
        let marks = match rig.try_open(&disk) {
            Ok(store) if rig.follow(&*store, FOLDS).is_ok() => return assert!(step > 10),
            Ok(store) => [store.saved(), store.applied()],
            Err(_) => [Watermark::default(); 2],
        };
        disk.mend();
        let store = rig.open(&disk);
        assert!(marks.contains(&store.applied()), "{:?} after step {step}", store.applied());
        rig.examine(&*store, 61);
        rig.follow(&*store, marks[1].fold.0 + 5).unwrap();
        rig.examine(&*store, 61);
    }
}

pub(crate) fn answers_while_it_applies_and_saves(kind: StoreKind) {
    let (mut rig, disk) = (StoreHarness::new(kind, 9), StoreDisk::real());
    let store = rig.open(&disk);
    rig.follow(&*store, 10).unwrap();
    // All at one log time, so that the position being examined cannot expire meanwhile.
    rig.grow(300);
    let time = rig.model.feed[9].time;
    rig.model.feed[10..].iter_mut().for_each(|batch| batch.time = time);
    let (model, is_over) = (&rig.model, AtomicBool::new(false));
    std::thread::scope(|threads| {
        threads.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                store.save().unwrap();
            }
        });
        let examiner = threads.spawn(|| {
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
        let results = [applier.join(), examiner.join()];
        is_over.store(true, Ordering::Relaxed);
        assert!(results.iter().all(Result::is_ok));
    });
    drop(store);
    rig.examine(&*rig.open(&disk), 97);
}

pub(crate) fn a_checkpoint_makes_a_twin(kind: StoreKind) {
    for (seed, disk) in [
        (10, StoreDisk::fallible as fn() -> StoreDisk),
        (11, StoreDisk::fallible),
        (13, StoreDisk::real),
    ] {
        let (mut rig, disks) = (StoreHarness::new(kind, seed), [disk(), disk()]);
        let [source, twin] = [rig.open(&disks[0]), rig.open(&disks[1])];
        rig.follow(&*twin, 20).unwrap();
        rig.apply(&*twin, 2).unwrap();
        rig.follow(&*source, 120).unwrap();
        rig.apply(&*source, 2).unwrap();
        let saved = source.saved().fold;
        let go_on = || rig.follow(&*source, (source.applied().fold.0 + 3).min(200)).unwrap();
        let (fold, chunks) = chunks(&*source, go_on);
        assert!((saved..=FoldNumber(122)).contains(&fold));
        assert!(chunks.len() > 3, "chunks are bounded");

        // A transfer that is given up half way does no harm to the next.
        let attempts = chunks[..chunks.len() / 2].iter().chain(&chunks);
        attempts.for_each(|chunk| twin.restore(chunk).unwrap());
        assert_eq!([twin.applied(), twin.saved()], [rig.model.mark(fold); 2]);
        rig.examine(&*twin, 31);
        drop(twin);
        let twin = rig.open(&disks[1]);
        assert_eq!(twin.applied().fold, fold);

        [&source, &twin].into_iter().for_each(|store| rig.follow(&**store, 200).unwrap());
        rig.examine(&*twin, 31);
        // Pages of a search may come from different copies, so they must agree on its order.
        for _ in 0..20 {
            let query = Query::Search { search: rig.traffic.search(), after: None, limit: 100 };
            let at = source.applied().position;
            assert_eq!(twin.answer(at, &query), source.answer(at, &query));
        }
    }
}

pub(crate) fn a_broken_restore_is_never_served(kind: StoreKind) {
    let mut rig = StoreHarness::new(kind, 15);
    let (source, before) = (rig.open(&StoreDisk::fallible()), StoreDisk::fallible());
    rig.follow(&*source, 40).unwrap();
    let (fold, chunks) = chunks(&*source, || ());
    let old = rig.open(&before);
    rig.follow(&*old, 15).unwrap();
    let marks = [Watermark::default(), old.saved(), rig.model.mark(fold)];
    for step in 0.. {
        let disk = before.copy();
        let store = rig.open(&disk);
        disk.fail_after(step);
        let outcome: ContractResult = chunks.iter().try_for_each(|chunk| {
            store.restore(chunk)?;
            let at = store.applied().position;
            if !chunk.last && store.answer(at, &Query::digest(at)).is_ok() {
                assert_eq!(store.applied(), old.saved(), "only its old self may answer");
            }
            Ok(())
        });
        drop(store);
        disk.mend();
        let store = rig.open(&disk);
        assert!(marks.contains(&store.applied()));
        rig.examine(&*store, 53);
        rig.follow(&*store, 45).unwrap();
        rig.examine(&*store, 53);
        if outcome.is_ok() {
            return assert!(step > 2);
        }
    }
}

pub(crate) fn a_malformed_checkpoint_is_refused(kind: StoreKind) {
    let mut rig = StoreHarness::new(kind, 17);
    let [source, twin] = [(); 2].map(|()| rig.open(&StoreDisk::fallible()));
    rig.follow(&*source, 30).unwrap();
    let (_, chunks) = chunks(&*source, || ());
    let restore =
        |chunks: &[Chunk]| -> ContractResult { chunks.iter().try_for_each(|it| twin.restore(it)) };
    for _ in 0..30 {
        let mut spoiled = chunks.clone();
        let victim = rig.traffic.rng.random_range(1..chunks.len() - 1);
        let mut data = chunks[victim].data.to_vec();
        let byte = rig.traffic.rng.random_range(0..data.len());
        data[byte] ^= 1;
        match byte % 3 {
            0 => spoiled[victim].data = data.into(),
            1 => spoiled[victim].last = true,
            _ => drop(spoiled.remove(victim)),
        }
        assert_eq!(restore(&spoiled), Err(StoreError::BadCheckpoint));
    }
    restore(&chunks).unwrap();
    rig.examine(&*twin, 17);
}

pub(crate) fn an_idle_store_saves_its_mark(kind: StoreKind) {
    for disk in [StoreDisk::fallible(), StoreDisk::real()] {
        let mut rig = StoreHarness::new(kind, 18);
        rig.grow(10);
        rig.model.feed.extend((0..200).map(|_| rig.traffic.empty_batch(0)));
        let store = rig.open(&disk);
        rig.follow(&*store, 210).unwrap();
        let saved = store.saved();
        let time = |fold: FoldNumber| rig.model.feed[fold.0 as usize - 1].time;
        let slack = Tuning::tiny().save_every + Duration::from_secs(1);
        assert!(time(FoldNumber(210)) - time(saved.fold) <= slack);
        drop(store);
        let store = rig.open(&disk);
        assert_eq!(store.applied(), saved);
        rig.examine(&*store, 7);
    }
}

pub(crate) fn refuses_what_it_cannot_answer(kind: StoreKind) {
    let mut rig = StoreHarness::new(kind, 20);
    let store = rig.open(&StoreDisk::fallible());
    rig.follow(&*store, 200).unwrap();
    let (oldest, newest) = (oldest(&*store), store.applied().position);
    let digest = |at| store.answer(at, &Query::digest(at));
    assert_eq!(digest(newest.next()), Err(QueryError::Unavailable.into()));
    if kind != StoreKind::Archive {
        assert!(oldest > Position::ZERO, "only the archive keeps everything");
        assert_eq!(digest(oldest.previous()), Err(QueryError::TooOld { oldest, newest }.into()));
    }
    let foreign = match kind {
        StoreKind::Kv | StoreKind::Archive => {
            Query::Search { search: rig.traffic.search(), after: None, limit: 1 }
        }
        StoreKind::Index | StoreKind::Stream => Query::Get(Vec::new()),
    };
    assert_eq!(store.answer(newest, &foreign), Err(QueryError::Unsupported.into()));
}

pub(crate) fn a_digest_shows_progress_and_can_be_called_off(kind: StoreKind) {
    let mut rig = StoreHarness::new(kind, 21);
    let store = rig.open(&StoreDisk::fallible());
    rig.follow(&*store, 200).unwrap();
    let (query_meter, query) = (QueryMeter::default(), Query::digest(oldest(&*store)));
    let digest = || store.answer_under(&query_meter, store.applied().position, &query);
    digest().unwrap();
    assert!((30..100).contains(&query_meter.percent()), "{}", query_meter.percent());
    query_meter.abandon();
    assert_eq!(digest(), Err(QueryError::Unavailable.into()));
}

fn apply_after_five(kind: StoreKind, fold: usize) {
    let mut rig = StoreHarness::new(kind, 22);
    let store = rig.open(&StoreDisk::fallible());
    rig.grow(7);
    rig.follow(&*store, 5).unwrap();
    store.apply(FoldNumber(fold as u64), &rig.model.feed[fold - 1..fold]).unwrap();
}

pub(crate) fn will_not_skip(kind: StoreKind) {
    apply_after_five(kind, 7);
}

pub(crate) fn will_not_repeat(kind: StoreKind) {
    apply_after_five(kind, 5);
}
