//! How many transactions one thread certifies in a second: `cargo bench -p meridian-certifier`.
//!
//! It times a hub's work from a fold's blocks to its verdict batch, commit batches and turns, beside
//! 250,000 plain writes a second. It leaves out voting, disks and sockets, and no screen finds anything.
//! Making the next block, which is not timed, cools the caches between folds.

#![expect(clippy::disallowed_methods, reason = "it measures time")]

mod dispatch;

use std::hint::black_box;
use std::time::Duration;

use meridian_certifier::*;
use meridian_model::cluster::ClusterFile;
use meridian_model::*;
use meridian_protocol::disk::{RecoveredDisk, TapeId};
use meridian_protocol::records::*;
use meridian_replication::{DiskQueue, Tape};

use self::dispatch::Dispatchers;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FOLDS_PER_S: usize = 250;
const SECONDS: usize = 12;
const WRITES_PER_FOLD: u64 = 1_000;

fn main() {
    for (rate, use_conditions) in [(40_000, false), (400_000, false), (400_000, true)] {
        let (spent, rejected) = run(rate / FOLDS_PER_S, Dispatchers::new(use_conditions));
        let count = (rate * SECONDS) as f64;
        println!(
            "{rate} a second, with {}: {:.2} µs each, so one thread can take {:.0}; {:.1}% rejected",
            if use_conditions { "conditions" } else { "reads" },
            spent.as_secs_f64() * 1e6 / count,
            count / spent.as_secs_f64(),
            100.0 * rejected as f64 / count,
        );
    }
}

/// The time spent, and how many transactions did not commit.
fn run(each_fold: usize, mut dispatchers: Dispatchers) -> (Duration, usize) {
    let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 3, 8)).unwrap();
    let (mut certifier, mut turns) = (Certifier::default(), TurnScheduler::new(Region(0)));
    let (mut filter, mut window) =
        (WriteFilter::new(8), ConflictWindow::new(WindowSize::default()));
    let through = Position(400_000_000_000_000);
    let mut layout = FoldLayout { through, taken: vec![0], ..FoldLayout::default() };
    let (mut ends, mut spent, mut rejected) = (vec![through; 40], Duration::ZERO, 0);
    for number in 1..=(SECONDS * FOLDS_PER_S) as u64 {
        // Reads are 60 to 160 ms old.
        let snapshots = &ends[ends.len() - 40..][..25];
        let block =
            dispatchers.block(cluster.attributes(), (each_fold, WRITES_PER_FOLD), snapshots);
        let mut blocks = Tape::open(TapeId::Folds, &RecoveredDisk::empty(), 0);
        blocks.extend([codec::encode(&block)], &mut DiskQueue::default());
        layout.folded = vec![BlockId::default()];
        layout.generations = Generations::default();
        let micros = number * 1_000_000 / FOLDS_PER_S as u64;
        let fold = codec::encode(&Fold {
            time: LogTime::from_micros(micros),
            through: vec![BlockId { number: BlockNumber(1), ..BlockId::default() }],
            dates: codec::Trailing(Some(FoldDates::default())),
            ..Fold::default()
        });

        let began = std::time::Instant::now();
        let batch = meridian_log::lay_out(&layout, &fold, &[blocks.committed()]).unwrap();
        let horizon = window.horizon_for(&batch.layout);
        window.advance(FoldNumber(number), &batch.layout, horizon);
        filter.add_fold(&batch);
        let mut certification = Certification::new(batch, horizon, &cluster, &filter);
        for stripe in certification.unanswered().to_vec() {
            certification.answer(stripe, Default::default());
        }
        let batch = certifier.certify_fold(certification);
        black_box(batch.commit_batches(&cluster));
        turns.learn(Instant::from_micros(micros), &batch, &certifier);
        layout = batch.layout.clone();
        let results = batch.verdicts.iter().map(|verdict| verdict.result.as_ref().unwrap());
        rejected += results.filter(|outcome| !outcome.is_committed()).count();
        drop(batch);
        spent += began.elapsed();
        ends.push(layout.through);
    }
    (spent, rejected)
}
