//! What one copy of a store spends on a write, and how far behind it falls:
//! `cargo bench -p meridian-lab --bench stores -- KIND SHIPMENTS SECONDS SPEED MIB MARKS`.
//!
//! The copy is fed an eighth of the peak's plain writes, on a real disk, while a second thread saves
//! and a third compacts. With a `SPEED` above 1, the log's time runs that much faster than the clock.
//!
//! With `MARKS` at 1, each write has an `as_of` from the last two seconds. At 2, every shipment is
//! also given old marks first, and the run ends with the backlog of a region that was cut off for all of it.
//!
//! An index is also searched as often as one shard is at the peak, under the budgets that a gateway gives.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use meridian_freight::{EntityKind::Shipment, Freight, Recipe, Zipfian};
use meridian_model::query::{Query, QueryAnswer, QueryBudget, QueryError};
use meridian_model::{
    AsOf, Attributes, Buckets, Changes, Date, Entry, Key, LogTime, Position, Region, RequestId,
    StoreKind, Write,
};
use meridian_protocol::records::FeedBatch;
use meridian_stores::{AnswerError, Medium, QueryMeter, SaveUrgency, Store, StoreSpec, Tuning};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FOLD: Duration = Duration::from_millis(10);
const BETWEEN_SEARCHES: Duration = Duration::from_millis(6);
const WRITES_PER_FOLD: u64 = 312;
const FIRST_POSITION: Position = Position(400_000_000_000_000);
/// When the run begins, in microseconds since 1970.
const START: u64 = 1_800_000_000_000_000;

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|it| it != "--bench"));
    let number =
        |nth: usize, usual: u32| arguments.get(nth).map_or(usual, |it| it.parse().unwrap());
    let is_wanted = |kind: &StoreKind| arguments.first().is_none_or(|it| *it == kind.to_string());
    let freight = Freight::new(Recipe::new(1, number(1, 1_000_000).into(), 1)).unwrap();
    let tuning = Tuning::within((number(4, 1_024) as usize) << 20);
    for kind in StoreKind::ALL.into_iter().filter(is_wanted) {
        measure(kind, tuning, &freight, (100 * number(2, 30), number(3, 1)), number(5, 0));
    }
}

fn measure(
    kind: StoreKind,
    tuning: Tuning,
    freight: &Freight,
    (folds, speed): (u32, u32),
    marks: u32,
) {
    let (folder, regions) = (tempfile::tempdir_in("/var/tmp").unwrap(), vec!["east".into()]);
    let (buckets, attributes) = (Buckets::ALL, Attributes::freight());
    let spec = StoreSpec {
        kind,
        buckets,
        attributes,
        regions,
        purged_through: Default::default(),
        tuning,
    };
    let opened = meridian_stores::open(&spec, Medium::Folder(folder.path())).unwrap();
    let store = &*opened;
    let dataset = meridian_lab::recipes().open(&freight.recipe().to_string()).unwrap();
    store.import(&*dataset, &AtomicU64::new(0)).and_then(|()| store.save()).unwrap();
    if marks == 2 {
        let (rng, all) = (&mut Pcg64Mcg::seed_from_u64(2), 0..freight.count(Shipment));
        let old = all.map(|nth| {
            (Shipment.numbered(nth).key(), freight.update(Shipment, 11, rng), START / 2)
        });
        apply_at_once(store, old, LogTime::ZERO);
    }

    let is_over = AtomicBool::new(false);
    let repeat = |work: &dyn Fn() -> bool| {
        while !is_over.load(Relaxed) {
            if !work() {
                thread::sleep(2 * FOLD / speed);
            }
        }
    };
    let save = || store.save_urgency() >= SaveUrgency::Due && store.save().map(|()| true).unwrap();
    let elsewhere = || cpu_time(ClockId::ProcessCPUTime) - cpu_time(ClockId::ThreadCPUTime);
    let before = elsewhere();
    let ((applying, stalled, lag), searching) = thread::scope(|scope| {
        let searches = (kind == StoreKind::Index)
            .then(|| scope.spawn(|| search(store, freight, BETWEEN_SEARCHES / speed, &is_over)));
        scope.spawn(|| repeat(&save));
        scope.spawn(|| repeat(&|| store.compact(None).unwrap()));
        let fed = feed(store, freight, (folds, speed), marks > 0);
        is_over.store(true, Relaxed);
        scope.spawn(|| store.save().unwrap());
        (fed, searches.map_or(0.0, |it| it.join().unwrap()))
    });
    let each = |seconds: f64| seconds * 1e6 / (u64::from(folds) * WRITES_PER_FOLD) as f64;
    println!(
        "{kind}: {:.2} µs to apply a write, and {:.2} to save and compact it; \
         stalled by saves for {stalled:.1?}, and at most {lag:.1?} behind",
        each(applying),
        each(elsewhere() - before - searching),
    );
    if marks == 2 {
        merge_backlog(store, freight, folds);
        store.save().unwrap();
        let before = cpu_time(ClockId::ThreadCPUTime);
        drop(opened);
        let _reopened = meridian_stores::open(&spec, Medium::Folder(folder.path())).unwrap();
        println!("{:.2} s to open it again", cpu_time(ClockId::ThreadCPUTime) - before);
    }
}

