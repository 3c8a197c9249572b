//! The index against its reference model.

mod ageing;
mod flushing;
mod overtaken;
mod reference;
mod selects;
mod world;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use meridian_model::query::{Ordinal, QueryError, Search};
use meridian_model::{Changes, FoldNumber, Key, KeyScope, LogTime, Position, ValueRef, Write};
use meridian_stores::{IndexTuning, Medium, MemoryDisk, Store, StoreSpec, Tuning, open};
use rand::RngExt;
use world::{IndexWorld, digest, page, spec};

use crate::common;

/// One copy of the shard, on a disk that fails now and then.
struct IndexCopy {
    disk: MemoryDisk,
    spec: StoreSpec,
    store: Arc<dyn Store>,
    /// Otherwise its applies must do all the flushing.
    compacts: bool,
}

impl IndexCopy {
    fn new(tuning: Tuning) -> Self {
        Self::of(spec(tuning))
    }

    fn of(spec: StoreSpec) -> Self {
        let disk = MemoryDisk::default();
        let store = open(&spec, Medium::Memory(&disk)).unwrap();
        Self { store, disk, spec, compacts: true }
    }

    fn crash(&mut self) {
        self.disk.repair();
        self.store = open(&self.spec, Medium::Memory(&self.disk)).unwrap();
    }

    /// Catches up with the log, after perhaps saving or crashing.
    fn step(&mut self, world: &mut IndexWorld) {
        match world.rng.random_range(0..30) {
            0 => self.crash(),
            1 => {
                self.disk.fail_after(world.rng.random_range(0..3));
                self.store.save().unwrap_err();
                self.crash();
            }
            2..8 => self.store.save().unwrap(),
            _ => {}
        }
        world.feed(&*self.store).unwrap();
        if self.compacts {
            self.store.compact(None).unwrap();
        }
    }

    fn seed_from(&self, sibling: &Self) {
        common::restore(&*self.store, &mut *sibling.store.checkpoint().unwrap().unwrap());
    }
}

/// A client part of the way through the pages of one search.
struct IndexReader {
    at: Position,
    search: Search,
    after: Option<Key>,
    expected: Vec<(Ordinal, Key)>,
}

impl IndexReader {
    fn new(world: &mut IndexWorld, oldest: Position) -> Self {
        let at = Position(world.rng.random_range(oldest.0..=world.end().0));
        let search = world.search();
        Self { at, expected: world.reference.search(at, &search), search, after: None }
    }

    /// Checks the next page, and says whether there is another.
    fn next_page(&mut self, store: &dyn Store, limit: u32) -> Result<bool, QueryError> {
        let (hits, more) = page(store, self.at, &self.search, self.after.clone(), limit)?;
        let expected: Vec<_> =
            self.expected.drain(..self.expected.len().min(limit as usize)).collect();
        let wanted = (&expected, !self.expected.is_empty());
        assert_eq!((&hits, more), wanted, "{:?} at {}", self.search, self.at);
        self.after = hits.last().map(|(_, key)| key.clone());
        Ok(more)
    }
}

/// Reads pages from three copies in turn, while each applies, saves, crashes and is re-seeded at
/// its own times. Positions younger than `kept` must be answered. Returns how many were not.
fn churn(seed: u64, tunings: [Tuning; 3], kept: Duration) -> usize {
    let mut world = IndexWorld::new(seed, [20, 300, 700][seed as usize % 3]);
    let mut copies = tunings.map(IndexCopy::new);
    copies[seed as usize / 3 % 3].compacts = false;
    let (mut readers, mut too_old) = (Vec::<IndexReader>::new(), 0);
    for _ in 0..200 {
        world.grow();
        copies.iter_mut().for_each(|copy| copy.step(&mut world));
        let one = world.rng.random_range(0..3);
        if world.rng.random_ratio(1, 40) {
            copies[one].seed_from(&copies[(one + 1) % 3]);
        }
        let (store, safe) = (&*copies[one].store, world.ago(kept));
        let mut may_refuse = |at: Position, error| {
            let is_gone = matches!(error, QueryError::TooOld { oldest, .. } if at < oldest);
            assert!(is_gone && at < safe, "seed {seed}: {error} at {at}");
            too_old += 1;
        };
        let oldest = world.ago(Tuning::tiny().retention);
        readers.extend((0..4).map(|_| IndexReader::new(&mut world, oldest)));
        readers.retain_mut(|reader| {
            let result = reader.next_page(store, world.rng.random_range(1..40));
            result.map_err(|error| may_refuse(reader.at, error)).unwrap_or(false)
        });
        if world.rng.random_ratio(1, 5) {
            let at = Position(world.rng.random_range(oldest.0..=world.end().0));
            match digest(store, at) {
                Ok(sum) => assert_eq!(sum, world.reference.digest(at), "seed {seed} at {at}"),
                Err(error) => may_refuse(at, error),
            }
        }
    }
    too_old
}

