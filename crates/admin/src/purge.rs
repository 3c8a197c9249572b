//! Takes erased values out of every file, object and row of a running cluster.
//!
//! It first replaces the sets of stores, as a reshard does, and then has each node clear out its logs and
//! its old copies. Only the sets and the end are recorded, so a purge that is run again goes on from there.
//!
//! **It ends only once every node has said, in one round and under one configuration, that it has nothing
//! left.**

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use meridian_model::cluster::Change;
use meridian_model::{Cluster, Position, StoreKind};
use meridian_protocol::status::Status;
use meridian_protocol::{LogCut, RegionHealth};
use meridian_server::purge::{PURGE_PATH, PurgeRequest, Remains};
use meridian_steward::Placement;

use crate::remains::ask_every_node;
use crate::{ClusterStatus, SetSummary, amend};

const POLL: Duration = Duration::from_secs(1);
/// How long a trouble may last before a purge begins, and after. A restart takes less than the second.
const PATIENCE_AT_FIRST: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Purge<'a> {
    pub through: Position,
    status: ClusterStatus,
    /// It is given all that the purge now waits for.
    show: &'a mut dyn FnMut(Vec<String>),
    patience: Duration,
    troubled_since: Option<Instant>,
}

impl<'a> Purge<'a> {
    /// It goes further than `through` if an earlier purge has begun to. It fails unless every node answers.
    pub async fn begin(
        cluster: &Arc<Cluster>,
        through: Position,
        show: &'a mut dyn FnMut(Vec<String>),
    ) -> Result<Self> {
        let (status, patience) = (ClusterStatus::take(cluster).await, PATIENCE_AT_FIRST);
        let mut purge = Self { through, status, show, patience, troubled_since: None };
        while !purge.absences().is_empty() {
            purge.wait(Vec::new()).await?;
        }
        let begun = purge.status.cluster.sets().map(|set| set.purged_through);
        Ok(Self { through: begun.fold(through, Position::max), patience: PATIENCE, ..purge })
    }

    pub fn cluster(&self) -> &Arc<Cluster> {
        &self.status.cluster
    }

    /// Returns once every set is purged, the old ones have gone, and every role is refilled.
    pub async fn replace_sets(&mut self) -> Result<()> {
        let (through, mut begun) = (self.through, BTreeSet::new());
        while self.cluster().sets_purged_through() < through {
            let status = &self.status;
            let mut draft = |cluster: &Cluster| {
                for kind in StoreKind::ALL {
                    let has_begun = cluster.eventual_set(kind).purged_through >= through;
                    ensure!(
                        has_begun || !begun.contains(&kind),
                        "the new {kind} shards were given up, by `reshard --abandon` or because one \
                         of their nodes stayed low on disk"
                    );
                    begun.extend(has_begun.then_some(kind));
                }
                let mut plan = Placement::new(cluster, status.silent(), status.disks());
                plan.purge(through)?;
                Ok(plan.changes)
            };
            // Copies are placed only while every node could take them.
            let is_idle = |changes: Vec<Change>| changes.is_empty();
            if self.absences().is_empty() && !draft(&status.cluster).is_ok_and(is_idle) {
                amend(&status.cluster, draft).await?;
            }
            let sets = SetSummary::all(&self.status);
            self.wait(sets.iter().map(ToString::to_string).collect()).await?;
        }
        self.until_refilled().await
    }

    /// Call it after [`Self::replace_sets`]. Returns the configuration that records the purge's end.
    pub async fn clear_nodes(&mut self) -> Result<Cluster> {
        self.until_refilled().await?;
        let (cut, through) = (LogCut::of(self.cluster(), self.status.roles()), self.through);
        let mut obstructed_since = None;
        loop {
            let cluster = Arc::clone(self.cluster());
            let (id, version) = (cluster.id(), cluster.version());
            let request = PurgeRequest { cluster: id, version, through, cut: cut.clone() };
            let Remains { mut passing, obstacles, .. } =
                ask_every_node(&cluster, PURGE_PATH, &request).await;
            // One that soon goes may be a folder that was just being made, or a server's passing failure.
            obstructed_since.take_if(|_| obstacles.is_empty());
            ensure!(
                obstacles.is_empty()
                    || obstructed_since.get_or_insert_with(Instant::now).elapsed()
                        < PATIENCE_AT_FIRST,
                "erased values may be left: {}. Deal with that, and run this again",
                obstacles.join("; ")
            );
            passing.extend(obstacles);
            if passing.is_empty() {
                let mut is_current = false;
                let draft = |now: &Cluster| {
                    is_current |= now.version() == version;
                    let is_due = now.version() == version && now.purged_through() < through;
                    Ok(Vec::from_iter(is_due.then_some(Change::EndPurge(through))))
                };
                let ended = amend(&cluster, draft).await?;
                if is_current && ended.purged_through() >= through {
                    return Ok(ended);
                }
            }
            self.wait(passing).await?;
            self.until_refilled().await?;
        }
    }

    async fn until_refilled(&mut self) -> Result<()> {
        loop {
            let status = &self.status;
            let whole = status.roles().filter(|(_, it)| it.is_refilled()).map(|(peer, _)| peer);
            let whole = BTreeSet::from_iter(whole);
            let unready = status.cluster.peers().filter(|peer| !whole.contains(peer));
            let waits =
                unready.map(|peer| format!("{} has yet to be refilled", status.describe(peer)));
            let waits = Vec::from_iter(waits);
            if waits.is_empty() && self.absences().is_empty() {
                return Ok(());
            }
            self.wait(waits).await?;
        }
    }

    /// The nodes that are silent, and the regions that are cut off.
    fn absences(&self) -> Vec<String> {
        let (status, cluster) = (&self.status, self.cluster());
        let silent = status.answers().filter_map(|(node, answer)| {
            Some(format!("{} does not answer ({})", node.name, answer.as_ref().err()?))
        });
        let closed = cluster
            .regions()
            .filter(|region| !status.hubs(*region).any(|hub| hub.health <= RegionHealth::Behind));
        let closed = closed.map(|it| format!("{} is down or cut off", cluster.region_name(it)));
        silent.chain(closed).collect()
    }

    /// What may never pass without an operator.
    fn troubles(&self) -> Vec<String> {
        let mut troubles = self.absences();
        let impasses = self.status.nodes.iter().flatten().flat_map(|node| &node.impasses);
        troubles.extend(impasses.map(ToString::to_string));
        troubles.extend(self.status.roles().filter_map(|(peer, status)| {
            let Status::Store(store) = status else { return None };
            let why = store.replay_blocked.as_ref()?;
            Some(format!("{} cannot read a file: {why}", self.status.describe(peer)))
        }));
        troubles
    }

    /// Polls the nodes again, unless a trouble has lasted too long.
    async fn wait(&mut self, mut waits: Vec<String>) -> Result<()> {
        let troubles = self.troubles();
        let since = self.troubled_since.take().unwrap_or_else(Instant::now);
        if !troubles.is_empty() {
            ensure!(
                since.elapsed() < self.patience,
                "the purge has not ended: {}. Mend that, or remove a lost node, and run this again",
                troubles.join("; ")
            );
            self.troubled_since = Some(since);
        }
        waits.extend(troubles);
        (self.show)(waits);
        tokio::time::sleep(POLL).await;
        self.status = ClusterStatus::take(self.cluster()).await;
        Ok(())
    }
}
