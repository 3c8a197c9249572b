//! A rolling upgrade, as the commands and the console show it; and finishing one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use meridian_model::{Cluster, Edition};
use meridian_steward::{Upgrade, UpgradePhase, UpgradeStep};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::{ClusterStatus, POLL, amend};

/// How long a node may be silent, or take to save a change, before finishing gives up.
const PATIENCE: Duration = Duration::from_secs(10);
const LISTED_NODES: usize = 5;

#[derive(Clone, Debug, Serialize)]
pub struct UpgradeSummary {
    pub phase: UpgradePhase,
    /// Of the formats that are written.
    pub edition: Edition,
    /// How many of the nodes that answer run each.
    pub versions: BTreeMap<String, usize>,
    /// What the phase means, and what to do. `None` if there is nothing to do.
    pub advice: Option<&'static str>,
}

impl UpgradeSummary {
    pub fn of(status: &ClusterStatus) -> Self {
        let (phase, mut versions) = (upgrade(status).phase(), BTreeMap::new());
        for node in status.nodes.iter().flatten() {
            *versions.entry(node.version.clone()).or_default() += 1;
        }
        let advice = match phase {
            UpgradePhase::Finished => None,
            UpgradePhase::Rolling => {
                Some("An upgrade is under way, and any node can still go back.")
            }
            UpgradePhase::ReadyToFinish => Some(
                "Every node runs the new release, and can go back until you run `meridian upgrade finish`.",
            ),
            UpgradePhase::Finishing => Some(
                "An upgrade is being finished, and no node can go back. If `meridian upgrade finish` has \
                 stopped, run it again.",
            ),
        };
        Self { phase, edition: status.cluster.editions().written, versions, advice }
    }
}

/// Returns the status at the end, and whether anything had to change.
pub async fn finish_upgrade(cluster: &Arc<Cluster>) -> Result<(ClusterStatus, bool)> {
    let (mut cluster, mut since, mut has_changed) = (Arc::clone(cluster), Instant::now(), false);
    loop {
        let status = ClusterStatus::take(&cluster).await;
        cluster = Arc::clone(&status.cluster);
        let editions = cluster.editions();
        let refusal = |why: &str, nodes: &[usize]| {
            let outcome = if upgrade(&status).phase() == UpgradePhase::Finishing {
                "No node can go back now, so mend that and run this again"
            } else {
                "Nothing was changed"
            };
            format!("{why}: {}. {outcome}", names(&cluster, nodes))
        };
        let is_early = since.elapsed() < PATIENCE;
        match upgrade(&status).next_step_towards(Edition::NEWEST) {
            _ if status.nodes.iter().all(Result::is_err) => bail!("no node answers"),
            UpgradeStep::Done => return Ok((status, has_changed)),
            UpgradeStep::Outdated(nodes) => {
                bail!(refusal("some nodes run the old release", &nodes))
            }
            UpgradeStep::Silent(nodes) => {
                ensure!(is_early, refusal("some nodes must first answer, or be removed", &nodes));
            }
            UpgradeStep::Lagging(nodes) => {
                ensure!(is_early, refusal("some nodes lack the latest configuration", &nodes));
            }
            UpgradeStep::Make(change) => {
                // The nodes' answers justify it only for the configuration that they were asked by.
                let draft = |now: &Cluster| {
                    Ok(Vec::from_iter((now.version() == cluster.version()).then(|| change.clone())))
                };
                cluster = amend(&cluster, draft).await?.into();
                (since, has_changed) =
                    (Instant::now(), has_changed || cluster.editions() != editions);
            }
        }
        sleep(POLL).await;
    }
}

fn upgrade(status: &ClusterStatus) -> Upgrade<'_> {
    Upgrade::of(&status.cluster, |node| Some(status.nodes[node].as_ref().ok()?.editions))
}

fn names(cluster: &Cluster, nodes: &[usize]) -> String {
    let names = nodes.iter().take(LISTED_NODES).map(|node| cluster.nodes()[*node].name.as_str());
    let more = nodes.len().checked_sub(LISTED_NODES + 1).map(|it| format!(" and {} more", it + 1));
    Vec::from_iter(names).join(", ") + &more.unwrap_or_default()
}
