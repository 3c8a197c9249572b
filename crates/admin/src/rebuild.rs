//! Carries out [`meridian_protocol::rebuild`] on a running cluster.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use meridian_model::{Cluster, Epoch, Region};
use meridian_protocol::rebuild::{Rebuild, RebuildRefusal, RebuildStep, RebuildWait};

use crate::status::POLL;
use crate::{ClusterStatus, send_command};

/// Rebuilds a destroyed region, and returns its new epoch. Calls `progress` at the start of each
/// step, and fails if one step takes longer than `timeout`.
pub async fn rebuild(
    cluster: &Arc<Cluster>,
    region: Region,
    timeout: Duration,
    mut progress: impl FnMut(&str),
) -> Result<Epoch> {
    let (mut rebuild, name) = (Rebuild::of(region), cluster.region_name(region));
    let mut waiting = (String::new(), Instant::now());
    loop {
        let status = ClusterStatus::take(cluster).await;
        let (awaited, commands) = match rebuild.next(cluster, &status.roles().collect()) {
            RebuildStep::Wait(awaited, commands) => (describe(&status, name, awaited), commands),
            RebuildStep::Done(epoch) => return Ok(epoch),
            RebuildStep::Refuse(RebuildRefusal::OnlyRegion) => {
                bail!("there is no other region to rebuild from")
            }
            RebuildStep::Refuse(RebuildRefusal::NotEmpty(hub)) => bail!(
                "{name} is not destroyed: {} holds its log, which may have acks that are nowhere \
                 else; nothing was changed",
                status.describe(hub)
            ),
        };
        if awaited != waiting.0 {
            progress(&awaited);
            waiting = (awaited, Instant::now());
        }
        ensure!(
            waiting.1.elapsed() < timeout,
            "gave up waiting for {}; see `meridian status`, and then run this again",
            waiting.0
        );
        // Failures are ignored: a lost command is sent again on the next poll.
        join_all(commands.into_iter().map(|(peer, command)| send_command(cluster, peer, command)))
            .await;
        tokio::time::sleep(POLL).await;
    }
}

fn describe(status: &ClusterStatus, region: &str, awaited: RebuildWait) -> String {
    // A region that restarts as it opens, or another that has restarted, may have no quorum.
    let stopped = status.short_of_a_quorum().first().and_then(|symptom| symptom.region);
    match awaited {
        RebuildWait::Merger | RebuildWait::EpochEnd | RebuildWait::Opening
            if let Some(name) = stopped.map(|it| status.cluster.region_name(it)) =>
        {
            format!("a missing replica of {name}, or for `meridian vouch {name}`")
        }
        RebuildWait::Answer(peer) => format!("{} to answer", status.describe(peer)),
        RebuildWait::Merger => "the other regions to elect the merger's leader".into(),
        RebuildWait::Abandonment => format!("{region}'s hubs to abandon its old log"),
        RebuildWait::EpochEnd => format!("the merger to close {region}'s old log"),
        RebuildWait::NextEpoch(peer) => {
            format!("{} to learn where the old log ended", status.describe(peer))
        }
        RebuildWait::Stripes => format!("{region}'s stripes to be bootstrapped"),
        RebuildWait::Opening => format!("{region} to catch up and open"),
    }
}
