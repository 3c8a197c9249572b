//! What the commands that change a running cluster have in common.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use meridian_admin::http::{self, HttpEndpoint};
use meridian_admin::{ClusterStatus, Finding, diagnose, fetch_configuration};
use meridian_model::{Cluster, Lane, Peer, Region};
use meridian_protocol::RegionHealth;
use meridian_server::CONFIGURATION_PATH;

use crate::context::block_on;
use crate::output::note;

pub(crate) const POLL: Duration = Duration::from_millis(250);
/// A region that has only just lost a machine is given this long to elect new leaders.
const FAILOVER: Duration = Duration::from_secs(5);
const TOKEN_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
const NAME_OBSTACLES_EVERY: Duration = Duration::from_secs(5);
const LISTED_DETAILS: usize = 3;

/// For as long as the command runs, shows each new finding of `status`, since it may be what the command
/// waits for. It has a thread of its own, so that it speaks whatever the command is blocked on.
pub(crate) fn name_obstacles(cluster: &Cluster) {
    let (mut cluster, mut shown) = (Arc::new(cluster.clone()), BTreeSet::new());
    let watch = async move {
        loop {
            tokio::time::sleep(NAME_OBSTACLES_EVERY).await;
            let status = ClusterStatus::take(&cluster).await;
            let findings = diagnose(&status.cluster, status.symptoms());
            for it in findings.iter().filter(|it| !shown.contains(&it.headline)) {
                let Finding { headline, details, .. } = it;
                let details = details[..details.len().min(LISTED_DETAILS)].join("; ");
                note(format_args!("Meanwhile, `status` says: {headline} ({details})."));
            }
            (cluster, shown) =
                (status.cluster, findings.into_iter().map(|it| it.headline).collect());
        }
    };
    std::thread::spawn(|| block_on::<()>(watch));
}

/// Polls the `wanted` nodes, for a command that waits. Silence may pass, but a refused token will not.
pub(crate) async fn poll(
    cluster: &Arc<Cluster>,
    wanted: impl Fn(usize) -> bool,
) -> Result<ClusterStatus> {
    let status = ClusterStatus::take_of(cluster, wanted).await;
    if status.nodes.iter().all(Result::is_err) {
        let nodes = status.answers().map(|(node, _)| HttpEndpoint::of(cluster, node));
        futures_util::future::try_join_all(nodes.map(require_accepted_token)).await?;
    }
    Ok(status)
}

/// Fails only if the node answers, and refuses the token.
async fn require_accepted_token(node: HttpEndpoint<'_>) -> Result<()> {
    if let Ok((401, _)) = http::request(node, CONFIGURATION_PATH, None, TOKEN_CHECK_TIMEOUT).await {
        fetch_configuration(node).await.context("run this again with a valid token")?;
    }
    Ok(())
}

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

pub(crate) fn is_open(status: &ClusterStatus, region: Region) -> bool {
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
