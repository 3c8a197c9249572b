//! Puts freight traffic on one key-value shard, and reports its CPU, its waits and its disk.
//!
//! `cargo run --release -p meridian-lab --example kv_load -- --help`. Linux only.

#![allow(clippy::disallowed_methods, reason = "it measures real time")]

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};
use std::{fs, thread};

use bytes::Bytes;
use clap::Parser;
use hdrhistogram::Histogram;
use meridian_freight::{EntityKind, Freight, FreightEntity, Recipe, Zipfian};
use meridian_model::query::Query;
use meridian_model::{
    Attributes, Bucket, Buckets, Changes, Entry, Key, LogTime, Position, Region, RequestId,
    Selection, StoreKind, Write, codec,
};
use meridian_protocol::records::FeedBatch;
use meridian_stores::{Dataset, Medium, SaveUrgency, Store, StoreSpec, Tuning, decode_feed};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCHES_PER_S: u32 = 250;
const THIS_THREAD: &str = "/proc/thread-self";

#[derive(Parser)]
struct Load {
    #[arg(long, default_value_t = 5_000_000)]
    shipments: u64,
    /// The shipments are divided among this many, and the traffic is all for the first.
    #[arg(long, default_value_t = 1)]
    shards: u16,
    #[arg(long, default_value_t = 50_000)]
    writes_per_s: u32,
    #[arg(long, default_value_t = 10_000)]
    gets_per_s: u32,
    #[arg(long, default_value_t = 60)]
    seconds: u32,
    /// Short, so that a short run reaches its steady state.
    #[arg(long, default_value_t = 15)]
    retention_s: u64,
    #[arg(long, default_value_t = 256)]
    memory_mib: usize,
}

struct Data(Freight, Zipfian, Buckets);

impl Data {
    /// The first in the shard that `draw` gives.
    fn held(&self, mut draw: impl FnMut() -> FreightEntity) -> Key {
        std::iter::repeat_with(|| draw().key()).find(|key| self.2.holds(key)).unwrap()
    }
}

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
    let freight = Freight::new(Recipe::new(1, load.shipments, load.shipments / 21)).unwrap();
    let buckets = Buckets { start: 0, end: Bucket::COUNT / load.shards };
    let data = Data(freight, Zipfian::new(load.shipments, 0.9).unwrap(), buckets);
    let retention = Duration::from_secs(load.retention_s);
    let tuning = Tuning { retention, ..Tuning::within(load.memory_mib << 20) };
    let attributes = Attributes::freight();
    let spec = StoreSpec { kind: StoreKind::Kv, buckets, attributes, tuning };
    let folder = tempfile::tempdir().unwrap();
    let store = &*meridian_stores::open(&spec, Medium::Folder(folder.path())).unwrap();

    let (before, memory, entities) = (cpu(THIS_THREAD), resident_bytes(), AtomicU64::new(0));
    store.import(&data, &entities).unwrap();
    let (each, entities) = (cpu(THIS_THREAD) - before, entities.into_inner());
    let (each, bytes) = (each / entities as u32, disk_bytes(folder.path()) / entities);
    let memory = resident_bytes().saturating_sub(memory) as f64 / entities as f64;
    println!(
        "{entities} imported; each took {each:.1?}, {bytes} B of disk, {memory:.1} B of memory"
    );

    let ((batches, feed), (urges, saves)) = (sync_channel(64), sync_channel(0));
    let written = written_bytes();
    let is_over = AtomicBool::new(false);
    let [applying, saving] = thread::scope(|threads| {
        threads.spawn(|| generate(&load, &data, batches));
        threads.spawn(|| get(&load, &data, store, &is_over));
        let saver = threads.spawn(move || {
            saves.into_iter().for_each(|()| store.save().unwrap());
            cpu(THIS_THREAD)
        });
        let applying = apply(store, feed, urges, folder.path());
        is_over.store(true, Relaxed);
        [applying, saver.join().unwrap()]
    });
    let tasks = fs::read_dir("/proc/self/task").unwrap().map(|task| task.unwrap().path());
    let compactors =
        tasks.filter(|it| fs::read(it.join("comm")).is_ok_and(|it| it == b"compactor\n"));
    let compacting: Duration = compactors.map(cpu).sum();
    let writes = load.writes_per_s * load.seconds;
    let [a, s, c] = [applying, saving, compacting].map(|spent| spent / writes);
    println!(
        "CPU a write: {:.1?} = decode and apply {a:.1?} + save {s:.1?} + compact {c:.1?}",
        a + s + c
    );

    println!("written: {} bytes a write", (written_bytes() - written) / u64::from(writes));
    println!("memory: {} MB", resident_bytes() / 1_000_000);

    let (before, at) = (cpu(THIS_THREAD), store.applied().position);
    store.answer(at, &Query::digest(at)).unwrap();
    println!("digest: {:.1?} an entity", (cpu(THIS_THREAD) - before) / entities as u32);
}

