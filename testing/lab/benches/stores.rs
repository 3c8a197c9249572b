//! What one copy of a store spends on a write, and how far behind it falls:
//! `cargo bench -p meridian-lab --bench stores -- KIND SHIPMENTS SECONDS SPEED MIB`.
//!
//! The copy is fed an eighth of the peak's plain writes, on a real disk, while a second thread saves
//! and a third compacts. With a `SPEED` above 1, the log's time runs that much faster than the clock.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use meridian_freight::{EntityKind::Shipment, Freight, Recipe, Zipfian};
use meridian_model::{
    Attributes, Buckets, Date, Entry, LogTime, Position, Region, RequestId, StoreKind, Write,
};
use meridian_protocol::records::FeedBatch;
use meridian_stores::{Medium, SaveUrgency, Store, StoreSpec, Tuning};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FOLD: Duration = Duration::from_millis(10);
const WRITES_PER_FOLD: u64 = 312;
const FIRST_POSITION: Position = Position(400_000_000_000_000);

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|it| it != "--bench"));
    let number =
        |nth: usize, usual: u32| arguments.get(nth).map_or(usual, |it| it.parse().unwrap());
    let is_wanted = |kind: &StoreKind| arguments.first().is_none_or(|it| *it == kind.to_string());
    let freight = Freight::new(Recipe::new(1, number(1, 1_000_000).into(), 1)).unwrap();
    let tuning = Tuning::within((number(4, 1_024) as usize) << 20);
    for kind in StoreKind::ALL.into_iter().filter(is_wanted) {
        measure(kind, tuning, &freight, 100 * number(2, 30), number(3, 1));
    }
}

fn measure(kind: StoreKind, tuning: Tuning, freight: &Freight, folds: u32, speed: u32) {
    let (folder, regions) = (tempfile::tempdir_in("/var/tmp").unwrap(), vec!["east".into()]);
    let (buckets, attributes) = (Buckets::ALL, Attributes::freight());
    let spec = StoreSpec { kind, buckets, attributes, regions, tuning };
    let store = &*meridian_stores::open(&spec, Medium::Folder(folder.path())).unwrap();
    let dataset = meridian_lab::recipes().open(&freight.recipe().to_string()).unwrap();
    store.import(&*dataset, &AtomicU64::new(0)).and_then(|()| store.save()).unwrap();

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
    let (applying, stalled, lag) = thread::scope(|scope| {
        scope.spawn(|| repeat(&save));
        scope.spawn(|| repeat(&|| store.compact(None).unwrap()));
        let fed = feed(store, freight, folds, speed);
        is_over.store(true, Relaxed);
        scope.spawn(|| store.save().unwrap());
        fed
    });
    let each = |seconds: f64| seconds * 1e6 / (u64::from(folds) * WRITES_PER_FOLD) as f64;
    println!(
        "{kind}: {:.2} µs to apply a write, and {:.2} to save and compact it; \
         stalled by saves for {stalled:.1?}, and at most {lag:.1?} behind",
        each(applying),
        each(elsewhere() - before),
    );
}

/// Returns the seconds of CPU time that the applies took, how long they waited for saves in all, and
/// the longest that a fold waited.
fn feed(store: &dyn Store, freight: &Freight, folds: u32, speed: u32) -> (f64, Duration, Duration) {
    let popularity = Zipfian::new(freight.count(Shipment), 0.9).unwrap();
    let (rng, began) = (&mut Pcg64Mcg::seed_from_u64(1), Instant::now());
    let (mut spent, mut stalled, mut lag) = (0.0, Duration::ZERO, Duration::ZERO);
    for nth in 1..=folds {
        let (after, time) = (store.applied().position, FOLD * nth);
        let entry = |position| {
            let entity = Shipment.numbered(popularity.draw(rng)).key();
            let changes = freight.update(Shipment, rng.random_range(1..=11), rng);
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
