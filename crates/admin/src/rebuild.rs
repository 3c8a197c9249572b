//! Carries out [`meridian_protocol::rebuild`] on a running cluster.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use meridian_model::{Cluster, Epoch, Region};
use meridian_protocol::rebuild::{Awaited, Rebuild, Refusal, Step};

use crate::survey::POLL;
use crate::{Survey, order};

/// Rebuilds a destroyed region, and gives the epoch in which it is open again. It tells `progress`
/// whenever it starts to wait for something else, and gives up on a wait that outlasts `patience`.
pub async fn rebuild(
    cluster: &Arc<Cluster>,
    region: Region,
    patience: Duration,
    mut progress: impl FnMut(&str),
) -> Result<Epoch> {
    let (mut rebuild, name) = (Rebuild::of(region), cluster.region_name(region));
    let mut waiting = (String::new(), Instant::now());
    loop {
        let survey = Survey::take(cluster).await;
        let (awaited, orders) = match rebuild.next(cluster, &survey.roles().collect()) {
            Step::Wait(awaited, orders) => (describe(&survey, name, awaited), orders),
            Step::Done(epoch) => return Ok(epoch),
            Step::Refuse(Refusal::OnlyRegion) => bail!("there is no other region to rebuild from"),
            Step::Refuse(Refusal::NotBlank(hub)) => bail!(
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
            waiting.1.elapsed() < patience,
            "gave up waiting for {}; see `meridian status`, and then run this again",
            waiting.0
        );
        // An order that is lost is given again at the next step.
        join_all(orders.into_iter().map(|(peer, what)| order(cluster, peer, what))).await;
        tokio::time::sleep(POLL).await;
    }
}

fn describe(survey: &Survey, region: &str, awaited: Awaited) -> String {
    match awaited {
        Awaited::Answer(peer) => format!("{} to answer", survey.describe(peer)),
        Awaited::Merger => "the other regions to elect the merger's leader".into(),
        Awaited::Abandonment => format!("{region}'s hubs to give up its old log"),
        Awaited::Closing => format!("the merger to close {region}'s old log"),
        Awaited::Heir(peer) => {
            format!("{} to learn where the old log ended", survey.describe(peer))
        }
        Awaited::Stripes => format!("{region}'s stripes to be founded"),
        Awaited::Opening => format!("{region} to catch up and open"),
    }
}
