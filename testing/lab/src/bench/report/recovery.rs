//! What each fault cost: the longest stall, the backlog, and the time to catch up.

use std::ops::Range;
use std::time::Duration;

use meridian_model::Region;
use serde::Serialize;

use crate::bench::faults::FaultEpisode;
use crate::bench::latencies::LatencyHistogram;
use crate::bench::sampler::ClusterSample;
use crate::bench::tally::{LatencyClass, LoadTally};
use crate::local::FaultKind;

/// A node is current when it has everything that any node had this long ago.
const CURRENT: Duration = Duration::from_secs(1);
/// Stalls are blamed on a fault for this long after all has caught up, or until the next fault.
const AFTERMATH: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Serialize)]
pub struct FaultRecovery {
    pub kind: FaultKind,
    pub target: String,
    /// What it hit; empty if it was applied from outside to nodes unknown.
    pub nodes: Vec<String>,
    pub at_s: f64,
    pub for_s: f64,
    /// Of any cold transaction, outside the regions that were down, cut off or catching up.
    pub longest_stall_ms: f64,
    /// The same, of those that were never rejected. Now and then a cold transaction draws one of
    /// the busiest shipments, and loses race after race whether or not there is a fault.
    pub longest_unrejected_ms: f64,
    /// The same again, from the second in which the fault ended.
    pub longest_on_return_ms: f64,
    /// In the regions that it spared: before the first fault, and from its end until all had caught up.
    pub cold_p99_before_ms: f64,
    pub cold_p99_catching_up_ms: f64,
    /// How many cold transactions got no final answer.
    pub cold_failed: u64,
    /// When it ended: what a cut-off region had yet to merge, or else `entries_behind`.
    pub backlog_entries: u64,
    /// When it ended: how far what it hit was behind the global log.
    pub entries_behind: u64,
    /// Infinite if that never happened.
    pub caught_up_s: f64,
    /// If it took out a region: from its end until 99% of one second's cold transactions from there had
    /// their final answers, at home or abroad. Infinite if that never happened.
    pub verdicts_again_s: Option<f64>,
}

pub(super) fn assess(
    episodes: &[FaultEpisode],
    samples: &[ClusterSample],
    tally: &LoadTally,
) -> Vec<FaultRecovery> {
    let current: Vec<Option<Duration>> = episodes.iter().map(|e| current_at(e, samples)).collect();
    let outages = || episodes.iter().zip(&current).map(|(e, at)| (e, at.unwrap_or(Duration::MAX)));
    let is_out = |region: usize, second: usize| {
        outages().any(|(episode, over)| {
            episode.regions.contains(&Region(region as u8))
                && seconds(episode.span.start..over).contains(&second)
        })
    };
    let assess = |((episode, over), current): ((&FaultEpisode, Duration), &Option<Duration>)| {
        let later = episodes.iter().map(|other| other.span.start).filter(|at| *at > over);
        let next = later.map(|at| at.saturating_sub(2 * CURRENT)).min().unwrap_or(Duration::MAX);
        let blamed =
            seconds(episode.span.start..over.saturating_add(AFTERMATH).min(next.max(over)));
        let seconds = tally.seconds.iter().enumerate().filter(|(at, _)| blamed.contains(at));
        let unrejected_since = |start: Duration| {
            (seconds.clone())
                .flat_map(|(at, second)| {
                    second.longest_unrejected_ms.iter().map(move |it| (at, it))
                })
                .filter(|(at, (region, _))| *at as u64 >= start.as_secs() && !is_out(**region, *at))
                .fold(0.0, |longest, (_, (_, ms))| ms.max(longest))
        };
        let [unrejected, on_return] = [Duration::ZERO, episode.span.end].map(unrejected_since);
        let stalls: LatencyHistogram = seconds
            .flat_map(|(at, second)| second.latencies.iter().map(move |latencies| (at, latencies)))
            .filter(|(at, ((class, region), _))| {
                *class == LatencyClass::Cold && !is_out(*region, *at)
            })
            .map(|(_, (_, latencies))| latencies)
            .collect();
        let spared_p99 = |span: Range<Duration>| {
            let (first, end) = (span.start.as_secs() as usize, span.end.as_secs() as usize);
            let latencies =
                tally.seconds.iter().take(end).skip(first).flat_map(|second| &second.latencies);
            let is_spared = |region: usize| !episode.regions.contains(&Region(region as u8));
            let cold = latencies
                .filter(|((class, region), _)| *class == LatencyClass::Cold && is_spared(*region));
            cold.map(|(_, latencies)| latencies).collect::<LatencyHistogram>().quantile_ms(0.99)
        };
        let first_fault = episodes.iter().map(|it| it.span.start).min().unwrap_or_default();
        let (unmerged, entries_behind) = count_entries_behind(episode, samples);
        let cut_off = episode.kind.cuts() && !episode.regions.is_empty();
        FaultRecovery {
            kind: episode.kind,
            target: episode.target.clone(),
            nodes: episode.names.clone(),
            at_s: episode.span.start.as_secs_f64(),
            for_s: (episode.span.end - episode.span.start).as_secs_f64(),
            longest_stall_ms: stalls.quantile_ms(1.0),
            longest_unrejected_ms: unrejected,
            longest_on_return_ms: on_return,
            cold_p99_before_ms: spared_p99(Duration::ZERO..first_fault.saturating_sub(CURRENT)),
            cold_p99_catching_up_ms: spared_p99(episode.span.end..over.saturating_add(CURRENT)),
            cold_failed: stalls.failed(),
            backlog_entries: if cut_off { unmerged } else { entries_behind },
            entries_behind,
            verdicts_again_s: (!episode.regions.is_empty())
                .then(|| verdicts_again_s(episode, tally)),
            caught_up_s: current.map_or(f64::INFINITY, |at| (at - episode.span.end).as_secs_f64()),
        }
    };
    outages().zip(&current).map(assess).collect()
}