/// Searches until the run is over, prints what that cost, and returns its seconds of CPU time.
fn search(store: &dyn Store, freight: &Freight, interval: Duration, is_over: &AtomicBool) -> f64 {
    let (rng, began) = (&mut Pcg64Mcg::seed_from_u64(4), Instant::now());
    let (mut searches, mut restarts, mut hits) = (0, 0, 0);
    while !is_over.load(Relaxed) {
        let search = freight.search_for(rng.random_range(0..freight.count(Shipment)), rng);
        let (query, mut budget) =
            (Query::Search { search, after: None, limit: 100 }, QueryBudget::Light);
        hits += loop {
            match store.answer_under(&QueryMeter::new(budget), store.applied().position, &query) {
                Ok(QueryAnswer::Hits { hits, .. }) => break hits.len(),
                Err(AnswerError::Query(QueryError::OverBudget(_))) => budget = budget.next(),
                other => panic!("a search was answered with {other:?}"),
            }
            restarts += 1;
        };
        searches += 1;
        thread::sleep((interval * searches).saturating_sub(began.elapsed()));
    }
    let seconds = cpu_time(ClockId::ThreadCPUTime);
    let [micros, restarts, hits] =
        [seconds * 1e6, restarts.into(), hits as f64].map(|all| all / f64::from(searches));
    println!("a search: {micros:.0} µs, {restarts:.2} larger budgets and {hits:.1} hits");
    seconds
}

/// A third as many writes as the run had, with times from all of it.
fn merge_backlog(store: &dyn Store, freight: &Freight, folds: u32) {
    let (popularity, rng) =
        (Zipfian::new(freight.count(Shipment), 0.9).unwrap(), &mut Pcg64Mcg::seed_from_u64(3));
    let (count, span) = (u64::from(folds) * WRITES_PER_FOLD / 3, FOLD * folds);
    let backlog = (0..count).map(|nth| {
        let entity = Shipment.numbered(popularity.draw(rng)).key();
        let changes = freight.update(Shipment, rng.random_range(1..=11), rng);
        (entity, changes, START + span.as_micros() as u64 * nth / count)
    });
    let (seconds, reads) = apply_at_once(store, backlog, LogTime::ZERO + span);
    let [micros, reads] = [seconds * 1e6, reads as f64].map(|all| all / count as f64);
    println!("a write of the backlog: {micros:.2} µs to apply, and {reads:.2} reads of a file");
}

