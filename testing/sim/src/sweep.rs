//! Many seeds, on many cores. Each run keeps to one thread, so the result does not depend on how
//! many there are.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Mutex;

use crate::{Detail, PathCoverage, SimFailure};

#[derive(Debug, Default)]
pub struct SeedSweep {
    pub passed: u64,
    /// In the order of their seeds.
    pub failures: Vec<SimFailure>,
    /// What the runs that passed reached, in all; and how many of them reached it.
    pub reached: PathCoverage,
    pub runs_reaching: PathCoverage,
    /// The sum of their trace hashes.
    pub trace: u64,
}

pub fn sweep(seeds: Range<u64>, threads: NonZeroUsize, detail: Detail) -> SeedSweep {
    let (seeds, total) = (Mutex::new(seeds), Mutex::new(SeedSweep::default()));
    let next_seed = || seeds.lock().expect("no holder panics").next();
    let work = || {
        for seed in std::iter::from_fn(next_seed) {
            let ending = crate::run(seed, detail);
            total.lock().expect("no holder panics").add(ending);
        }
    };
    std::thread::scope(|scope| (0..threads.get()).for_each(|_| drop(scope.spawn(work))));
    let mut total = total.into_inner().expect("no holder panics");
    total.failures.sort_by_key(|failure| failure.seed);
    total
}

/// Runs these seeds on every core. All must pass, and some run must reach each of `paths`.
#[track_caller]
pub fn assert_sweep(seeds: Range<u64>, paths: &[&str]) {
    let threads = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
    let SeedSweep { failures, reached, .. } = sweep(seeds, threads, Detail::Quiet);
    assert_eq!(failures, []);
    paths.iter().for_each(|path| assert!(reached.get(path) > 0, "no run reached {path:?}"));
}

impl SeedSweep {
    fn add(&mut self, ending: Result<crate::SimReport, SimFailure>) {
        let report = match ending {
            Ok(report) => report,
            Err(failure) => return self.failures.push(failure),
        };
        self.passed += 1;
        self.trace = self.trace.wrapping_add(report.trace);
        for (what, count) in report.coverage.iter() {
            self.reached.add(what, count);
            self.runs_reaching.add(what, count.min(1));
        }
    }
}
