//! A store that replays archives is like one that has followed the log.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use meridian_model::query::Query;
use meridian_model::{Buckets, FoldNumber, Position, StoreKind};
use meridian_stores::{
    BlobStore, Checkpoint, Chunk, Medium, MemoryDisk, Replay, SaveUrgency, Store, StoreError,
    StoreSpec,
};
use rand::RngExt;

use super::disk::StoreDisk;
use super::harness::{StoreHarness, chunks};
use super::traffic::BUCKETS;

macro_rules! contract {
    ($($name:ident: $kind:ident),* $(,)?) => {$(
        mod $name {
            super::replay::contract!(@tests $kind:
                equals_a_store_that_followed,
                gives_the_same_marks_as_following,
                goes_on_from_what_it_has_applied,
                resumes_after_a_failure_at_every_step,
                takes_over_from_a_restore_that_broke_off,
                refuses_chunks_that_do_not_follow
            );
        }
    )*};
    (@tests $kind:ident: $($test:ident),*) => {$(
        #[test]
        fn $test() {
            super::replay::$test(meridian_model::StoreKind::$kind);
        }
    )*};
}

pub(crate) use contract;

/// The shards of an archive that share the buckets of a store with this spec. Each has saved at folds of its own.
struct Archives(Vec<(Buckets, Arc<dyn Store>)>, StoreSpec);

impl Archives {
    /// The one that is furthest behind ends at `fold`.
    fn new(harness: &mut StoreHarness, shards: u16, fold: usize) -> Self {
        harness.grow(fold + 3 * usize::from(shards));
        if harness.kind == StoreKind::Stream {
            // An archive has no origin for an entry that has no time.
            let undated = harness.model.feed.iter().rfind(|batch| batch.date.is_none());
            let furthest = FoldNumber((fold + 3 * usize::from(shards - 1)) as u64);
            let expired =
                harness.model.position_ago(furthest, harness.spec().tuning.stream_retention);
            harness.unkept = undated.map_or(expired, |batch| batch.through.max(expired));
        }
        let all = (0..shards).map(|shard| (shard, Buckets::part(shard, shards)));
        let archive = |(shard, buckets): (u16, Buckets)| {
            let spec = StoreSpec { kind: StoreKind::Archive, buckets, ..harness.spec() };
            let store = meridian_stores::open(&spec, Medium::Memory(&MemoryDisk::default()));
            let store = store.unwrap();
            for mut batch in harness.model.feed[..fold + 3 * usize::from(shard)].iter().cloned() {
                if batch.import.is_some() {
                    store.import(&harness.model.dataset, &AtomicU64::default()).unwrap();
                }
                batch.entries.retain_mut(|entry| {
                    entry.writes.retain(|write| buckets.holds(&write.entity));
                    !entry.writes.is_empty()
                });
                store.apply(store.applied().fold.next(), &[batch]).unwrap();
                if harness.traffic.rng.random_bool(0.1) {
                    store.save().unwrap();
                }
            }
            store.save().unwrap();
            (Buckets { end: buckets.end.min(BUCKETS.end), ..buckets }, store)
        };
        Self(
            all.filter(|(_, buckets)| buckets.overlaps(BUCKETS)).map(archive).collect(),
            harness.spec(),
        )
    }

    fn begin(&self, staging: &MemoryDisk) -> Replay {
        let parts = Vec::from_iter(self.0.iter().map(|(buckets, _)| *buckets));
        Replay::new((self.1.kind.into(), self.1.regions.clone()), &parts, Arc::new(staging.clone()))
    }

    fn export(&self, part: usize, after: Position) -> Box<dyn Checkpoint> {
        let (buckets, archive) = &self.0[part];
        archive
            .replay_after(after, *buckets, self.1.kind.into())
            .unwrap()
            .expect("it has saved that far")
    }

    /// A part starts over whenever `breaks` says so.
    fn replay(
        &self,
        store: &dyn Store,
        mut breaks: impl FnMut() -> bool,
    ) -> Result<(), StoreError> {
        let (staging, from) = (MemoryDisk::default(), store.applied().position);
        let mut replay = self.begin(&staging);
        let mut exports = Vec::from_iter((0..self.0.len()).map(|part| self.export(part, from)));
        loop {
            let part = replay.wanted();
            if breaks() {
                exports[part] = self.export(part, store.applied().position);
            }
            if replay.take(store, &exports[part].next_chunk().unwrap())? {
                assert_eq!((store.saved(), staging.list("").unwrap().len()), (store.applied(), 0));
                return Ok(());
            }
            if store.save_urgency() >= SaveUrgency::Due {
                store.save()?;
            }
        }
    }
}

/// The model knows everything but the order of hits.
fn assert_like_a_follower(harness: &mut StoreHarness, store: &dyn Store, stride: usize) {
    harness.check(store, stride);
    if harness.kind == StoreKind::Index {
        let (follower, at) = (harness.open(&StoreDisk::fallible()), store.applied());
        harness.follow(&*follower, at.fold.0).unwrap();
        for _ in 0..20 {
            let search = Query::Search { search: harness.traffic.search(), after: None, limit: 99 };
            assert_eq!(store.answer(at.position, &search), follower.answer(at.position, &search));
        }
    }
}

