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
    sweep_ranges(&[seeds], threads, detail).remove(0)
}

/// Takes the seeds of all the ranges from one queue, in order, and returns a total for each range.
pub(crate) fn sweep_ranges(
    ranges: &[Range<u64>],
    threads: NonZeroUsize,
    detail: Detail,
) -> Vec<SeedSweep> {
    let numbered = ranges.iter().cloned().enumerate();
    let queue = Mutex::new(numbered.flat_map(|(nth, seeds)| seeds.map(move |seed| (nth, seed))));
    let totals = Mutex::new(Vec::from_iter(ranges.iter().map(|_| SeedSweep::default())));
    let next_seed = || queue.lock().expect("no holder panics").next();
    let work = || {
        for (nth, seed) in std::iter::from_fn(next_seed) {
            let ending = crate::run(seed, detail);
            totals.lock().expect("no holder panics")[nth].add(ending);
        }
    };
    std::thread::scope(|scope| (0..threads.get()).for_each(|_| drop(scope.spawn(work))));
    let mut totals = totals.into_inner().expect("no holder panics");
    totals.iter_mut().for_each(|total| total.failures.sort_by_key(|failure| failure.seed));
    totals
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