fn tuned(change: impl FnOnce(&mut IndexTuning)) -> Tuning {
    let mut tuning = Tuning::tiny();
    change(&mut tuning.index);
    tuning
}

#[test]
fn pages_match_the_model_whichever_copy_gives_them() {
    let roomy = tuned(|index| index.layout = Tuning::default().index.layout);
    let slow = tuned(|index| (index.flush_effort, index.directory_bytes) = (8, 600));
    for seed in 0..12 {
        churn(seed, [Tuning::tiny(), roomy, slow], Tuning::tiny().retention);
    }
}

#[test]
fn short_of_memory_it_keeps_its_history_and_is_right_about_all_of_it() {
    let squeezed = [4, 20, 40].map(|kb| tuned(|index| index.recent_bytes = kb << 10));
    for seed in 0..6 {
        churn(seed, squeezed, Tuning::tiny().retention);
    }
    // Slow flushes overlap more of everything else.
    let slow = [0, 20, 40]
        .map(|kb| tuned(|index| (index.recent_bytes, index.flush_effort) = (kb << 10, 8 + kb)));
    for seed in 6..12 {
        churn(seed, slow, Tuning::tiny().retention);
    }
}

#[test]
fn a_search_can_be_paged_for_as_long_as_promised_whatever_text_others_write() {
    // The smallest index, which has 32 MiB for its recent changes.
    let store = open(&spec(Tuning::within(16 << 20)), Medium::Memory(&MemoryDisk::default()));
    let (store, search) = (store.unwrap(), common::by_text("fish"));
    let note =
        |entity: &str, text: &str| vec![common::set(entity, "notes", ValueRef::String(text))];
    common::apply(&*store, LogTime::ZERO, [note("a", "fish"), note("b", "fish")]).unwrap();
    let (first, _) = page(&*store, Position(2), &search, None, 1).unwrap();
    // Four seconds of short notes with words that are all new.
    for fold in 0..40 {
        let text = |nth| String::from_iter((0..120).map(|word| format!("{fold}x{nth}x{word} ")));
        let notes = (0..100).map(|nth| note(&format!("note/{nth}"), &text(nth)));
        common::apply(&*store, LogTime::ZERO + world::FOLD * fold, notes).unwrap();
        page(&*store, Position(2), &search, Some(first[0].1.clone()), 1).unwrap();
    }
}

#[test]
fn its_own_shorter_retention_holds_across_restarts() {
    let kept = Duration::from_secs(1);
    let brief = tuned(|index| index.retention = kept);
    for seed in 0..3 {
        assert!(churn(seed, [brief; 3], kept) > 100, "history was kept for too long");
    }
}

#[test]
fn steady_churn_takes_steady_disk() {
    take_steady_disk(Tuning::tiny());
    take_steady_disk(tuned(|index| index.recent_bytes = 20 << 10));
}

fn take_steady_disk(tuning: Tuning) {
    let (mut world, copy) = (IndexWorld::new(1, 100), IndexCopy::new(tuning));
    let mut used_after = |folds| {
        for _ in 0..folds {
            world.grow();
            world.feed(&*copy.store).unwrap();
            copy.store.save().unwrap();
        }
        copy.disk.used_bytes()
    };
    let (early, late) = (used_after(200), used_after(1_000));
    assert!(late < early * 3 / 2, "{early} bytes grew to {late}");
}

#[test]
fn on_a_real_disk_readers_race_with_flushes_and_saves() {
    race(Tuning::tiny().index.recent_bytes);
}

#[test]
fn and_with_changes_that_overflow_memory() {
    race(30 << 10);
}

