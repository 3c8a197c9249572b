//! Measures a store's queue of light queries. Every answer takes the result to its gateway.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meridian_flow::{Meter, Usage};
use meridian_model::Instant;

use super::JobClass;

#[derive(Default)]
pub(super) struct ReadUsage {
    started: Meter,
    /// For each job in flight, when its first query was ready to run.
    jobs: BTreeMap<JobClass, VecDeque<Instant>>,
    /// The least time from then until a job's end, in this round.
    quickest: BTreeMap<JobClass, Duration>,
    /// Of the last round, with the queue of the slowest class.
    pub(super) last: Usage,
}

impl ReadUsage {
    pub(super) fn on_started(&mut self, class: JobClass, queries: usize, ready: Instant) {
        self.jobs.entry(class).or_default().push_back(ready);
        self.started.add(queries as f64);
    }

    pub(super) fn on_finished(&mut self, now: Instant, class: JobClass) {
        let took = now - self.jobs.entry(class).or_default().pop_front().expect("it was started");
        self.quickest.entry(class).and_modify(|least| *least = took.min(*least)).or_insert(took);
    }

    pub(super) fn end_round(&mut self, now: Instant) {
        let queue = std::mem::take(&mut self.quickest).into_values().max();
        self.last = self.started.take(now, queue.unwrap_or_default());
    }
}
