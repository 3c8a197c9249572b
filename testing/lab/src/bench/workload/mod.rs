//! A workload file as it is written. `testing/workloads/peak.toml` explains every key.
//!
//! Its figures are full scale; a [`RunPlan`] is what one run offers.

mod plan;

use anyhow::{Result, ensure};
use meridian_freight::Recipe;
use meridian_model::api::Ack;
use meridian_model::limits;
use meridian_planner::ExpectedLoad;
pub use plan::{RunPlan, Scale};
use serde::Deserialize;

use crate::local::{FaultKind, FaultSpec};

/// The longest time that any key may give: a month.
const MOST_SECONDS: f64 = 30.0 * 86_400.0;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub seed: u64,
    pub duration_s: f64,
    /// The share of the clients that use HTTP with no library, and so ignore the shedding level.
    #[serde(default)]
    pub http_share: f64,
    pub data: DataSpec,
    pub regions: RegionsSpec,
    pub updates: UpdatesSpec,
    pub transactions: TransactionsSpec,
    pub reads: ReadsSpec,
    #[serde(default)]
    pub bursts: Vec<Burst>,
    #[serde(default)]
    pub faults: Vec<ScheduledFault>,
    #[serde(default)]
    pub noise: NoiseSpec,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DataSpec {
    pub shipments: u64,
    pub containers: u64,
    pub attributes: u16,
    pub value_bytes: (u32, u32),
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegionsSpec {
    pub names: Vec<String>,
    pub share: Vec<f64>,
    /// First-second, first-third, second-third.
    pub round_trip_ms: Vec<f64>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UpdatesSpec {
    pub attributes_per_s: f64,
    pub attributes_per_write: (usize, usize),
    pub clients: u64,
    pub zipf: f64,
    pub on_hot_containers: f64,
    pub ack: Ack,
    #[serde(default = "one")]
    pub writes_per_call: usize,
    #[serde(default = "default_deadline_ms")]
    pub deadline_ms: f64,
    /// Every write has the time of its scan as its `as_of`.
    #[serde(default)]
    pub as_of: bool,
    /// So many of those scans were made earlier, by up to `late_by_s`.
    #[serde(default)]
    pub late_share: f64,
    #[serde(default)]
    pub late_by_s: f64,
}

fn one() -> usize {
    1
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransactionsSpec {
    pub per_s: f64,
    pub clients: u64,
    pub entities: (usize, usize),
    pub hot_share: f64,
    pub hot_containers: u64,
    pub hot_zipf: f64,
    #[serde(default)]
    pub hot_moves_every_s: f64,
    #[serde(default)]
    pub hot_unscaled: bool,
    #[serde(default)]
    pub think_ms: f64,
    #[serde(default)]
    pub backoff_ms: f64,
    #[serde(default = "default_deadline_ms")]
    pub deadline_ms: f64,
    #[serde(default)]
    pub conditional_share: f64,
    /// Transactions accept pending values.
    #[serde(default)]
    pub pipelined: bool,
    /// The share of those given one that never send their transaction. They do not count as offered.
    #[serde(default)]
    pub vanishing_share: f64,
    /// Dispatchers know the other regions' gateways, and use them while their own region is closed.
    #[serde(default)]
    pub fail_over: bool,
}

fn default_deadline_ms() -> f64 {
    limits::DEFAULT_TIMEOUT.as_secs_f64() * 1e3
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReadsSpec {
    pub gets_per_s: f64,
    pub searches_per_s: f64,
    pub histories_per_s: f64,
    pub subscribers: u64,
    /// Watches that each follow one shipment.
    #[serde(default)]
    pub watchers: u64,
    #[serde(default = "default_deadline_ms")]
    pub deadline_ms: f64,
}

/// What crowded hosts do to the benchmark's own cluster throughout the load. The default is nothing.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NoiseSpec {
    /// The shares of their time for which the luckiest and the unluckiest node wait for a core.
    pub lost_share: (f64, f64),
    /// How long one such wait lasts.
    pub slice_ms: (f64, f64),
    /// Added each way to the links of every node that is more than a hub.
    pub link_ms: u32,
    /// So many of those in each region have `slow_link_ms` added as well.
    pub slow_nodes: usize,
    pub slow_link_ms: u32,
}

impl Default for NoiseSpec {
    fn default() -> Self {
        let (lost_share, link_ms, slow_nodes, slow_link_ms) = Default::default();
        Self { lost_share, slice_ms: (5.0, 80.0), link_ms, slow_nodes, slow_link_ms }
    }
}

impl NoiseSpec {
    pub fn is_quiet(&self) -> bool {
        self.lost_share.1 == 0.0
            && self.link_ms == 0
            && (self.slow_nodes == 0 || self.slow_link_ms == 0)
    }

    fn check(&self) -> Result<()> {
        let is_within = |(from, to), least, most| least <= from && from <= to && to <= most;
        ensure!(
            is_within(self.lost_share, 0.0, 0.9),
            "noise.lost_share must be a range within 0 to 0.9"
        );
        ensure!(
            is_within(self.slice_ms, 1.0, 1e3),
            "noise.slice_ms must be a range within 1 to 1000"
        );
        ensure!(self.link_ms <= 1_000, "noise.link_ms must be at most 1000");
        ensure!(self.slow_link_ms <= 1_000, "noise.slow_link_ms must be at most 1000");
        Ok(())
    }
}

/// Multiplies rates for a while. Bursts that overlap multiply each other.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    pub at_s: f64,
    pub for_s: f64,
    pub factor: f64,
    /// Otherwise it multiplies every rate.
    #[serde(default)]
    pub updates_only: bool,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScheduledFault {
    pub at_s: f64,
    pub for_s: f64,
    pub kind: FaultKind,
    pub target: String,
    pub ms: Option<u32>,
}

impl ScheduledFault {
    pub fn fault_spec(&self) -> FaultSpec {
        FaultSpec { kind: self.kind, target: self.target.clone(), ms: self.ms }
    }
}

impl Workload {
    pub fn parse(toml: &str) -> Result<Self> {
        let workload: Self = toml::from_str(toml)?;
        workload.check_numbers()?;
        workload.check_shape()?;
        workload.noise.check()?;
        Ok(workload)
    }

    /// The most that a burst multiplies the rates by.
    pub fn highest_burst(&self) -> f64 {
        self.bursts.iter().map(|burst| burst.factor).fold(1.0, f64::max)
    }

    /// For the planner, with every rate multiplied by `burst`.
    pub fn load(&self, burst: f64) -> ExpectedLoad {
        let Self { data, regions, updates, transactions, reads, .. } = self;
        let mean = |(least, most): (usize, usize)| (least + most) as f64 / 2.0;
        let meridian_model::Attributes { indexed, text, .. } =
            meridian_model::Attributes::freight();
        ExpectedLoad {
            attributes: updates.attributes_per_s * burst,
            attributes_per_write: mean(updates.attributes_per_write),
            transactions: transactions.per_s * burst,
            entities_per_transaction: mean(transactions.entities),
            gets: reads.gets_per_s * burst,
            searches: reads.searches_per_s * burst,
            histories: reads.histories_per_s * burst,
            subscribers: reads.subscribers as f64,
            transacting_clients: transactions.clients as f64,
            other_clients: updates.clients as f64,
            busiest_share: regions.share.iter().copied().fold(0.0, f64::max),
            entities: (data.shipments + data.containers) as f64,
            attributes_per_entity: data.attributes.into(),
            marks_per_entity: if updates.as_of { (indexed.len() + text.len()) as f64 } else { 0.0 },
            value_bytes: f64::from(data.value_bytes.0 + data.value_bytes.1) / 2.0,
            ..ExpectedLoad::PEAK
        }
    }

    fn check_numbers(&self) -> Result<()> {
        let Self { updates, transactions, reads, regions, .. } = self;
        let mut numbers = vec![
            ("duration_s", self.duration_s, MOST_SECONDS),
            ("http_share", self.http_share, 1.0),
            ("updates.attributes_per_s", updates.attributes_per_s, 1e12),
            ("updates.zipf", updates.zipf, 100.0),
            ("updates.on_hot_containers", updates.on_hot_containers, 1.0),
            ("updates.late_share", updates.late_share, 1.0),
            ("updates.late_by_s", updates.late_by_s, MOST_SECONDS),
            ("updates.deadline_ms", updates.deadline_ms, MOST_SECONDS * 1e3),
            ("transactions.per_s", transactions.per_s, 1e12),
            ("transactions.hot_share", transactions.hot_share, 1.0),
            ("transactions.hot_zipf", transactions.hot_zipf, 100.0),
            ("transactions.hot_moves_every_s", transactions.hot_moves_every_s, MOST_SECONDS),
            ("transactions.think_ms", transactions.think_ms, MOST_SECONDS * 1e3),
            ("transactions.backoff_ms", transactions.backoff_ms, MOST_SECONDS * 1e3),
            ("transactions.deadline_ms", transactions.deadline_ms, MOST_SECONDS * 1e3),
            ("transactions.conditional_share", transactions.conditional_share, 1.0),
            ("transactions.vanishing_share", transactions.vanishing_share, 1.0),
            ("reads.gets_per_s", reads.gets_per_s, 1e12),
            ("reads.searches_per_s", reads.searches_per_s, 1e12),
            ("reads.histories_per_s", reads.histories_per_s, 1e12),
            ("reads.deadline_ms", reads.deadline_ms, MOST_SECONDS * 1e3),
        ];
        numbers.extend(regions.share.iter().map(|share| ("regions.share", *share, 1.0)));
        numbers.extend(regions.round_trip_ms.iter().map(|ms| ("regions.round_trip_ms", *ms, 1e4)));
        numbers.extend(self.bursts.iter().map(|burst| ("bursts.factor", burst.factor, 1e6)));
        let bursts = self.bursts.iter().map(|burst| (burst.at_s, burst.for_s));
        for (at_s, for_s) in bursts.chain(self.faults.iter().map(|f| (f.at_s, f.for_s))) {
            numbers.extend([("at_s", at_s, MOST_SECONDS), ("for_s", for_s, MOST_SECONDS)]);
        }
        let is_lull = |burst: &Burst| burst.updates_only && burst.factor < 1.0;
        ensure!(!self.bursts.iter().any(is_lull), "with updates_only, bursts.factor is at least 1");
        for (key, value, most) in numbers {
            ensure!((0.0..=most).contains(&value), "{key} is {value}; it must be from 0 to {most}");
        }
        Ok(())
    }

    fn check_shape(&self) -> Result<()> {
        let RegionsSpec { names, share, round_trip_ms } = &self.regions;
        let pairs = names.len() * names.len().saturating_sub(1) / 2;
        ensure!([1, 3, 5].contains(&names.len()), "regions.names must list 1, 3 or 5 regions");
        ensure!(share.len() == names.len(), "regions.share needs a figure for each region");
        ensure!((share.iter().sum::<f64>() - 1.0).abs() < 0.05, "regions.share must add up to 1");
        ensure!(round_trip_ms.len() == pairs, "regions.round_trip_ms needs {pairs} figures");

        let (least, most) = self.updates.attributes_per_write;
        let attributes = self.data.attributes.into();
        ensure!(
            1 <= least && least <= most && most <= attributes,
            "updates.attributes_per_write must be a range within 1 to {attributes}"
        );
        let most_writes = limits::ENTITIES.min(limits::PARTS / most);
        ensure!(
            (1..=most_writes).contains(&self.updates.writes_per_call),
            "updates.writes_per_call must be from 1 to {most_writes}"
        );
        let (least, most) = self.transactions.entities;
        ensure!(
            2 <= least && least <= most && most < limits::ENTITIES,
            "transactions.entities must be a range within 2 to {}",
            limits::ENTITIES - 1
        );
        ensure!(
            self.updates.late_share == 0.0 || (self.updates.as_of && self.updates.late_by_s > 0.0),
            "updates.late_share needs updates.as_of and updates.late_by_s"
        );
        ensure!(self.updates.deadline_ms > 0.0, "updates.deadline_ms must be above 0");
        ensure!(self.transactions.deadline_ms > 0.0, "transactions.deadline_ms must be above 0");
        ensure!(self.reads.deadline_ms > 0.0, "reads.deadline_ms must be above 0");
        Ok(())
    }

    fn recipe(&self, shipments: u64, containers: u64) -> Recipe {
        let DataSpec { attributes, value_bytes, .. } = self.data;
        Recipe { seed: self.seed, shipments, containers, attributes, value_bytes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_planners_peak_is_the_workload_files() {
        let peak = Workload::parse(include_str!("../../../../workloads/peak.toml")).unwrap();
        assert_eq!(ExpectedLoad { busiest_share: 0.0, ..peak.load(1.0) }, ExpectedLoad::PEAK);
    }
}
