//! The run second by second, and node by node.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::cluster::RoleName;
use meridian_model::{Cluster, StoreKind};
use serde::Serialize;

use super::counters::{thread_cores, thread_waits};
use super::{ByRegion, by_region};
use crate::bench::latencies::LatencyHistogram;
use crate::bench::sampler::{ClusterSample, NodeSample};
use crate::bench::tally::{LatencyClass, LoadTally, Second};
use crate::bench::workload::{Burst, RunPlan};

const MIB: f64 = (1 << 20) as f64;

/// One second. Counts are of what ended in it, and latencies of what was due in it.
#[derive(Clone, Debug, Serialize)]
pub struct SecondFigures {
    pub t_s: usize,
    pub attributes_acked: u64,
    /// Of those that were due in it.
    pub updates_acked: ByRegion,
    pub commits: u64,
    pub reads_answered: u64,
    pub failed: u64,
    pub cold_p50_ms: ByRegion,
    pub cold_p99_ms: ByRegion,
    pub cold_max_ms: ByRegion,
    pub hot_p99_ms: ByRegion,
    /// Of the cold transactions that used another region than their dispatcher's own.
    pub abroad_p99_ms: ByRegion,
    pub update_p50_ms: ByRegion,
    pub update_p99_ms: ByRegion,
    pub update_max_ms: ByRegion,
    pub get_p99_ms: ByRegion,
    /// Of gets, searches and histories.
    pub read_max_ms: ByRegion,
    /// The most that was seen, in the slowest region.
    pub store_lag_ms: BTreeMap<StoreKind, f64>,
    /// The most entries that any region had yet to merge.
    pub backlog_entries: u64,
    pub server_cores: f64,
    pub server_rss_mib: f64,
    pub generator_late_max_ms: f64,
}

