//! What a run came to. The JSON report is [`BenchReport`] as it stands; the summary is its
//! `Display`.
//!
//! An infinite figure is written `null`. A percentile of no operations at all is 0.

mod counters;
mod recovery;
mod series;
mod summary;
#[cfg(test)]
mod tests;
mod visibility;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

pub use counters::{HopFigures, OverheadFigures};
use meridian_checker::{Breach, BreachKind, EntitySample};
use meridian_model::{Cluster, Position, StoreKind};
pub use recovery::FaultRecovery;
use serde::Serialize;
pub use series::{BurstFigures, NodeUse, SecondFigures};

use super::faults::FaultEpisode;
use super::latencies::LatencyHistogram;
use super::sampler::ClusterSample;
use super::tally::{LatencyClass, LoadTally, WorkCounts};
use super::workload::RunPlan;
use crate::local::FaultKind;

/// If more than a hundredth of the operations start later than this, the generator is to blame
/// for a noticeable part of the latencies.
const TOLERABLE_LATENESS_MS: f64 = 5.0;
/// With a larger share of second attempts, they are half of the slowest hundredth.
const TOLERABLE_COLD_REJECTIONS: f64 = 0.005;

/// A figure for each region, by name.
pub type ByRegion = BTreeMap<String, f64>;

