//! Measures a store's threads for light queries. Every answer takes the result to its gateway.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use meridian_flow::{Meter, Usage};
use meridian_model::Instant;

use super::JobClass;

#[derive(Default)]
struct ClassMeter {
    meter: Meter,
    /// For each job in flight, when its first query was ready to run.
    jobs: VecDeque<Instant>,
    /// The least time from then until a job's end, in this round.
    quickest: Option<Duration>,
}

#[derive(Default)]
pub(super) struct ReadUsage {
    classes: BTreeMap<JobClass, ClassMeter>,
    /// That of the busiest class, in the last round.
    pub(super) last: Usage,
}

impl ReadUsage {
    pub(super) fn on_started(
        &mut self,
        now: Instant,
        class: JobClass,
        queries: usize,
        ready: Instant,
    ) {
        let ClassMeter { meter, jobs, .. } = self.classes.entry(class).or_default();
        jobs.push_back(ready);
        meter.add(queries as f64);
        meter.set_busy(now, jobs.len() as f64 / class.width() as f64);
    }

    pub(super) fn on_finished(&mut self, now: Instant, class: JobClass) {
        let ClassMeter { meter, jobs, quickest } = self.classes.entry(class).or_default();
        let took = now - jobs.pop_front().expect("it was started");
        *quickest = Some(quickest.map_or(took, |least| least.min(took)));
        meter.set_busy(now, jobs.len() as f64 / class.width() as f64);
    }

    pub(super) fn end_round(&mut self, now: Instant) {
        let each = self
            .classes
            .values_mut()
            .map(|it| it.meter.take(now, it.quickest.take().unwrap_or_default()));
        self.last = each.max_by_key(|usage| usage.busy).unwrap_or_default();
    }
}