/// Returns the seconds of CPU time that the applies took, and the reads that they made.
fn apply_at_once(
    store: &dyn Store,
    mut writes: impl Iterator<Item = (Key, Changes, u64)>,
    time: LogTime,
) -> (f64, u64) {
    let (mut seconds, mut reads) = (0.0, 0);
    loop {
        let after = store.applied().position;
        let positions = (1..=WRITES_PER_FOLD).map(|nth| after.max(FIRST_POSITION) + nth);
        let entries = Vec::from_iter(positions.zip(&mut writes).map(
            |(position, (entity, changes, as_of))| {
                let changes = changes.with_as_of(AsOf::number(as_of).unwrap());
                Entry {
                    position,
                    origin: Region(0),
                    id: None,
                    writes: [Write { entity, removed: false, changes }].into(),
                }
            },
        ));
        let Some(through) = entries.last().map(|entry| entry.position) else {
            return (seconds, reads);
        };
        let batch = [FeedBatch { after, through, time, entries, ..FeedBatch::default() }];
        let before = (cpu_time(ClockId::ThreadCPUTime), thread_reads());
        store.apply(store.applied().fold.next(), &batch).unwrap();
        seconds += cpu_time(ClockId::ThreadCPUTime) - before.0;
        reads += thread_reads() - before.1;
        if store.save_urgency() >= SaveUrgency::Due {
            store.save().unwrap();
        }
    }
}

/// The system calls by which this thread has read, whether or not the page cache had the bytes.
fn thread_reads() -> u64 {
    let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix("syscr: ")?.parse().ok()).unwrap()
}

/// Returns the seconds of CPU time that the applies took, how long they waited for saves in all, and
/// the longest that a fold waited.
fn feed(
    store: &dyn Store,
    freight: &Freight,
    (folds, speed): (u32, u32),
    has_marks: bool,
) -> (f64, Duration, Duration) {
    let popularity = Zipfian::new(freight.count(Shipment), 0.9).unwrap();
    let (rng, began) = (&mut Pcg64Mcg::seed_from_u64(1), Instant::now());
    let (mut spent, mut stalled, mut lag) = (0.0, Duration::ZERO, Duration::ZERO);
    for nth in 1..=folds {
        let (after, time) = (store.applied().position, FOLD * nth);
        let entry = |position| {
            let entity = Shipment.numbered(popularity.draw(rng)).key();
            let changes = freight.update(Shipment, rng.random_range(1..=11), rng);
            let as_of =
                has_marks.then(|| START + time.as_micros() as u64 - rng.random_range(0..2_000_000));
            let changes = changes.with_as_of(as_of.and_then(|it| AsOf::number(it).ok()));
            let client = format!("depot-{}", rng.random_range(0..30_000)).into();
            let id = Some(RequestId { client, sequence: nth.into() });
            let writes = [Write { entity, removed: false, changes }].into();
            Entry { position, origin: Region(0), id, writes }
        };
        let positions = (1..=WRITES_PER_FOLD).map(|nth| after.max(FIRST_POSITION) + nth);
        let batch = [FeedBatch {
            after,
            through: after.max(FIRST_POSITION) + WRITES_PER_FOLD,
            time: LogTime::ZERO + time,
            date: Some(Date::from_micros(time.as_micros() as u64)),
            entries: positions.map(entry).collect(),
            ..FeedBatch::default()
        }];
        thread::sleep((time / speed).saturating_sub(began.elapsed()));
        let before = cpu_time(ClockId::ThreadCPUTime);
        while store.save_urgency() == SaveUrgency::Full {
            thread::sleep(FOLD);
            stalled += FOLD;
        }
        store.apply(store.applied().fold.next(), &batch).unwrap();
        spent += cpu_time(ClockId::ThreadCPUTime) - before;
        lag = lag.max(began.elapsed() - time / speed);
    }
    (spent, stalled, lag)
}

fn cpu_time(clock: ClockId) -> f64 {
    Duration::try_from(clock_gettime(clock)).unwrap().as_secs_f64()
}
