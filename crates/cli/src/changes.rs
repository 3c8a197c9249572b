//! What the commands that change a running cluster have in common.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use meridian_admin::ClusterStatus;
use meridian_model::{Lane, Peer, Region};
use meridian_protocol::RegionHealth;

use crate::output::note;

pub(crate) const POLL: Duration = Duration::from_millis(250);
/// A region that has only just lost a machine is given this long to elect new leaders.
const FAILOVER: Duration = Duration::from_secs(5);

/// Returns a status in which each of these regions can take part in a change, or fails.
pub(crate) async fn await_open_regions(
    mut status: ClusterStatus,
    regions: &[Region],
) -> Result<ClusterStatus> {
    let began = Instant::now();
    while let Some(closed) = regions.iter().find(|region| !is_open(&status, **region)) {
        ensure!(
            began.elapsed() < FAILOVER,
            "{} is down or cut off, so its roles cannot change; nothing was changed. {}",
            status.cluster.region_name(*closed),
            status.problems().first().map_or("", String::as_str)
        );
        tokio::time::sleep(POLL).await;
        status = ClusterStatus::take(&status.cluster).await;
    }
    Ok(status)
}

fn is_open(status: &ClusterStatus, region: Region) -> bool {
    status.leader_beside(Peer::Hub { region, lane: Lane(0) }).is_some()
        && status.hubs(region).any(|hub| hub.health <= RegionHealth::Behind)
}

/// Prints, on standard error, the lines that were not among those last `shown`.
pub(crate) fn show_new(lines: Vec<String>, shown: &mut BTreeSet<String>) {
    lines
        .iter()
        .filter(|line| !shown.contains(*line))
        .for_each(|line| note(format_args!("{line}")));
    *shown = lines.into_iter().collect();
}
