//! Puts freight traffic on one shard of the archive or the stream, as fast as it will go, and
//! reports its CPU, its disk and its answers' times. Everything is on one thread. Linux only.
//!
//! `cargo run --release -p meridian-lab --example archive_load -- --help`

#![allow(clippy::disallowed_methods, reason = "it measures real time")]

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use clap::Parser;
use hdrhistogram::Histogram;
use meridian_freight::{EntityKind, Freight, Recipe, Zipfian};
use meridian_model::query::{KeyFilter, Query, QueryAnswer};
use meridian_model::{
    Attributes, Buckets, Changes, Entry, Key, LogTime, Position, Region, RequestId, Selection,
    StoreKind, Write,
};
use meridian_protocol::records::FeedBatch;
use meridian_stores::{Dataset, Medium, SaveUrgency, Store, StoreSpec, Tuning};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCHES_PER_S: u32 = 200;

/// The defaults are one of three shards, at a quarter of peak.
#[derive(Parser)]
struct Load {
    /// Load the stream instead of the archive.
    #[arg(long)]
    stream: bool,
    #[arg(long, default_value_t = 3_300_000)]
    shipments: u64,
    #[arg(long, default_value_t = 21_000)]
    writes_per_s: u32,
    /// Each polls the stream 40 times a second.
    #[arg(long, default_value_t = 33)]
    subscribers: u16,
    /// Of log time.
    #[arg(long, default_value_t = 300)]
    seconds: u32,
    /// Leave the store's files here.
    #[arg(long)]
    folder: Option<PathBuf>,
}

struct Data(Freight, Zipfian);

impl Dataset for Data {
    fn entities(&self, buckets: Buckets) -> Box<dyn Iterator<Item = (Key, Changes)> + '_> {
        Box::new(self.0.entities(buckets, None))
    }

    fn estimate(&self, _: Buckets) -> u64 {
        self.0.total()
    }
}

fn main() {
    let load = Load::parse();
    let freight = Freight::new(Recipe::new(1, load.shipments, 0)).unwrap();
    let data = Data(freight, Zipfian::new(load.shipments, 0.9).unwrap());
    let kind = if load.stream { StoreKind::Stream } else { StoreKind::Archive };
    let (attributes, tuning) = (Attributes::freight(), Tuning::default());
    let spec = StoreSpec { kind, buckets: Buckets::ALL, attributes, tuning };
    let temporary = tempfile::tempdir().unwrap();
    let folder = load.folder.as_deref().unwrap_or(temporary.path());
    let store = &*meridian_stores::open(&spec, Medium::Folder(folder)).unwrap();

    let start = Instant::now();
    store.import(&data, &AtomicU64::new(0)).unwrap();
    store.save().unwrap();
    println!("import: {:.1?}, {} MB", start.elapsed(), disk(folder) / 1_000_000);
    follow(&load, &data, store, folder);
    let at = store.applied().position;
    let recent = Position(at.0.saturating_sub(1_000_000));
    if load.stream {
        let (filter, limit) = (slice(0, load.subscribers), 1_000);
        let events = |n| Query::Events { filter: filter.clone(), after: recent + n * 1_000, limit };
        report(store, "1,000 events from disk", events);
    } else {
        look_up(&data, store);
        println!("index: {} MB", disk(&folder.join("index")) / 1_000_000);
    }
    let start = Instant::now();
    store.answer(at, &Query::digest(recent)).unwrap();
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    println!("digest: {:.1?}; {peak}", start.elapsed());
}

