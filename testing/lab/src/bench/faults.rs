//! Applies a workload's faults on time, or only notes them if the cluster is someone else's.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use meridian_admin::rebuild;
use meridian_model::{Cluster, Region, durations};
use tokio::time::sleep_until;

use super::workload::{RunPlan, ScheduledFault};
use crate::local::{FaultKind, FaultTarget, LocalCluster, nodes_of};

const REBUILD_TIMEOUT: Duration = Duration::from_secs(60);

/// One fault as it happened. Times are since the load began.
#[derive(Clone, Debug)]
pub(crate) struct FaultEpisode {
    pub kind: FaultKind,
    pub target: String,
    pub span: Range<Duration>,
    /// When its undoing was complete. A sample begun earlier may have seen a node before its restart.
    pub undone: Duration,
    /// The nodes that it hit, or may have.
    pub nodes: Vec<usize>,
    pub names: Vec<String>,
    /// The regions that it took down or cut off whole.
    pub regions: Vec<Region>,
}

/// Returns when the last fault has ended. The end of the load cuts a fault short.
pub(crate) async fn run(
    plan: &RunPlan,
    cluster: &Cluster,
    local: Option<&LocalCluster>,
    began: Instant,
) -> Result<Vec<FaultEpisode>> {
    let episodes = plan.faults().map(|fault| async move {
        let [start, end] = [fault.at_s, fault.at_s + fault.for_s].map(durations::seconds);
        let episode = match local {
            Some(local) => apply(fault, start..end.min(plan.duration), local, began).await,
            None => note(fault, start..end, cluster, began).await,
        };
        episode.with_context(|| format!("the fault {} {} failed", fault.kind, fault.target))
    });
    try_join_all(episodes.collect::<Vec<_>>()).await
}

async fn apply(
    fault: &ScheduledFault,
    span: Range<Duration>,
    local: &LocalCluster,
    began: Instant,
) -> Result<FaultEpisode> {
    sleep_until((began + span.start).into()).await;
    let injected = local.inject(&fault.fault_spec()).await?;
    sleep_until((began + span.end).into()).await;
    let end = began.elapsed();
    local.undo(&injected).await?;
    // The one fault that needs an operator.
    if let (FaultKind::Wipe, [region]) = (fault.kind, &injected.regions[..]) {
        rebuild(local.cluster(), *region, REBUILD_TIMEOUT, |_| {}).await?;
    }
    let name = |node: &usize| local.cluster().nodes()[*node].name.clone();
    Ok(FaultEpisode {
        kind: fault.kind,
        target: injected.target,
        span: span.start..end,
        undone: began.elapsed(),
        names: injected.nodes.iter().map(name).collect(),
        nodes: injected.nodes,
        regions: injected.regions,
    })
}

async fn note(
    fault: &ScheduledFault,
    span: Range<Duration>,
    cluster: &Cluster,
    began: Instant,
) -> Result<FaultEpisode> {
    let (whole, within): (Vec<Region>, Vec<Region>) = match fault.fault_spec().aim(cluster)? {
        FaultTarget::All => (cluster.regions().collect(), cluster.regions().collect()),
        FaultTarget::Region(region) => (vec![region], vec![region]),
        FaultTarget::One(Some(region), _) => (Vec::new(), vec![region]),
        _ => (Vec::new(), cluster.regions().collect()),
    };

    sleep_until((began + span.end).into()).await;
    Ok(FaultEpisode {
        kind: fault.kind,
        target: fault.target.clone(),
        undone: span.end,
        span,
        nodes: within.into_iter().flat_map(|region| nodes_of(cluster, region)).collect(),
        names: Vec::new(),
        regions: if fault.kind.only_slows() { Vec::new() } else { whole },
    })
}
