//! A rolling upgrade, as the commands and the console show it; and finishing one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use meridian_model::cluster::Change;
use meridian_model::{Cluster, Edition, Key, Position, StoreKind, erasure};
use meridian_protocol::status::LogCheck;
use meridian_protocol::{AdminCommand, RegionHealth};
use meridian_server::LOOKALIKES_PATH;
use meridian_server::backups::ArchiveCopy;
use meridian_steward::{Upgrade, UpgradePhase, UpgradeStep};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::archives::{for_shards, host_of, latest};
use crate::{ClusterStatus, POLL, amend, http, send_command};

/// How long a node may be silent, or take to save a change, before finishing gives up.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long an archive may take to save, and then to search all of its postings.
const SAVING: Duration = Duration::from_secs(60);
const SEARCH: Duration = Duration::from_secs(3_600);
const LISTED_NODES: usize = 5;
const LISTED_KEYS: usize = 20;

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

impl ClusterStatus {
    /// Says so if this node's build cannot speak the formats that another running node requires.
    pub(crate) fn skipped_release(&self, node: usize) -> Option<String> {
        let own = self.nodes[node].as_ref().ok()?;
        let mut answers = self.nodes.iter().flatten();
        let old = answers.find(|it| it.editions.in_force.required < Edition::OLDEST)?;
        (own.editions.newest > Edition::OLDEST).then(|| {
            let (name, edition) = (&old.name, old.editions.in_force.required);
            format!(
                "{} runs {}, which cannot talk to {name} in edition {edition}",
                own.name, own.version
            )
        })
    }
}

/// Returns the status at the end, and whether anything had to change. Unless the operator `vouches`,
/// it refuses a cluster of edition 2 that has writes which would pass for erasures.
pub async fn finish_upgrade(
    cluster: &Arc<Cluster>,
    vouches: bool,
) -> Result<(ClusterStatus, bool)> {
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
                // Every node runs this release now, and takes no more such writes.
                let is_first = editions.required == Edition::SECOND;
                if is_first && !vouches && change == Change::RequireEdition(Edition::NEWEST) {
                    require_no_lookalikes(&cluster).await?;
                }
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

async fn require_no_lookalikes(cluster: &Arc<Cluster>) -> Result<()> {
    let found = lookalikes(cluster)
        .await
        .context("cannot tell whether any write would pass for an erasure. Nothing was changed")?;
    let listed = Vec::from_iter(found.iter().take(LISTED_KEYS).map(|key| format!("{key:?}")));
    ensure!(
        found.is_empty(),
        "some writes under names that are now reserved would pass for erasures: those to {}{}. A \
         key that begins with {:?} would have a restore erase the entity that it names; remove it \
         through a node of release 0.3.0. Any other was removed with the attribute {:?}, so its \
         earlier history is hidden, and a purge deletes that; save what you need of it through \
         0.3.0. Then run this again, with --vouch if need be. Nothing was changed",
        listed.join(", "),
        if found.len() > listed.len() { " and others" } else { "" },
        erasure::LEDGER_PREFIX,
        erasure::MARKER,
    );
    Ok(())
}

async fn lookalikes(cluster: &Arc<Cluster>) -> Result<BTreeSet<Key>> {
    // A region's backlog is in no archive yet.
    let began = Instant::now();
    loop {
        let status = ClusterStatus::take(cluster).await;
        let is_open = |it| status.hubs(it).any(|hub| hub.health == RegionHealth::Open);
        let Some(closed) = cluster.regions().find(|it| !is_open(*it)) else { break };
        ensure!(began.elapsed() < PATIENCE, "{} must first be open", cluster.region_name(closed));
        sleep(POLL).await;
    }
    let end = latest(cluster).await?.position;
    let search = async |shard| {
        let began = Instant::now();
        let peer = loop {
            let status = ClusterStatus::take(cluster).await;
            let sound = status.copies(StoreKind::Archive, shard);
            let sound = sound.filter(|(_, it)| it.log_check == LogCheck::Confirmed);
            match sound.max_by_key(|(_, it)| (it.saved.position, it.applied.position)) {
                Some((peer, it)) if it.saved.position >= end => break peer,
                _ if began.elapsed() > SAVING => bail!("no copy has saved position {end}"),
                Some((peer, it)) => {
                    send_command(cluster, peer, AdminCommand::Save(it.applied.fold)).await?;
                }
                None => {}
            }
            sleep(POLL).await;
        };
        let request = (ArchiveCopy { cluster: cluster.id(), peer }, end);
        http::post::<BTreeSet<Key>>(host_of(cluster, peer)?, LOOKALIKES_PATH, &request, SEARCH)
            .await
    };
    // An empty log has no writes, and its stores have nothing to save.
    let shards = cluster.serving(StoreKind::Archive).shards();
    let found = for_shards(shards.filter(|_| end > Position::ZERO), search).await?;
    Ok(found.into_iter().flatten().collect())
}

fn upgrade(status: &ClusterStatus) -> Upgrade<'_> {
    Upgrade::of(&status.cluster, |node| Some(status.nodes[node].as_ref().ok()?.editions))
}

fn names(cluster: &Cluster, nodes: &[usize]) -> String {
    let names = nodes.iter().take(LISTED_NODES).map(|node| cluster.nodes()[*node].name.as_str());
    let more = nodes.len().checked_sub(LISTED_NODES + 1).map(|it| format!(" and {} more", it + 1));
    Vec::from_iter(names).join(", ") + &more.unwrap_or_default()
}
