//! Measures what one index shard costs under freight traffic, as fast as it can be applied.
//!
//! ```text
//! cargo run --release -p meridian-lab --example index_load -- 3333333 20700 125 240 1024
//! ```
//! The numbers are shipments, writes a second, searches a second, seconds of log time, and the MiB
//! of memory to tune for. Every time that it prints is CPU time.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use meridian_freight::{EntityKind, Freight, Recipe, Zipfian};
use meridian_model::query::{Query, QueryAnswer};
use meridian_model::{
    Attributes, Buckets, Changes, Entry, FoldNumber, Key, LogTime, Position, Region, StoreKind,
    Write,
};
use meridian_protocol::records::FeedBatch;
use meridian_stores::{Dataset, Medium, SaveUrgency, Store, StoreSpec, Tuning};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FOLDS_PER_S: u64 = 200;

struct Shipments(Freight);

impl Dataset for Shipments {
    fn entities(&self, buckets: Buckets) -> Box<dyn Iterator<Item = (Key, Changes)> + '_> {
        Box::new(self.0.entities(buckets, None))
    }

    fn estimate(&self, _: Buckets) -> u64 {
        self.0.total()
    }
}

struct Traffic {
    freight: Freight,
    popularity: Zipfian,
    rng: Pcg64Mcg,
    position: Position,
}

impl Traffic {
    fn batch(&mut self, fold: u64, writes: u64) -> FeedBatch {
        let after = self.position;
        let entries = (0..writes).map(|_| self.entry()).collect();
        let time = LogTime::from_micros(fold * 1_000_000 / FOLDS_PER_S);
        FeedBatch { after, through: self.position, time, import: None, entries }
    }

    fn entry(&mut self) -> Entry {
        self.position += 1;
        let entity = EntityKind::Shipment.numbered(self.popularity.draw(&mut self.rng)).key();
        let count = self.rng.random_range(1..=11);
        let changes = self.freight.update(EntityKind::Shipment, count, &mut self.rng);
        let writes = vec![Write { entity, removed: false, changes }];
        Entry { position: self.position, origin: Region(0), id: None, writes }
    }

    fn search(&mut self) -> Query {
        let shipment = self.rng.random_range(0..self.freight.count(EntityKind::Shipment));
        let search = self.freight.search_for(shipment, &mut self.rng);
        Query::Search { search, after: None, limit: 100 }
    }
}

fn main() {
    let numbers: Vec<u64> = std::env::args().skip(1).filter_map(|arg| arg.parse().ok()).collect();
    let [shipments, writes, searches, seconds, memory] = numbers[..] else {
        return eprintln!("give SHIPMENTS WRITES_PER_S SEARCHES_PER_S SECONDS MEMORY_MIB");
    };
    let freight = Freight::new(Recipe::new(1, shipments, 0)).unwrap();
    let popularity = Zipfian::new(shipments, 0.9).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let (attributes, tuning) = (Attributes::freight(), Tuning::within((memory as usize) << 20));
    let spec = StoreSpec { kind: StoreKind::Index, buckets: Buckets::ALL, attributes, tuning };
    let open = || meridian_stores::open(&spec, Medium::Folder(folder.path())).unwrap();
    let disk_mb = || {
        let tables = std::fs::read_dir(folder.path().join("tables")).unwrap().flatten();
        tables.filter_map(|table| Some(table.metadata().ok()?.len())).sum::<u64>() >> 20
    };

    let store = open();
    let (_, took) = timed(|| {
        store.import(&Shipments(freight.clone()), &AtomicU64::new(0)).unwrap();
        store.save().unwrap();
    });
    println!("import: {took:.1?}, {} MB on disk, {} peak memory", disk_mb(), peak_memory());

    let rng = Pcg64Mcg::seed_from_u64(1);
    let mut traffic = Traffic { freight, popularity, rng, position: Position::ZERO };
    let before = written_bytes();
    run(&store, &mut traffic, writes, searches, seconds);
    println!("written: {} bytes a write", (written_bytes() - before) / traffic.position.0);
    println!("then: {} MB on disk, {} peak memory", disk_mb(), peak_memory());

    let digest = Query::digest(Position::ZERO);
    let (answer, took) = timed(|| store.answer(traffic.position, &digest).unwrap());
    println!("digest: {took:.1?}, {answer:?}");
    store.save().unwrap();
    drop(store);
    println!("restart: {:.1?}", timed(open).1);
}

fn run(store: &Arc<dyn Store>, traffic: &mut Traffic, writes: u64, searches: u64, seconds: u64) {
    let (mut applying, mut searching, mut found) = (Vec::new(), Vec::new(), 0);
    let others_cpu = || cpu(ClockId::ProcessCPUTime).saturating_sub(cpu(ClockId::ThreadCPUTime));
    let before = others_cpu();
    let (save, saves) = mpsc::sync_channel(0);
    std::thread::scope(|scope| {
        scope.spawn(|| saves.into_iter().for_each(|()| store.save().unwrap()));
        for fold in 1..=seconds * FOLDS_PER_S {
            let due = |rate: u64| rate * fold / FOLDS_PER_S - rate * (fold - 1) / FOLDS_PER_S;
            let batches = [traffic.batch(fold, due(writes))];
            applying.push(timed(|| store.apply(FoldNumber(fold), &batches).unwrap()).1);
            for _ in 0..due(searches) {
                let query = traffic.search();
                let (answer, took) = timed(|| store.answer(traffic.position, &query));
                let Ok(QueryAnswer::Hits { hits, .. }) = answer else { panic!("{answer:?}") };
                found += hits.len();
                searching.push(took);
            }
            match store.save_urgency() {
                SaveUrgency::NotNeeded => {}
                SaveUrgency::Due => drop(save.try_send(())),
                SaveUrgency::Full => save.send(()).unwrap(),
            }
        }
        drop(save);
    });
    for (what, mut waits) in [("apply", applying), ("search", searching)] {
        waits.sort();
        let cores = waits.iter().sum::<Duration>().as_secs_f64() / seconds as f64;
        let [p50, p99, max] = [50, 99, 100].map(|share| waits[(waits.len() - 1) * share / 100]);
        println!("{what}: {cores:.3} cores; p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
    }
    println!(
        "save and compact: {:.3} cores",
        (others_cpu() - before).as_secs_f64() / seconds as f64
    );
    println!("hits: {found}");
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = cpu(ClockId::ThreadCPUTime);
    (work(), cpu(ClockId::ThreadCPUTime) - start)
}

fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

fn peak_memory() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("unknown").trim().into()
}

/// By the whole process, so far.
fn written_bytes() -> u64 {
    let figures = std::fs::read_to_string("/proc/self/io").unwrap();
    figures.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
}
