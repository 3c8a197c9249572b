//! What the nodes' own counters say of a run: where a transaction waits, and how busy each thread is.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::Cluster;
use meridian_server::{ConsoleCounters, Overhead, SparseHistogram};
use serde::Serialize;

use super::ByRegion;
use crate::bench::sampler::ClusterSample;

/// The time that transactions spent in one hop. A region where none did is left out.
#[derive(Clone, Debug, Default, Serialize)]
pub struct HopFigures {
    pub p50_ms: ByRegion,
    pub p99_ms: ByRegion,
}

/// By the hop's name.
pub(super) fn hops(cluster: &Cluster, samples: &[ClusterSample]) -> BTreeMap<String, HopFigures> {
    let (mut waits, none) = (BTreeMap::<_, SparseHistogram>::new(), SparseHistogram::default());
    for (index, node) in cluster.nodes().iter().enumerate() {
        for (_, before, after) in intervals(samples, index) {
            for (hop, counts) in &after.hops {
                let earlier = before.hops.get(hop).unwrap_or(&none);
                waits.entry((hop, &node.region)).or_default().add_growth(earlier, counts);
            }
        }
    }
    let mut hops = BTreeMap::<String, HopFigures>::new();
    for ((hop, region), waits) in waits {
        if let [Some(p50), Some(p99)] = [0.5, 0.99].map(|share| waits.quantile(share)) {
            let figures = hops.entry(hop.clone()).or_default();
            figures.p50_ms.insert(region.clone(), p50.as_micros() as f64 / 1e3);
            figures.p99_ms.insert(region.clone(), p99.as_micros() as f64 / 1e3);
        }
    }
    hops
}

/// What the whole cluster did in a second. These counts repeat far better than cores or waits do.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct OverheadFigures {
    pub frames_per_s: f64,
    pub megabytes_per_s: f64,
    pub sleeps_per_s: f64,
    pub syncs_per_s: f64,
    /// These two are of the nodes' machines. With few idle cores, waiting threads batch their work,
    /// which flatters the other figures.
    pub idle_cores: f64,
    pub stolen_cores: f64,
}

pub(super) fn overhead(cluster: &Cluster, samples: &[ClusterSample]) -> OverheadFigures {
    let nodes = Vec::from_iter((0..cluster.nodes().len()).map(|node| intervals(samples, node)));
    let rate = |node: usize, count: fn(&Overhead) -> u64| {
        let (mut growth, mut span) = (0, Duration::ZERO);
        for (length, before, after) in &nodes[node] {
            growth += count(&after.overhead).saturating_sub(count(&before.overhead));
            span += *length;
        }
        if span.is_zero() { 0.0 } else { growth as f64 / span.as_secs_f64() }
    };
    let of_nodes = |count| (0..nodes.len()).map(|node| rate(node, count)).sum::<f64>();
    // Nodes that share a machine all report its times, so only one of them counts.
    let measured = cluster.nodes().iter().enumerate().filter(|(at, _)| !nodes[*at].is_empty());
    let machines: BTreeMap<_, usize> =
        measured.map(|(at, node)| (node.api.rsplit_once(':').map(|it| it.0), at)).collect();
    let of_machines = |count| machines.values().map(|node| rate(*node, count)).sum::<f64>();
    OverheadFigures {
        frames_per_s: of_nodes(|it| it.frames),
        megabytes_per_s: of_nodes(|it| it.bytes) / 1e6,
        sleeps_per_s: of_nodes(|it| it.sleeps),
        syncs_per_s: of_nodes(|it| it.syncs),
        idle_cores: of_machines(|it| it.idle_ms) / 1e3,
        stolen_cores: of_machines(|it| it.stolen_ms) / 1e3,
    }
}

/// The cores that a node's threads of each name took, while it ran.
pub(super) fn thread_cores(samples: &[ClusterSample], node: usize) -> BTreeMap<String, f64> {
    thread_shares(samples, node, |counters| &counters.thread_cpu_ms)
}

/// How many of them were ready to run and had no core, on average.
pub(super) fn thread_waits(samples: &[ClusterSample], node: usize) -> BTreeMap<String, f64> {
    thread_shares(samples, node, |counters| &counters.thread_wait_ms)
}

fn thread_shares(
    samples: &[ClusterSample],
    node: usize,
    totals_ms: fn(&ConsoleCounters) -> &BTreeMap<String, u64>,
) -> BTreeMap<String, f64> {
    let (mut spent_ms, mut span) = (BTreeMap::<&String, u64>::new(), Duration::ZERO);
    for (length, before, after) in intervals(samples, node) {
        span += length;
        for (name, total) in totals_ms(after) {
            let earlier = totals_ms(before).get(name).copied().unwrap_or(0);
            *spent_ms.entry(name).or_default() += total.saturating_sub(earlier);
        }
    }
    let cores = |millis: u64| (millis as f64 / span.as_secs_f64()).round() / 1e3;
    spent_ms.into_iter().map(|(name, millis)| (name.clone(), cores(millis))).collect()
}

/// Each two successive readings of one of a node's processes, with the time between them.
fn intervals(
    samples: &[ClusterSample],
    node: usize,
) -> Vec<(Duration, &ConsoleCounters, &ConsoleCounters)> {
    let answers = samples.iter().filter_map(|sample| sample.nodes[node].as_ref());
    let readings = Vec::from_iter(answers.filter_map(|it| Some((it.at, it.counters.as_deref()?))));
    let pairs = readings
        .array_windows()
        .map(|&[(from, before), (to, after)]| (to.saturating_sub(from), before, after));
    pairs.filter(|(_, before, after)| before.started_ms == after.started_ms).collect()
}
