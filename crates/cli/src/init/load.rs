//! The load that `init` is told of: a workload file, or a few figures.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meridian_model::Attributes;
use meridian_planner::{Costs, ExpectedLoad, PlanInput};

/// The share of the peak that is assumed for any figure that is not stated.
const UNSTATED_LOAD: f64 = 0.01;
const UNSTATED_ENTITIES: f64 = 1e6;
const REGIONS: [&str; 3] = ["east", "central", "west"];

#[derive(clap::Args)]
// The parser leaves the group of a struct empty if that flattens another.
#[group(conflicts_with = "found", args = ["attributes_per_s", "transactions_per_s", "gets_per_s"])]
#[group(args = ["entities", "marks", "outage", "span", "replicas", "copies", "spread", "costs"])]
#[command(next_help_heading = "The load, in all regions together")]
pub(super) struct LoadArgs {
    #[cfg(feature = "lab")]
    #[command(flatten)]
    workload: super::workload::WorkloadArgs,
    /// Attribute updates a second [default: 15000]
    #[arg(long, value_name = "N")]
    attributes_per_s: Option<u32>,
    /// [default: 400]
    #[arg(long, value_name = "N")]
    transactions_per_s: Option<u32>,
    /// [default: 1000]
    #[arg(long, value_name = "N")]
    gets_per_s: Option<u32>,
    /// Entities stored [default: 1000000]
    #[arg(long, value_name = "N")]
    entities: Option<u64>,
    /// How many searchable attributes of each entity are written with an as_of [default: 0]
    #[arg(long, value_name = "N")]
    marks: Option<u16>,
    /// How long a region may be cut off, and still catch up from the logs
    #[arg(long, value_name = "MINUTES", default_value_t = 10)]
    outage: u32,
    /// For how long the disks must hold what this load writes. The archive keeps all of it
    #[arg(long, value_name = "MINUTES", default_value_t = 15)]
    span: u32,
    /// Replicas of each Raft group in each region: 3, or 1 for testing
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=3))]
    replicas: u8,
    /// Copies of each key-value shard in each region. By default 2, on six machines or more whose
    /// disks hold them
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=8))]
    copies: Option<u8>,
    /// Keep every machine. Those that the load does not need take indexes and archives, or are spares
    #[arg(long, conflicts_with = "size")]
    spread: bool,
    /// Your own measurements, in TOML, such as `gateway_call_us = 10`. See docs/operations/sizing.md
    #[arg(long, value_name = "FILE")]
    costs: Option<PathBuf>,
}

impl LoadArgs {
    /// Also returns the regions to plan for when no machines are listed.
    pub(super) fn plan_input(&self) -> Result<(PlanInput, Vec<String>)> {
        let (mut load, regions) = self.base_load()?;
        load.attributes = self.attributes_per_s.map_or(load.attributes, f64::from);
        load.transactions = self.transactions_per_s.map_or(load.transactions, f64::from);
        load.gets = self.gets_per_s.map_or(load.gets, f64::from);
        load.entities = self.entities.map_or(load.entities, |count| count as f64);
        load.marks_per_entity = self.marks.map_or(load.marks_per_entity, f64::from);
        [load.outage, load.span] =
            [self.outage, self.span].map(|it| Duration::from_mins(it.into()));
        let costs = self.costs.as_ref().map(|path| read(path, parse_costs)).transpose()?;
        let (costs, replicas, copies) = (costs.unwrap_or_default(), self.replicas, self.copies);
        let spread = self.spread;
        Ok((PlanInput { costs, replicas, copies, spread, ..PlanInput::new(load) }, regions))
    }

    /// The attributes that the load needs.
    pub(super) fn attributes(&self) -> Attributes {
        #[cfg(feature = "lab")]
        if self.workload.is_named() {
            return Attributes::freight();
        }
        Attributes::default()
    }

    fn base_load(&self) -> Result<(ExpectedLoad, Vec<String>)> {
        #[cfg(feature = "lab")]
        if let Some(named) = self.workload.load()? {
            return Ok(named);
        }
        let mut load = ExpectedLoad::PEAK.scaled(UNSTATED_LOAD);
        load.entities = UNSTATED_ENTITIES;
        Ok((load, REGIONS.map(str::to_owned).into()))
    }
}

pub(super) fn read<T>(path: &Path, parse: impl Fn(&str) -> Result<T>) -> Result<T> {
    let text = fs::read_to_string(path).map_err(anyhow::Error::from);
    text.and_then(|text| parse(&text)).with_context(|| path.display().to_string())
}

fn parse_costs(text: &str) -> Result<Costs> {
    let is_cost = |value: &toml::Value| {
        let number = value.as_float().or(value.as_integer().map(|it| it as f64));
        number.is_some_and(|it| it > 0.0 && it.is_finite())
    };
    let table: toml::Table = toml::from_str(text)?;
    ensure!(table.values().all(is_cost), "every cost must be a number above 0");
    Ok(table.try_into()?)
}