pub(crate) fn equals_a_store_that_followed(kind: StoreKind) {
    for (seed, shards) in [(0, 1), (1, 1), (2, 2), (3, 3), (5, 7)] {
        let (mut harness, disk) = (StoreHarness::new(kind, seed), StoreDisk::real());
        let archives = Archives::new(&mut harness, shards, 200);
        let (store, rng) = (harness.open(&disk), &mut harness.traffic.rng);
        archives.replay(&*store, || rng.random_bool(0.05)).unwrap();
        drop(store);
        let store = harness.open(&disk);
        assert_eq!(store.applied().fold, FoldNumber(200));
        assert_like_a_follower(&mut harness, &*store, 3);
        harness.follow(&*store, 260).unwrap();
        assert_like_a_follower(&mut harness, &*store, 11);
    }
}

pub(crate) fn gives_the_same_marks_as_following(kind: StoreKind) {
    super::traffic::with_marks(|| equals_a_store_that_followed(kind));
}

pub(crate) fn goes_on_from_what_it_has_applied(kind: StoreKind) {
    // The import is fold 4.
    for (followed, archived) in [(0, 0), (0, 2), (2, 4), (4, 4), (4, 90), (60, 90)] {
        let mut harness = StoreHarness::new(kind, 11);
        let archives = Archives::new(&mut harness, 2, archived);
        let store = harness.open(&StoreDisk::fallible());
        harness.follow(&*store, followed).unwrap();
        archives.replay(&*store, || false).unwrap();
        assert_eq!(store.applied().fold, FoldNumber(archived as u64));
        harness.follow(&*store, archived as u64 + 10).unwrap();
        assert_like_a_follower(&mut harness, &*store, 7);
    }
}

pub(crate) fn resumes_after_a_failure_at_every_step(kind: StoreKind) {
    let mut harness = StoreHarness::new(kind, 7);
    let (archives, mut resumed_at) = (Archives::new(&mut harness, 2, 40), Vec::new());
    for step in 0.. {
        let disk = StoreDisk::fallible();
        disk.fail_after(step);
        if harness.try_open(&disk).and_then(|it| archives.replay(&*it, || false)).is_ok() {
            break;
        }
        disk.repair();
        let store = harness.open(&disk);
        resumed_at.extend(store.applied().destination().map(|_| store.applied().position));
        archives.replay(&*store, || false).unwrap();
        assert_like_a_follower(&mut harness, &*store, 61);
    }
    resumed_at.dedup();
    assert!(resumed_at.len() >= 3, "it saves as it goes: {resumed_at:?}");
}

pub(crate) fn takes_over_from_a_restore_that_broke_off(kind: StoreKind) {
    for seed in [12, 13] {
        let mut harness = StoreHarness::new(kind, seed);
        let archives = Archives::new(&mut harness, 1, 80);
        let disks = [(); 2].map(|()| StoreDisk::fallible());
        let [sibling, store] = disks.each_ref().map(|disk| harness.open(disk));
        harness.follow(&*sibling, 70).unwrap();
        harness.follow(&*store, 20).unwrap();
        let (_, chunks) = chunks(&*sibling, || {});
        chunks[..chunks.len() - 1].iter().for_each(|chunk| store.restore(chunk).unwrap());
        archives.replay(&*store, || false).unwrap();
        assert_like_a_follower(&mut harness, &*store, 7);
    }
}

pub(crate) fn refuses_chunks_that_do_not_follow(kind: StoreKind) {
    let mut harness = StoreHarness::new(kind, 14);
    let archives = Archives::new(&mut harness, 2, 60);
    let store = harness.open(&StoreDisk::fallible());
    let first_two = |part, after| {
        let mut export = archives.export(part, Position(after));
        [(); 2].map(|()| export.next_chunk().unwrap())
    };
    let ([first, second], [of_other_buckets, _]) = (first_two(0, 0), first_two(1, 0));
    let [after_a_gap, _] = first_two(0, 9);
    let cut_short = Chunk { data: first.data.slice(1..), ..first.clone() };
    let ends_early = Chunk { last: true, ..first };
    for chunk in [second, of_other_buckets, after_a_gap, cut_short, ends_early] {
        let refusal = archives.begin(&MemoryDisk::default()).take(&*store, &chunk);
        assert_eq!(refusal, Err(StoreError::BadCheckpoint));
    }
    let (buckets, archive) = &archives.0[0];
    assert!(archive.replay_after(Position::ZERO, BUCKETS, kind.into()).unwrap().is_none());
    assert!(
        archive
            .replay_after(archive.saved().position.next(), *buckets, kind.into())
            .unwrap()
            .is_none()
    );
}
