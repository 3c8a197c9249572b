//! Turns cumulative counters into rates, and cumulative histograms into recent latencies.
//!
//! Each node is compared only with itself, so it does not matter how often each is polled.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use meridian_model::Position;
use meridian_protocol::hop::Hop;
use meridian_server::{ConsoleCounters, SparseHistogram};
use serde::Serialize;

use crate::ClusterStatus;

/// Rates and latencies are over this long, or over the time between two samples if that is longer.
const WINDOW: Duration = Duration::from_secs(4);

pub(crate) struct RateTracker {
    entries: SampleWindow<u64>,
    nodes: Vec<NodeCounters>,
}

#[derive(Default)]
struct NodeCounters {
    asked: usize,
    /// Cleared when the node restarts, since its counters then start from zero.
    tallies: SampleWindow<ConsoleCounters>,
}

/// What some nodes have been doing lately.
#[derive(Default, Serialize)]
pub(crate) struct RecentActivity {
    /// Calls a second that were not refused, by kind.
    calls: BTreeMap<String, f64>,
    refusals_per_s: f64,
    hops: BTreeMap<String, LatencySummary>,
}

impl RecentActivity {
    pub(crate) fn median_ms(&self, hop: Hop) -> Option<f64> {
        self.hops.get(&hop.name()).map(|it| it.p50_ms)
    }
}

#[derive(Serialize)]
struct LatencySummary {
    p50_ms: f64,
    p99_ms: f64,
}

impl RateTracker {
    pub(crate) fn new(nodes: usize) -> Self {
        let nodes = (0..nodes).map(|_| Default::default()).collect();
        Self { entries: SampleWindow::default(), nodes }
    }

    pub(crate) fn add_nodes(&mut self, count: usize) {
        self.nodes.resize_with(count, Default::default);
    }

    /// Takes the counters out of the answers of the nodes just polled.
    pub(crate) fn record(&mut self, now: Instant, status: &mut ClusterStatus, asked: &[usize]) {
        self.entries.push(now, status.entries_after(Position::ZERO));
        for &node in asked {
            let NodeCounters { asked, tallies: window } = &mut self.nodes[node];
            *asked += 1;
            let tallies = status.nodes[node].as_mut().ok().and_then(|it| it.tallies.take());
            let started = |tallies: &ConsoleCounters| tallies.started_ms;
            if window.0.back().map(|(_, last)| started(last)) != tallies.as_ref().map(started) {
                window.0.clear();
            }
            tallies.into_iter().for_each(|tallies| window.push(now, tallies));
        }
    }

    pub(crate) fn times_polled(&self, node: usize) -> usize {
        self.nodes[node].asked
    }

    pub(crate) fn entries_per_s(&self) -> Option<f64> {
        let (before, after, seconds) = self.entries.ends()?;
        Some(after.saturating_sub(*before) as f64 / seconds)
    }

    pub(crate) fn activity(&self, nodes: &[usize]) -> RecentActivity {
        let (mut activity, mut hops) =
            (RecentActivity::default(), BTreeMap::<&str, SparseHistogram>::new());
        let windows = nodes.iter().filter_map(|node| self.nodes[*node].tallies.ends());
        for (before, after, seconds) in windows {
            let rate = |before: u64, after: u64| after.saturating_sub(before) as f64 / seconds;
            activity.refusals_per_s += rate(before.refusals, after.refusals);
            for (call, count) in &after.calls {
                let before = before.calls.get(call).copied().unwrap_or(0);
                *activity.calls.entry(call.clone()).or_default() += rate(before, *count);
            }
            for (hop, histogram) in &after.hops {
                let none = SparseHistogram::default();
                let before = before.hops.get(hop).unwrap_or(&none);
                hops.entry(hop).or_default().add_growth(before, histogram);
            }
        }
        let summarize = |(hop, histogram): (&str, SparseHistogram)| {
            let millis = |quantile| Some(histogram.quantile(quantile)?.as_micros() as f64 / 1e3);
            Some((hop.to_owned(), LatencySummary { p50_ms: millis(0.5)?, p99_ms: millis(0.99)? }))
        };
        RecentActivity { hops: hops.into_iter().filter_map(summarize).collect(), ..activity }
    }
}

/// The samples of the last [`WINDOW`], and the one before them.
#[derive(Default)]
struct SampleWindow<T>(VecDeque<(Instant, T)>);

impl<T> SampleWindow<T> {
    fn push(&mut self, now: Instant, sample: T) {
        self.0.push_back((now, sample));
        while self.0.get(1).is_some_and(|(time, _)| now - *time >= WINDOW) {
            self.0.pop_front();
        }
    }

    /// The oldest, the newest, and the seconds between them.
    fn ends(&self) -> Option<(&T, &T, f64)> {
        let ((start, first), (end, last)) = (self.0.front()?, self.0.back()?);
        (start < end).then(|| (first, last, (*end - *start).as_secs_f64()))
    }
}