fn race(recent_bytes: usize) {
    let mut world = IndexWorld::new(7, 700);
    (0..600).for_each(|_| world.grow());
    let log = std::mem::take(&mut world.log);
    let folder = tempfile::tempdir().unwrap();
    let retention = Duration::from_millis(500);
    let tuning = tuned(|index| (index.retention, index.recent_bytes) = (retention, recent_bytes));
    let store = open(&spec(tuning), Medium::Folder(folder.path())).unwrap();
    world.feed(&*store).unwrap();
    let (reference, searches) = (world.reference.clone(), [(); 50].map(|()| world.search()));
    let answered = AtomicUsize::new(0);
    // Each reads for as long as the writer runs, which in turn waits for them to be answered.
    let read = |writing: &dyn Fn() -> bool, right: &dyn Fn(Position, &Search) -> Option<bool>| {
        for (search, back) in searches.iter().cycle().zip((0..90).cycle()).take_while(|_| writing())
        {
            let at = Position(store.applied().position.0.saturating_sub(back));
            if let Some(right) = right(at, search) {
                answered.fetch_add(1, Ordering::Relaxed);
                assert!(right, "{search:?} at {at}");
            }
        }
    };
    let writing = || store.applied().fold.0 < log.len() as u64;
    std::thread::scope(|scope| {
        let searcher = scope.spawn(|| {
            read(&writing, &|at, search| {
                Some(page(&*store, at, search, None, 1_000).ok()?.0 == reference.search(at, search))
            });
        });
        scope.spawn(|| {
            read(&writing, &|at, _| Some(digest(&*store, at).ok()? == reference.digest(at)))
        });
        scope.spawn(|| {
            while writing() {
                store.compact(None).unwrap();
                std::thread::yield_now();
            }
        });
        for (batch, fold) in log.chunks(1).zip(1..) {
            while answered.load(Ordering::Relaxed) < fold && !searcher.is_finished() {
                std::thread::yield_now();
            }
            store.apply(FoldNumber(fold as u64), batch).unwrap();
            if fold % 40 == 0 {
                store.save().unwrap();
            }
        }
    });
    drop(store);
    let store = open(&spec(tuning), Medium::Folder(folder.path())).unwrap();
    let end = log[log.len() - 1].through;
    assert_eq!(digest(&*store, end), Ok(reference.digest(end)));
}

#[test]
fn values_and_words_longer_than_any_row_key_are_told_apart() {
    let long = |last: char| format!("{}{last}", "x".repeat(200_000));
    let title = |last| Changes::from_iter([("title", Some(ValueRef::String(&long(last))))]);
    let folder = tempfile::tempdir().unwrap();
    let store = open(&spec(Tuning::tiny()), Medium::Folder(folder.path())).unwrap();
    let imported =
        std::collections::BTreeMap::from([("a".into(), title('a')), ("b".into(), title('b'))]);
    store.import(&imported, &AtomicU64::new(0)).unwrap();
    let writes = vec![Write { entity: "a".into(), removed: false, changes: title('c') }];
    common::apply(&*store, LogTime::ZERO, [writes]).unwrap();

    for (at, last, expected) in
        [(0, 'a', "a"), (0, 'b', "b"), (0, 'c', ""), (1, 'a', ""), (1, 'b', "b"), (1, 'c', "a")]
    {
        let by_word = common::by_text(&long(last));
        let by_value =
            Search { equals: vec![("title".into(), long(last).into())], ..Default::default() };
        for search in [by_word, by_value] {
            let (hits, _) = page(&*store, Position(at), &search, None, 9).unwrap();
            assert_eq!(hits.iter().map(|(_, key)| key.as_str()).collect::<String>(), expected);
        }
    }
}

#[test]
fn odd_queries_get_plain_answers() {
    let (mut world, copy) = (IndexWorld::new(1, 300), IndexCopy::new(Tuning::tiny()));
    world.grow();
    world.feed(&*copy.store).unwrap();
    let ask = |search: &Search, after, limit| page(&*copy.store, world.end(), search, after, limit);
    let fish = common::by_text("fish");
    let unlisted = Search { equals: vec![("plain".into(), "fish".into())], ..Default::default() };

    assert_eq!(ask(&Search::default(), None, 5), Err(QueryError::Unsupported));
    assert_eq!(ask(&unlisted, None, 5), Ok((vec![], false)));
    assert_eq!(ask(&fish, None, 0), ask(&fish, None, 1));
    assert_eq!(ask(&fish, None, u32::MAX), Ok((world.reference.search(world.end(), &fish), false)));
    let scoped =
        Search { key_scope: KeyScope::Prefixes(["thing/2".into()].into()), ..fish.clone() };
    let inside = world.reference.search(world.end(), &scoped);
    assert!((2..world.reference.search(world.end(), &fish).len()).contains(&inside.len()));
    assert_eq!(ask(&scoped, None, 1), Ok((inside[..1].to_vec(), true)));
    assert_eq!(ask(&scoped, None, inside.len() as u32), Ok((inside, false)));
    // A forged page token shows nothing of whether its key was ever indexed.
    let hidden = world.reference.search(world.end(), &fish).remove(0).1;
    assert!(!scoped.key_scope.admits(&hidden));
    for after in [hidden, "thing/2/unknown".into(), "".into(), "k".repeat(1 << 20).into()] {
        assert_eq!(ask(&scoped, Some(after), 5), Ok((vec![], false)));
    }
}