/// The cold transactions that were due in the seconds of one burst.
#[derive(Clone, Debug, Serialize)]
pub struct BurstFigures {
    pub at_s: f64,
    pub cold_p50_ms: ByRegion,
    pub cold_p99_ms: ByRegion,
    pub cold_failed: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct NodeUse {
    pub name: String,
    pub roles: Vec<RoleName>,
    pub cores: f64,
    /// By name. For a thread that has its name to itself, this is its busy share.
    pub thread_cores: BTreeMap<String, f64>,
    /// Likewise the share of the time that it waited for a core.
    pub thread_waits: BTreeMap<String, f64>,
    pub peak_rss_mib: f64,
}

pub(super) fn burst_figures(plan: &RunPlan, tally: &LoadTally) -> Vec<BurstFigures> {
    let burst = |&Burst { at_s, for_s, .. }: &Burst| {
        let seconds = tally.seconds.iter().take((at_s + for_s).ceil() as usize).skip(at_s as usize);
        let cold = |region| -> LatencyHistogram {
            let group = (LatencyClass::Cold, region);
            seconds.clone().filter_map(|second| second.latencies.get(&group)).collect()
        };
        BurstFigures {
            at_s,
            cold_p50_ms: by_region(plan, |region| cold(region).quantile_ms(0.5)),
            cold_p99_ms: by_region(plan, |region| cold(region).quantile_ms(0.99)),
            cold_failed: (0..plan.regions().len()).map(|region| cold(region).failed()).sum(),
        }
    };
    plan.workload.bursts.iter().map(burst).collect()
}

pub(super) fn node_use(cluster: &Cluster, samples: &[ClusterSample]) -> Vec<NodeUse> {
    let nodes = cluster.nodes().iter().enumerate().map(|(index, node)| NodeUse {
        name: node.name.clone(),
        roles: node.roles.clone(),
        cores: cores(samples, index),
        thread_cores: thread_cores(samples, index),
        thread_waits: thread_waits(samples, index),
        peak_rss_mib: peak_rss_mib(samples, index),
    });
    nodes.collect()
}

/// `lags` has each store's lag at each of the samples.
pub(super) fn second_figures(
    plan: &RunPlan,
    tally: &LoadTally,
    samples: &[ClusterSample],
    lags: &[(StoreKind, Vec<Duration>)],
) -> Vec<SecondFigures> {
    let idle = Second::default();
    let nodes = 0..samples.first().map_or(0, |sample| sample.nodes.len());
    let before = |t_s| samples.partition_point(|sample| (sample.at.as_secs() as usize) < t_s);
    let moment = |t_s: usize| {
        let second = tally.seconds.get(t_s).unwrap_or(&idle);
        let quantiles = |class, share| {
            let latencies = |region| second.latencies.get(&(class, region));
            by_region(plan, |region| latencies(region).map_or(0.0, |it| it.quantile_ms(share)))
        };
        let (from, to) = (before(t_s), before(t_s + 1));
        let longest = |lags: &[Duration]| ms(lags[from..to].iter().copied().max());
        let node_samples =
            samples[from..to].iter().flat_map(|sample| sample.nodes.iter().flatten());
        let spanning = &samples[from.saturating_sub(1)..to];
        SecondFigures {
            t_s,
            attributes_acked: second.done.attributes_acked,
            updates_acked: by_region(plan, |region| {
                let latencies = second.latencies.get(&(LatencyClass::Update, region));
                latencies.map_or(0, |latencies| latencies.count() - latencies.failed()) as f64
            }),
            commits: second.done.commits,
            reads_answered: second.reads_answered,
            failed: second.latencies.values().map(|latencies| latencies.failed()).sum(),
            cold_p50_ms: quantiles(LatencyClass::Cold, 0.5),
            cold_p99_ms: quantiles(LatencyClass::Cold, 0.99),
            cold_max_ms: quantiles(LatencyClass::Cold, 1.0),
            hot_p99_ms: quantiles(LatencyClass::Hot, 0.99),
            abroad_p99_ms: quantiles(LatencyClass::ColdAbroad, 0.99),
            update_p50_ms: quantiles(LatencyClass::Update, 0.5),
            update_p99_ms: quantiles(LatencyClass::Update, 0.99),
            get_p99_ms: quantiles(LatencyClass::Get, 0.99),
            update_max_ms: quantiles(LatencyClass::Update, 1.0),
            read_max_ms: by_region(plan, |region| {
                let each = LatencyClass::READS
                    .iter()
                    .filter_map(|it| second.latencies.get(&(*it, region)));
                each.map(|it| it.quantile_ms(1.0)).fold(0.0, f64::max)
            }),
            store_lag_ms: lags.iter().map(|(kind, lags)| (*kind, longest(lags))).collect(),
            backlog_entries: node_samples.map(|node| node.backlog).max().unwrap_or(0),
            server_cores: nodes.clone().map(|node| cores(spanning, node)).sum(),
            server_rss_mib: nodes.clone().map(|node| peak_rss_mib(&samples[from..to], node)).sum(),
            generator_late_max_ms: ms(Some(second.latest_start)),
        }
    };
    (0..plan.duration.as_secs_f64().ceil() as usize).map(moment).collect()
}

fn node_samples(samples: &[ClusterSample], node: usize) -> impl Iterator<Item = &NodeSample> {
    samples.iter().filter_map(move |sample| sample.nodes[node].as_ref())
}

/// CPU time over wall time, from the first sample to the last.
pub(super) fn cores(samples: &[ClusterSample], node: usize) -> f64 {
    // Samples overlap, so a node may answer them out of order.
    let mut seen: Vec<&NodeSample> = node_samples(samples, node).collect();
    seen.sort_by_key(|it| it.at);
    let spent = seen.array_windows().map(|[earlier, later]| {
        let [earlier, later] = [earlier, later].map(|it| it.usage.cpu_seconds);
        // A count that has more than halved began again, with a new process.
        if later < earlier / 2.0 { later } else { later - earlier }
    });
    match samples {
        [first, .., last] => spent.sum::<f64>().max(0.0) / (last.at - first.at).as_secs_f64(),
        _ => 0.0,
    }
}

fn peak_rss_mib(samples: &[ClusterSample], node: usize) -> f64 {
    let bytes = node_samples(samples, node).map(|it| it.usage.resident_bytes).max();
    (bytes.unwrap_or(0) as f64 / MIB).round()
}

fn ms(time: Option<Duration>) -> f64 {
    time.unwrap_or_default().as_micros() as f64 / 1e3
}
