//! A benchmark's workload file, as the load to plan for.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use meridian_lab::bench::workload::Workload;
use meridian_planner::ExpectedLoad;

use super::load::read;

#[derive(clap::Args)]
#[group(conflicts_with = "found")]
pub(super) struct WorkloadArgs {
    /// Plan for this workload file, and give the cluster its attributes. The figures below override it
    #[arg(long, value_name = "FILE")]
    workload: Option<PathBuf>,
    /// Multiplies the workload's counts and rates
    #[arg(long, value_name = "S", requires = "workload")]
    scale: Option<f64>,
    /// Overrides --scale for the entities stored
    #[arg(long, value_name = "D", requires = "workload")]
    data_scale: Option<f64>,
}

impl WorkloadArgs {
    pub(super) fn is_named(&self) -> bool {
        self.workload.is_some()
    }

    /// The workload's load and regions, or `None` if no file is named.
    pub(super) fn load(&self) -> Result<Option<(ExpectedLoad, Vec<String>)>> {
        let Some(path) = &self.workload else { return Ok(None) };
        let workload = read(path, Workload::parse)?;
        let load = workload.load(workload.highest_burst());
        let scale = self.scale.unwrap_or(1.0);
        let data = self.data_scale.unwrap_or(scale);
        ensure!([scale, data].iter().all(|it| *it > 0.0 && *it <= 1e3), "a scale must be above 0");
        let load = ExpectedLoad { entities: load.entities * data, ..load.scaled(scale) };
        Ok(Some((load, workload.regions.names)))
    }
}