fn verdicts_again_s(episode: &FaultEpisode, tally: &LoadTally) -> f64 {
    let first = seconds(episode.span.end..episode.span.end).start;
    let seconds = tally.seconds.iter().enumerate().skip(first);
    let answered_by = seconds.filter_map(|(at, second)| {
        let groups = episode.regions.iter().flat_map(|region| {
            [LatencyClass::Cold, LatencyClass::ColdAbroad].map(|class| (class, region.0.into()))
        });
        let cold: LatencyHistogram = groups.filter_map(|it| second.latencies.get(&it)).collect();
        (cold.count() > 0).then(|| (at + 1) as f64 + cold.quantile_ms(0.99) / 1e3)
    });
    (answered_by.fold(f64::INFINITY, f64::min) - episode.span.end.as_secs_f64()).max(0.0)
}

/// The seconds that a span touches, and the one before, whose operations may still be waiting.
fn seconds(span: Range<Duration>) -> Range<usize> {
    span.start.as_secs().saturating_sub(1) as usize..span.end.as_secs().saturating_add(1) as usize
}

/// The first sample after the fault's end that finds everything it hit healthy and current.
fn current_at(episode: &FaultEpisode, samples: &[ClusterSample]) -> Option<Duration> {
    let head_at = |at: Duration| {
        let before = samples.partition_point(|sample| sample.at <= at);
        samples[..before].last().map(ClusterSample::head).unwrap_or_default()
    };
    let is_current = |sample: &&ClusterSample| {
        let wanted = head_at(episode.span.end.max(sample.at.saturating_sub(CURRENT)));
        let mut hit = episode.nodes.iter().map(|node| sample.nodes[*node].as_ref());
        hit.all(|node| node.is_some_and(|node| node.is_healthy && node.position() >= wanted))
    };
    samples.iter().filter(|it| it.at > episode.undone).find(is_current).map(|it| it.at)
}

/// The most that any node it hit had yet to merge, and to apply, as last seen before its end.
fn count_entries_behind(episode: &FaultEpisode, samples: &[ClusterSample]) -> (u64, u64) {
    let before = &samples[..samples.partition_point(|sample| sample.at <= episode.span.end)];
    let after = |position| before.last().map_or(0, |sample| sample.entries_after(position));
    let last_seen =
        |node: &usize| before.iter().rev().find_map(|sample| sample.nodes[*node].as_ref());
    let hit = episode.nodes.iter().filter_map(last_seen);
    hit.fold((0, 0), |(unmerged, behind), node| {
        (node.backlog.max(unmerged), after(node.position()).max(behind))
    })
}