fn generate(load: &Load, data @ Data(freight, popularity, _): &Data, batches: SyncSender<Bytes>) {
    let (mut rng, start, mut position) = (Pcg64Mcg::seed_from_u64(1), Instant::now(), Position(0));
    for nth in 0..load.seconds * BATCHES_PER_S {
        let (after, due) = (position, Duration::from_secs(nth.into()) / BATCHES_PER_S);
        let entry = |_| {
            position += 1;
            let entity = data.held(|| EntityKind::Shipment.numbered(popularity.draw(&mut rng)));
            let changes = freight.update(EntityKind::Shipment, rng.random_range(1..=11), &mut rng);
            let writes = vec![Write { entity, removed: false, changes }];
            let id = Some(RequestId { client: "depot-1234-a1b2c3d4".into(), sequence: position.0 });
            Entry { position, origin: Region(0), id, writes }
        };
        let entries = (0..load.writes_per_s / BATCHES_PER_S).map(entry).collect();
        thread::sleep(due.saturating_sub(start.elapsed()));
        let time = LogTime::ZERO + due;
        let batch = FeedBatch { after, through: position, time, import: None, entries };
        batches.send(codec::encode(&batch)).unwrap();
    }
}

/// Returns the CPU time that it took.
fn apply(store: &dyn Store, feed: Receiver<Bytes>, urges: SyncSender<()>, at: &Path) -> Duration {
    let (start, before) = (Instant::now(), cpu(THIS_THREAD));
    let (mut waits, mut disk) = (Histogram::new(3).unwrap(), Vec::new());
    for record in feed {
        let began = Instant::now();
        let batch = decode_feed(&record, StoreKind::Kv).unwrap();
        store.apply(store.applied().fold.next(), &[batch]).unwrap();
        match store.save_urgency() {
            SaveUrgency::NotNeeded => {}
            SaveUrgency::Due => drop(urges.try_send(())),
            SaveUrgency::Full => urges.send(()).unwrap(),
        }
        waits += began.elapsed().as_micros() as u64;
        if waits.len().is_multiple_of(10 * u64::from(BATCHES_PER_S)) {
            disk.push(disk_bytes(at) / 1_000_000);
        }
    }
    println!("ran for {:.1?}; MB on disk every 10 s: {disk:?}", start.elapsed());
    report("apply a batch", &waits);
    cpu(THIS_THREAD) - before
}

/// One get at a time, so these are times of service. Time spent waiting for a core is left out,
/// which keeps the figures meaningful on a busy machine.
fn get(
    load: &Load,
    data @ Data(freight, popularity, _): &Data,
    store: &dyn Store,
    is_over: &AtomicBool,
) {
    let names = ["get, Zipf", "get, cold shipment", "get, cold slot", "get, hottest, 1 s ago"];
    let mut waits = names.map(|_| Histogram::new(3).unwrap());
    let (mut rng, start, mut gets) = (Pcg64Mcg::seed_from_u64(2), Instant::now(), 0u32);
    let mut ranks = 0..;
    let hottest =
        data.held(|| EntityKind::Shipment.numbered(popularity.ranked(ranks.next().unwrap())));
    while !is_over.load(Relaxed) {
        gets += 1;
        if gets % 16 == 0 {
            let due = Duration::from_secs(gets.into()) / load.gets_per_s;
            thread::sleep(due.saturating_sub(start.elapsed()));
        }
        let class = [0, 0, 0, 0, 1, 1, 2, 3][rng.random_range(0..8)];
        let mut cold = |kind: EntityKind| {
            data.held(|| kind.numbered(rng.random_range(0..freight.count(kind))))
        };
        let (entity, selection, age) = match class {
            0 => (
                data.held(|| EntityKind::Shipment.numbered(popularity.draw(&mut rng))),
                Selection::All,
                0,
            ),
            1 => (cold(EntityKind::Shipment), Selection::only(["status"]), 0),
            2 => (cold(EntityKind::Slot), Selection::only(["holder"]), 0),
            _ => (hottest.clone(), Selection::All, load.writes_per_s),
        };
        let at = Position(store.applied().position.0.saturating_sub(age.into()));
        let query = Query::Get(vec![(entity, selection)]);
        let (before, began) = (schedule(THIS_THREAD), Instant::now());
        store.answer(at, &query).unwrap();
        let (took, after) = (began.elapsed(), schedule(THIS_THREAD));
        waits[class] += took.saturating_sub(after[1] - before[1]).as_micros() as u64;
    }
    names.iter().zip(&waits).for_each(|(name, waits)| report(name, waits));
}

fn report(name: &str, micros: &Histogram<u64>) {
    let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|it| micros.value_at_quantile(it));
    println!(
        "{name:>22}: mean {:.1} us, p50 {p50} us, p99 {p99} us, p99.9 {p999} us, max {max} us",
        micros.mean()
    );
}

/// How long a thread has run, and how long it has waited for a core.
fn schedule(task: impl AsRef<Path>) -> [Duration; 2] {
    let figures = fs::read_to_string(task.as_ref().join("schedstat")).unwrap();
    [0, 1].map(|nth| Duration::from_nanos(figures.split(' ').nth(nth).unwrap().parse().unwrap()))
}

fn cpu(task: impl AsRef<Path>) -> Duration {
    schedule(task)[0]
}

fn resident_bytes() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let figure = status.split_whitespace().skip_while(|word| *word != "RssAnon:").nth(1);
    figure.unwrap().parse::<u64>().unwrap() << 10
}

fn disk_bytes(folder: &Path) -> u64 {
    let files = fs::read_dir(folder.join("tables")).unwrap();
    files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum()
}

/// By the whole process, so far.
fn written_bytes() -> u64 {
    let figures = fs::read_to_string("/proc/self/io").unwrap();
    figures.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
}
