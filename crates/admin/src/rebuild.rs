//! Carries out [`meridian_protocol::rebuild`] on a running cluster.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use meridian_model::{Cluster, Epoch, Region};
use meridian_protocol::rebuild::{Rebuild, RebuildRefusal, RebuildStep, RebuildWait};

use crate::survey::POLL;
use crate::{ClusterStatus, order};

/// Rebuilds a destroyed region, and gives the epoch in which it is open again. It tells `progress`
/// whenever it starts to wait for something else, and gives up on a wait that outlasts `timeout`.
pub async fn rebuild(
    cluster: &Arc<Cluster>,
    region: Region,
    timeout: Duration,
    mut progress: impl FnMut(&str),
) -> Result<Epoch> {
    let (mut rebuild, name) = (Rebuild::of(region), cluster.region_name(region));
    let mut waiting = (String::new(), Instant::now());
    loop {
        let survey = ClusterStatus::take(cluster).await;
        let (awaited, orders) = match rebuild.next(cluster, &survey.roles().collect()) {
            RebuildStep::Wait(awaited, orders) => (describe(&survey, name, awaited), orders),
            RebuildStep::Done(epoch) => return Ok(epoch),
            RebuildStep::Refuse(RebuildRefusal::OnlyRegion) => {
                bail!("there is no other region to rebuild from")
            }
            RebuildStep::Refuse(RebuildRefusal::NotEmpty(hub)) => bail!(
                "{name} is not destroyed: {} holds its log, which may have acks that are nowhere \
                 else; nothing was changed",
                survey.describe(hub)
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
        // An order that is lost is given again at the next step.
        join_all(orders.into_iter().map(|(peer, what)| order(cluster, peer, what))).await;
        tokio::time::sleep(POLL).await;
    }
}

fn describe(survey: &ClusterStatus, region: &str, awaited: RebuildWait) -> String {
    match awaited {
        RebuildWait::Answer(peer) => format!("{} to answer", survey.describe(peer)),
        RebuildWait::Merger => "the other regions to elect the merger's leader".into(),
        RebuildWait::Abandonment => format!("{region}'s hubs to give up its old log"),
        RebuildWait::EpochEnd => format!("the merger to close {region}'s old log"),
        RebuildWait::NextEpoch(peer) => {
            format!("{} to learn where the old log ended", survey.describe(peer))
        }
        RebuildWait::Stripes => format!("{region}'s stripes to be founded"),
        RebuildWait::Opening => format!("{region} to catch up and open"),
    }
}