fn follow(load: &Load, Data(freight, popularity): &Data, store: &dyn Store, folder: &Path) {
    let (mut rng, mut position) = (Pcg64Mcg::seed_from_u64(1), Position::ZERO);
    let [mut applying, mut polling, mut saving, mut saving_cpu] = [Duration::ZERO; 4];
    let (before, mut polled, mut longest) = (disk(folder), position, Duration::ZERO);
    for nth in 1..=load.seconds * BATCHES_PER_S {
        let (after, time) = (position, Duration::from_secs(nth.into()) / BATCHES_PER_S);
        let entry = |_| {
            position += 1;
            let entity = EntityKind::Shipment.numbered(popularity.draw(&mut rng)).key();
            let changes = freight.update(EntityKind::Shipment, rng.random_range(1..=11), &mut rng);
            let id = Some(RequestId { client: "depot-12345".into(), sequence: position.0 });
            let writes = vec![Write { entity, removed: false, changes }];
            Entry { position, origin: Region(0), id, writes }
        };
        let entries = (0..load.writes_per_s / BATCHES_PER_S).map(entry).collect();
        let time = LogTime::ZERO + time;
        let batch = [FeedBatch { after, through: position, time, import: None, entries }];
        applying += timed(|| store.apply(store.applied().fold.next(), &batch).unwrap());
        if load.stream && nth.is_multiple_of(BATCHES_PER_S / 40) {
            polling += timed(|| poll(store, load.subscribers, polled));
            polled = position;
        }
        if store.save_urgency() >= SaveUrgency::Due {
            let start = Instant::now();
            saving_cpu += timed(|| store.save().unwrap());
            let took = start.elapsed();
            (saving, longest) = (saving + took, longest.max(took));
        }
    }
    let tasks = fs::read_dir("/proc/self/task").unwrap().map(|task| task.unwrap().path());
    let compacting = tasks.filter(|task| !task.ends_with(std::process::id().to_string())).map(cpu);
    let writes = position.0 as u32;
    let [apply, poll, save, compact, wall] =
        [applying, polling, saving_cpu, compacting.sum(), saving].map(|spent| spent / writes);
    println!("CPU a write: apply {apply:?}, poll {poll:?}, save {save:.2?}, compact {compact:?}");
    println!("saves with their syncs: {wall:.2?} a write, and {longest:.2?} at most");
    let grown = disk(folder) - before;
    println!("{writes} writes left {} MB, {} bytes each", grown / 1_000_000, grown / position.0);
}

fn slice(subscriber: u16, subscribers: u16) -> KeyFilter {
    KeyFilter { buckets: Buckets::part(subscriber, subscribers), ..KeyFilter::default() }
}

fn poll(store: &dyn Store, subscribers: u16, after: Position) {
    let newest = store.applied().position;
    for filter in (0..subscribers).map(|subscriber| slice(subscriber, subscribers)) {
        let answer = store.answer(after, &Query::Events { filter, after, limit: 1_000 });
        assert!(matches!(answer, Ok(QueryAnswer::Events { through, .. }) if through == newest));
    }
}

fn look_up(Data(_, popularity): &Data, store: &dyn Store) {
    let mut rng = Pcg64Mcg::seed_from_u64(2);
    let key = |number| EntityKind::Shipment.numbered(number).key();
    let history = |number| Query::History { entity: key(number), after: None, limit: 100 };
    let get = |number| Query::Get(vec![(key(number), Selection::All)]);
    report(store, "history, Zipf", |_| history(popularity.draw(&mut rng)));
    report(store, "history, hottest", |_| history(popularity.ranked(1)));
    report(store, "get, Zipf", |_| get(popularity.draw(&mut rng)));
    report(store, "get, hottest", |_| get(popularity.ranked(1)));
}

fn report(store: &dyn Store, name: &str, mut query: impl FnMut(u64) -> Query) {
    let (mut micros, at) = (Histogram::<u64>::new(3).unwrap(), store.applied().position);
    for query in (0..500).map(&mut query) {
        micros += timed(|| drop(store.answer(at, &query).unwrap())).as_micros() as u64;
    }
    let (mean, p99) = (micros.mean(), micros.value_at_quantile(0.99));
    println!("{name:>22}: mean {mean:.0} us, p99 {p99} us");
}

/// In CPU time, which a busy machine disturbs far less.
fn timed(work: impl FnOnce()) -> Duration {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = now();
    work();
    now() - start
}

fn cpu(task: impl AsRef<Path>) -> Duration {
    let figures = fs::read_to_string(task.as_ref().join("schedstat")).unwrap();
    Duration::from_nanos(figures.split(' ').next().unwrap().parse().unwrap())
}

fn disk(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(folder) => folder.flatten().map(|entry| disk(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.len()),
    }
}