/// Everything that was measured, before it is summarized.
#[derive(Default)]
pub(crate) struct Measured {
    pub(crate) tally: LoadTally,
    /// Acks with their positions. One may be left out if an earlier ack had a later position.
    pub(crate) acks: Vec<(Duration, Position)>,
    pub(crate) samples: Vec<ClusterSample>,
    pub(crate) episodes: Vec<FaultEpisode>,
    pub(crate) generator_cores: f64,
    pub(crate) outcomes_never_learned: u64,
    pub(crate) import_s: f64,
    pub(crate) began_unix_s: f64,
    pub(crate) machines: usize,
    pub(crate) errors: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct BenchReport {
    pub breaches: Vec<Breach>,
    /// What went wrong that is no wrong answer: a crash, or a cluster that never settled.
    pub errors: Vec<String>,
    /// What to bear in mind when reading the figures.
    pub notes: Vec<String>,
    pub answers_checked: u64,
    pub server_cores: f64,
    pub overhead: OverheadFigures,
    pub updates: UpdateFigures,
    pub transactions: TransactionFigures,
    pub reads: ReadFigures,
    pub visible_p99_ms: BTreeMap<StoreKind, f64>,
    pub hops: BTreeMap<String, HopFigures>,
    pub faults: Vec<FaultRecovery>,
    pub bursts: Vec<BurstFigures>,
    /// Operations with no final answer, by cause.
    pub failures: BTreeMap<Cow<'static, str>, u64>,
    /// The same, by kind of operation.
    pub unanswered: BTreeMap<&'static str, u64>,
    /// Requests that may have taken effect, and whose resends got only `unknown` or `too_old`.
    pub outcomes_never_learned: u64,
    pub run: RunInfo,
    pub generator: GeneratorFigures,
    pub checker: CheckerFigures,
    pub nodes: Vec<NodeUse>,
    pub series: Vec<SecondFigures>,
}

/// Counted in attributes.
#[derive(Clone, Debug, Serialize)]
pub struct UpdateFigures {
    pub offered_per_s: f64,
    pub acked_per_s: f64,
    pub p50_ms: ByRegion,
    pub p99_ms: ByRegion,
}

#[derive(Clone, Debug, Serialize)]
pub struct TransactionFigures {
    pub offered_per_s: f64,
    pub commits_per_s: f64,
    /// Those whose final answer was that the slot is taken.
    pub slot_taken_per_s: f64,
    pub cold: ColdFigures,
    pub hot: HotFigures,
    pub abroad: AbroadFigures,
}

/// Of the transactions that used another region than their dispatcher's own, by the dispatcher's
/// region. The cold and the hot figures leave these out.
#[derive(Clone, Debug, Serialize)]
pub struct AbroadFigures {
    /// How many got a final answer.
    pub answered: ByRegion,
    pub cold_p50_ms: ByRegion,
    pub cold_p99_ms: ByRegion,
    pub hot_p99_ms: ByRegion,
}

#[derive(Clone, Debug, Serialize)]
pub struct ColdFigures {
    pub p50_ms: ByRegion,
    pub p99_ms: ByRegion,
    pub p999_ms: ByRegion,
    pub attempts_per_commit: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct HotFigures {
    pub p50_ms: ByRegion,
    pub p99_ms: ByRegion,
    /// A share of those that found their slot free.
    pub committed_within_1s: f64,
    pub attempts_per_commit: f64,
    pub commits_per_s: f64,
    pub commit_share: ByRegion,
    /// On the ten busiest containers.
    pub busiest_commit_share: ByRegion,
    /// On the busiest of all.
    pub hottest_commits_per_s: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct ReadFigures {
    pub answered_per_s: f64,
    /// Leaves out the gets that follow their client's own write.
    pub get_p99_ms: f64,
    pub own_write_get_p99_ms: f64,
    pub search_p99_ms: f64,
    pub history_p99_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct RunInfo {
    pub scale: f64,
    pub data_scale: f64,
    pub duration_s: f64,
    pub regions: Vec<String>,
    pub clients: u64,
    pub recipe: String,
    pub import_s: f64,
    pub began_unix_s: f64,
    pub load_machines: usize,
    /// Of the machine that wrote this report.
    pub machine_cores: usize,
}

#[derive(Clone, Debug, Serialize)]
pub struct GeneratorFigures {
    pub kept_up: bool,
    /// How long after their scheduled starts operations were begun. The latencies include this.
    pub late_p50_ms: f64,
    pub late_p99_ms: f64,
    pub late_p999_ms: f64,
    /// Of all the load machines. With a local cluster, this includes the relays that delay its links.
    pub cores: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct CheckerFigures {
    /// `breaches` describes only the first few of each kind.
    pub breach_counts: BTreeMap<BreachKind, u64>,
    /// The share of the entities whose reads and searches were checked.
    pub sampled_share: f64,
    pub checked: meridian_checker::CheckCounts,
    pub unchecked: meridian_checker::CheckCounts,
    pub unsettled: u64,
    pub closing_entities: u64,
}

impl BenchReport {
    pub(crate) fn new(
        plan: &RunPlan,
        cluster: &Cluster,
        measured: Measured,
        checked: meridian_checker::CheckReport,
        sample: EntitySample,
    ) -> Self {
        let run = run(plan, &measured);
        let Measured { tally, acks, samples, episodes, mut errors, .. } = measured;
        errors.extend(too_little_checked(&checked));
        let figures = ReportBuilder { plan, tally: &tally };
        let acks = visibility::AckTimes::new(acks);
        let loaded = &samples[..samples.partition_point(|sample| sample.at < plan.duration)];
        let lags =
            StoreKind::ALL.map(|kind| (kind, visibility::lags(cluster, kind, loaded, &acks)));
        let nodes = series::node_use(cluster, loaded);
        let generator = figures.generator(measured.generator_cores);
        let mut notes = notes(&generator, &episodes, &checked, sample);
        notes.extend(figures.cold_conflicts());
        Self {
            errors,
            notes,
            answers_checked: checked.checked.total(),
            server_cores: nodes.iter().map(|node| node.cores).sum(),
            overhead: counters::overhead(cluster, loaded),
            updates: figures.updates(),
            transactions: figures.transactions(),
            reads: figures.reads(),
            visible_p99_ms: lags.iter().map(|(kind, lags)| (*kind, p99_ms(lags))).collect(),
            hops: counters::hops(cluster, loaded),
            faults: recovery::assess(&episodes, &samples, &tally),
            bursts: series::burst_figures(plan, &tally),
            run,
            generator,
            nodes,
            series: series::second_figures(plan, &tally, loaded, &lags),
            unanswered: figures.unanswered(),
            outcomes_never_learned: measured.outcomes_never_learned,
            failures: tally.failures,
            breaches: checked.breaches,
            checker: CheckerFigures {
                breach_counts: checked.breach_counts,
                sampled_share: sample.share(),
                checked: checked.checked,
                unchecked: checked.unchecked,
                unsettled: checked.unsettled,
                closing_entities: checked.closing_entities,
            },
        }
    }

    /// Whether every promise was kept, and the run was checked to its end.
    pub fn passed(&self) -> bool {
        self.breaches.is_empty() && self.errors.is_empty()
    }
}

struct ReportBuilder<'a> {
    plan: &'a RunPlan,
    tally: &'a LoadTally,
}

impl ReportBuilder<'_> {
    fn updates(&self) -> UpdateFigures {
        let work = self.tally.work(LatencyClass::Update, None);
        UpdateFigures {
            offered_per_s: self.per_s(work.attributes_offered),
            acked_per_s: self.per_s(work.attributes_acked),
            p50_ms: self.quantiles(LatencyClass::Update, 0.5),
            p99_ms: self.quantiles(LatencyClass::Update, 0.99),
        }
    }

    fn transactions(&self) -> TransactionFigures {
        let abroad = [LatencyClass::ColdAbroad, LatencyClass::HotAbroad];
        let classes = [LatencyClass::Cold, LatencyClass::Hot, abroad[0], abroad[1]];
        let works @ [cold, hot, ..] = classes.map(|class| self.tally.work(class, None));
        let answered_abroad = |region| {
            let all = abroad.map(|class| self.tally.latencies(class, Some(region)));
            all.iter().map(|it| it.count() - it.failed()).sum::<u64>() as f64
        };
        let offered = classes.map(|class| self.tally.latencies(class, None).count());
        let hot_share = |count: fn(WorkCounts) -> u64| {
            by_region(self.plan, |at| {
                ratio(count(self.tally.work(LatencyClass::Hot, Some(at))), count(hot))
            })
        };
        TransactionFigures {
            offered_per_s: self.per_s(offered.iter().sum()),
            commits_per_s: self.per_s(works.iter().map(|it| it.commits).sum()),
            slot_taken_per_s: self.per_s(works.iter().map(|it| it.slot_taken).sum()),
            cold: ColdFigures {
                p50_ms: self.quantiles(LatencyClass::Cold, 0.5),
                p99_ms: self.quantiles(LatencyClass::Cold, 0.99),
                p999_ms: self.quantiles(LatencyClass::Cold, 0.999),
                attempts_per_commit: ratio(cold.attempts, cold.commits),
            },
            hot: HotFigures {
                p50_ms: self.quantiles(LatencyClass::Hot, 0.5),
                p99_ms: self.quantiles(LatencyClass::Hot, 0.99),
                committed_within_1s: ratio(hot.commits_within_1s, hot.slot_free),
                attempts_per_commit: ratio(hot.attempts, hot.commits),
                commits_per_s: self.per_s(hot.commits),
                commit_share: hot_share(|work| work.commits),
                busiest_commit_share: hot_share(|work| work.busiest_commits),
                hottest_commits_per_s: self.per_s(hot.hottest_commits),
            },
            abroad: AbroadFigures {
                answered: by_region(self.plan, answered_abroad),
                cold_p50_ms: self.quantiles(LatencyClass::ColdAbroad, 0.5),
                cold_p99_ms: self.quantiles(LatencyClass::ColdAbroad, 0.99),
                hot_p99_ms: self.quantiles(LatencyClass::HotAbroad, 0.99),
            },
        }
    }

    /// Few containers under many transactions make even the cold ones conflict.
    fn cold_conflicts(&self) -> Option<String> {
        let rejected = |at| {
            let offered = self.tally.latencies(LatencyClass::Cold, Some(at)).count();
            ratio(self.tally.work(LatencyClass::Cold, Some(at)).rejections, offered)
        };
        let worst = (0..self.plan.regions().len()).map(rejected).fold(0.0, f64::max);
        (worst > TOLERABLE_COLD_REJECTIONS).then(|| {
            format!(
                "in one region {:.1}% of the cold transactions were rejected and tried again, which \
                 lengthens their p99; a larger --data-scale makes that rarer",
                100.0 * worst
            )
        })
    }

    fn reads(&self) -> ReadFigures {
        let all = LatencyClass::READS.map(|class| self.tally.latencies(class, None));
        let answered_per_s = self.per_s(all.iter().map(|it| it.count() - it.failed()).sum());
        let [get_p99_ms, own_write_get_p99_ms, search_p99_ms, history_p99_ms] =
            all.map(|it| it.quantile_ms(0.99));
        ReadFigures {
            answered_per_s,
            get_p99_ms,
            own_write_get_p99_ms,
            search_p99_ms,
            history_p99_ms,
        }
    }

    fn unanswered(&self) -> BTreeMap<&'static str, u64> {
        let failed = LatencyClass::NAMED
            .map(|(class, name)| (name, self.tally.latencies(class, None).failed()));
        failed.into_iter().filter(|(_, count)| *count > 0).collect()
    }

    fn generator(&self, cores: f64) -> GeneratorFigures {
        let [late_p50_ms, late_p99_ms, late_p999_ms] =
            [0.5, 0.99, 0.999].map(|q| self.tally.lateness.quantile_ms(q));
        let shed = self.tally.failures.contains_key(crate::bench::load::SHED);
        let kept_up = late_p99_ms <= TOLERABLE_LATENESS_MS && !shed;
        GeneratorFigures { kept_up, late_p50_ms, late_p99_ms, late_p999_ms, cores }
    }

    fn quantiles(&self, class: LatencyClass, share: f64) -> ByRegion {
        by_region(self.plan, |region| self.tally.latencies(class, Some(region)).quantile_ms(share))
    }

    fn per_s(&self, count: u64) -> f64 {
        count as f64 / self.plan.duration.as_secs_f64()
    }
}

fn run(plan: &RunPlan, measured: &Measured) -> RunInfo {
    RunInfo {
        scale: plan.scale,
        data_scale: plan.data_scale,
        duration_s: plan.duration.as_secs_f64(),
        regions: plan.regions().into(),
        clients: plan.clients(),
        recipe: plan.freight.recipe().to_string(),
        import_s: measured.import_s,
        began_unix_s: measured.began_unix_s,
        load_machines: measured.machines,
        machine_cores: crate::bench::cores(),
    }
}

fn notes(
    generator: &GeneratorFigures,
    episodes: &[FaultEpisode],
    checked: &meridian_checker::CheckReport,
    sample: EntitySample,
) -> Vec<String> {
    let mut notes = Vec::new();
    if !generator.kept_up {
        notes.push(format!(
            "the load generator could not keep up: a hundredth of the operations began over \
             {:.1} ms late, and the latencies include that",
            generator.late_p99_ms
        ));
    }
    if episodes.iter().any(|e| e.kind == FaultKind::PowerLoss && !e.names.is_empty()) {
        notes.push("on one machine power_loss is only a kill: unsynced writes survive it".into());
    }
    if episodes.iter().any(|e| e.kind == FaultKind::OldDisk && !e.regions.is_empty()) {
        notes.push("no promise covers old disks under every replica of a group at once".into());
    }
    if sample != EntitySample::ALL {
        notes.push(format!(
            "every ack and verdict was checked, and the reads of {:.1}% of the entities",
            100.0 * sample.share()
        ));
    }
    if checked.unchecked.total() > 0 {
        notes.push(format!("{} answers could be checked only in part", checked.unchecked.total()));
    }
    notes
}

/// Finding no breach says little of a run if over a tenth of its answers could not be checked in full.
fn too_little_checked(report: &meridian_checker::CheckReport) -> Option<String> {
    let unchecked = report.unchecked.total();
    let all = unchecked + report.checked.total();
    (10 * unchecked > all)
        .then(|| format!("{unchecked} of {all} answers could be checked only in part"))
}

fn by_region(plan: &RunPlan, figure: impl Fn(usize) -> f64) -> ByRegion {
    plan.regions().iter().enumerate().map(|(at, name)| (name.clone(), figure(at))).collect()
}

/// Nothing out of nothing is 0.
fn ratio(part: u64, whole: u64) -> f64 {
    if part == 0 { 0.0 } else { part as f64 / whole as f64 }
}

fn p99_ms(lags: &[Duration]) -> f64 {
    let mut latencies = LatencyHistogram::default();
    lags.iter().for_each(|lag| latencies.record(Some(*lag)));
    latencies.quantile_ms(0.99)
}
