//! What the load's operations came to, over the whole run and second by second.
//!
//! A latency belongs to the second in which its operation was due; a completion, to the second in
//! which it came. So a stall shows both as high latencies and as a gap in the rates.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::latencies::LatencyHistogram;

/// Operations whose latencies are reported together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum LatencyClass {
    Update,
    Cold,
    Hot,
    /// Those whose dispatchers had to use another region.
    ColdAbroad,
    HotAbroad,
    Get,
    /// A get that follows its client's own write, and so may have to wait for that.
    OwnGet,
    Search,
    History,
}

impl LatencyClass {
    pub(crate) const READS: [Self; 4] = [Self::Get, Self::OwnGet, Self::Search, Self::History];
    pub(crate) const NAMED: [(Self, &str); 9] = [
        (Self::Update, "updates"),
        (Self::Cold, "cold transactions"),
        (Self::Hot, "hot transactions"),
        (Self::ColdAbroad, "cold transactions abroad"),
        (Self::HotAbroad, "hot transactions abroad"),
        (Self::Get, "gets"),
        (Self::OwnGet, "gets after own writes"),
        (Self::Search, "searches"),
        (Self::History, "histories"),
    ];

    pub(crate) fn abroad(self) -> Self {
        match self {
            Self::Cold => Self::ColdAbroad,
            Self::Hot => Self::HotAbroad,
            other => other,
        }
    }
}

/// How one operation ended.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OperationSample {
    pub class: LatencyClass,
    pub region: usize,
    pub due: Duration,
    /// How long after `due` the generator started it. This is part of the latency.
    pub late: Duration,
    pub ended: Duration,
    /// Why it got no final answer.
    pub failure: Option<&'static str>,
    pub work: WorkCounts,
}

/// What an operation did, or the sum over many.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WorkCounts {
    pub attributes_offered: u64,
    pub attributes_acked: u64,
    /// Transactions whose final answer was that their slot is taken.
    pub slot_taken: u64,
    /// Transactions that did not find their slot taken at the first look.
    pub slot_free: u64,
    /// Attempts that got a verdict, or may yet.
    pub attempts: u64,
    pub rejections: u64,
    pub commits: u64,
    pub commits_within_1s: u64,
    /// Commits on the ten busiest containers.
    pub busiest_commits: u64,
    /// And on the busiest of all.
    pub hottest_commits: u64,
}

impl std::ops::AddAssign for WorkCounts {
    fn add_assign(&mut self, other: Self) {
        self.attributes_offered += other.attributes_offered;
        self.attributes_acked += other.attributes_acked;
        self.slot_taken += other.slot_taken;
        self.slot_free += other.slot_free;
        self.attempts += other.attempts;
        self.rejections += other.rejections;
        self.commits += other.commits;
        self.commits_within_1s += other.commits_within_1s;
        self.busiest_commits += other.busiest_commits;
        self.hottest_commits += other.hottest_commits;
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Second {
    pub latencies: BTreeMap<(LatencyClass, usize), LatencyHistogram>,
    /// For each region, the longest latency in ms of a cold transaction that was never rejected.
    pub longest_unrejected_ms: BTreeMap<usize, f64>,
    /// Of the operations that ended in this second.
    pub done: WorkCounts,
    pub reads_answered: u64,
    pub latest_start: Duration,
}

impl Second {
    fn latencies_mut(&mut self, group: (LatencyClass, usize)) -> &mut LatencyHistogram {
        self.latencies.entry(group).or_insert_with(LatencyHistogram::coarse)
    }

    fn add(&mut self, other: &Self) {
        for (group, latencies) in &other.latencies {
            self.latencies_mut(*group).add(latencies);
        }
        for (region, ms) in &other.longest_unrejected_ms {
            let longest = self.longest_unrejected_ms.entry(*region).or_default();
            *longest = longest.max(*ms);
        }
        self.done += other.done;
        self.reads_answered += other.reads_answered;
        self.latest_start = self.latest_start.max(other.latest_start);
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LoadTally {
    totals: BTreeMap<(LatencyClass, usize), (LatencyHistogram, WorkCounts)>,
    pub seconds: Vec<Second>,
    pub lateness: LatencyHistogram,
    pub failures: BTreeMap<Cow<'static, str>, u64>,
}

impl LoadTally {
    pub(crate) fn record(&mut self, sample: &OperationSample) {
        let OperationSample { class, region, due, late, ended, failure, work } = *sample;
        let latency = failure.is_none().then(|| ended.saturating_sub(due));
        let (latencies, total) = self.total(class, region);
        latencies.record(latency);
        *total += work;
        self.lateness.record(Some(late));
        if let Some(failure) = failure {
            *self.failures.entry(failure.into()).or_default() += 1;
        }

        let second = self.second(due);
        second.latencies_mut((class, region)).record(latency);
        if class == LatencyClass::Cold && work.rejections == 0 {
            let longest = second.longest_unrejected_ms.entry(region).or_default();
            *longest = longest.max(latency.map_or(f64::INFINITY, |it| it.as_micros() as f64 / 1e3));
        }
        second.latest_start = second.latest_start.max(late);
        let second = self.second(ended);
        second.done += work;
        second.reads_answered += u64::from(class >= LatencyClass::Get && failure.is_none());
    }

    /// The sum is what one tally of both would have been.
    pub(crate) fn add(&mut self, other: &Self) {
        for ((class, region), (latencies, work)) in &other.totals {
            let total = self.total(*class, *region);
            total.0.add(latencies);
            total.1 += *work;
        }
        for (at, second) in (0..).zip(&other.seconds) {
            self.second(Duration::from_secs(at)).add(second);
        }
        self.lateness.add(&other.lateness);
        for (cause, count) in &other.failures {
            *self.failures.entry(cause.clone()).or_default() += count;
        }
    }

    /// Of one region, or of all.
    pub(crate) fn latencies(&self, class: LatencyClass, region: Option<usize>) -> LatencyHistogram {
        self.of(class, region).map(|(latencies, _)| latencies).collect()
    }

    /// Of one region, or of all.
    pub(crate) fn work(&self, class: LatencyClass, region: Option<usize>) -> WorkCounts {
        let mut sum = WorkCounts::default();
        self.of(class, region).for_each(|(_, work)| sum += *work);
        sum
    }

    fn of(
        &self,
        class: LatencyClass,
        region: Option<usize>,
    ) -> impl Iterator<Item = &(LatencyHistogram, WorkCounts)> {
        let regions = region.map_or((0, usize::MAX), |region| (region, region));
        self.totals.range((class, regions.0)..=(class, regions.1)).map(|(_, total)| total)
    }

    fn total(&mut self, class: LatencyClass, region: usize) -> &mut (LatencyHistogram, WorkCounts) {
        self.totals.entry((class, region)).or_default()
    }

    fn second(&mut self, at: Duration) -> &mut Second {
        let index = at.as_secs() as usize;
        if self.seconds.len() <= index {
            self.seconds.resize_with(index + 1, Second::default);
        }
        &mut self.seconds[index]
    }
}
