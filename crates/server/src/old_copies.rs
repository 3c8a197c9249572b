//! Finds the copies that a node has left on S3 or in PostgreSQL, and deletes them when the steward says so.
//!
//! Such a copy is reported as a leftover, as an old folder on the node's disk is, so the same rules decide
//! when it goes. **One that is not deleted is named in the node's log.** No request to either is awaited by the
//! caller, since a node that answered no poll would be taken for dead.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use meridian_model::cluster::{Membership, RoleName, Version};
use meridian_model::{Cluster, LogPoint, Position, StoreKind, Timeline};
use meridian_steward::NodeReport;
use meridian_stores::postgres::{PgLeftover, PgShard};
use meridian_stores::s3::UnusedCopy;
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::time::Instant;

use crate::folder::NodeFolder;

/// The server is asked again this often, while a copy is left there or the last request has failed.
const SURVEY_EVERY: Duration = Duration::from_secs(60);

/// No log has this point or rules it out, so a steward waits, and orders nothing.
const UNKNOWN: LogPoint = LogPoint { position: Position(u64::MAX), timeline: Timeline(u64::MAX) };

pub(crate) enum OldCopy {
    OnS3(UnusedCopy),
    InPostgres(PgLeftover),
}

/// What is on a node's servers that no role uses.
#[derive(Default)]
pub(crate) struct Survey {
    /// The node's own old copies, with how far each had saved.
    pub(crate) copies: BTreeMap<RoleName, (OldCopy, LogPoint)>,
    /// One for each other copy, which only an operator may delete.
    pub(crate) warnings: Vec<String>,
}

pub(crate) struct OldCopies {
    folder: Arc<NodeFolder>,
    node: usize,
    /// The configuration that the last survey went by, and when that survey began.
    surveyed: Option<(Version, Instant)>,
    /// It may begin with a deletion.
    survey: Option<oneshot::Receiver<Result<Survey>>>,
    has_failed: bool,
    /// With how far each had saved.
    copies: BTreeMap<RoleName, (OldCopy, LogPoint)>,
    logged: BTreeSet<String>,
}

impl OldCopies {
    pub(crate) fn new(folder: Arc<NodeFolder>, node: usize) -> Self {
        let (surveyed, survey, has_failed, copies, logged) = Default::default();
        Self { folder, node, surveyed, survey, has_failed, copies, logged }
    }

    /// Adds the old copies to the node's report. Every role that `cluster` does not give the node must
    /// have closed.
    pub(crate) fn report(&mut self, cluster: &Arc<Cluster>, own: &mut NodeReport) {
        if !self.folder.keeps_archives_on_s3() && cluster.nodes()[self.node].postgres.is_none() {
            return;
        }
        self.collect_survey();
        let is_due = |(version, began): (Version, Instant)| {
            let is_unsettled = self.has_failed || !self.copies.is_empty();
            version != cluster.version() || (is_unsettled && began.elapsed() >= SURVEY_EVERY)
        };
        if self.survey.is_none() && self.surveyed.is_none_or(is_due) {
            self.begin_survey(cluster, None);
        }
        for (role, (_, point)) in &self.copies {
            own.leftovers.insert(*role);
            own.leftover_points.insert(*role, *point);
            // `status` names only those leftovers that are still among the node's folders.
            own.disk.iter_mut().for_each(|disk| _ = disk.folders.entry(*role).or_default());
        }
        // A node that is leaving is removed as soon as it reports no leftover.
        if self.survey.is_some() && cluster.membership(self.node) == Membership::Leaving {
            let any = cluster.serving(StoreKind::Archive).roles().next().expect("a set has shards");
            own.leftovers.insert(any);
            own.leftover_points.insert(any, UNKNOWN);
        }
    }

    /// The order counts only if the copy was found by this very configuration.
    pub(crate) fn discard(&mut self, cluster: &Arc<Cluster>, role: RoleName) {
        if self.surveyed.is_some_and(|(version, _)| version == cluster.version())
            && let Some((copy, _)) = self.copies.remove(&role)
        {
            self.begin_survey(cluster, Some((role, copy)));
        }
    }

    fn begin_survey(&mut self, cluster: &Arc<Cluster>, needless: Option<(RoleName, OldCopy)>) {
        let (sender, receiver) = oneshot::channel();
        (self.surveyed, self.survey) = (Some((cluster.version(), Instant::now())), Some(receiver));
        self.copies.clear();
        let (folder, cluster, node) = (Arc::clone(&self.folder), Arc::clone(cluster), self.node);
        let survey = move || {
            if let Some((role, copy)) = needless {
                copy.delete(role)?;
            }
            let mut survey = folder.survey_s3(&cluster, node)?;
            survey.add_postgres(&cluster, node).map(|()| survey)
        };
        // A runtime would wait for its own threads as the node stops.
        std::thread::spawn(move || sender.send(survey()).map_err(drop));
    }

    fn collect_survey(&mut self) {
        let outcome = match self.survey.as_mut().map(oneshot::Receiver::try_recv) {
            None | Some(Err(TryRecvError::Empty)) => return,
            Some(outcome) => outcome.expect("a survey does not panic"),
        };
        (self.survey, self.has_failed) = (None, outcome.is_err());
        let Survey { copies, warnings } = outcome.unwrap_or_else(|error| {
            // The cause is left out of what is remembered, since it differs with each request.
            if self.logged.insert(error.to_string()) {
                tracing::warn!("{error:#}");
            }
            Survey::default()
        });
        self.copies = copies;
        for warning in warnings {
            if self.logged.insert(warning.clone()) {
                tracing::warn!("{warning}");
            }
        }
    }
}

impl OldCopy {
    fn delete(self, role: RoleName) -> Result<()> {
        let (what, place, deleted) = match self {
            Self::OnS3(copy) => ("objects", copy.to_string(), copy.delete()),
            Self::InPostgres(rows) => ("rows", "PostgreSQL".to_owned(), rows.delete()),
        };
        deleted.with_context(|| {
            format!("cannot delete the old {role} in {place}, which nothing needs")
        })?;
        tracing::info!(%role, "deleted the {what} of an old copy, in {place}");
        Ok(())
    }
}

impl Survey {
    pub(crate) fn add_postgres(&mut self, cluster: &Cluster, node: usize) -> Result<()> {
        for (role, place) in PgShard::not_placed_on(cluster, node)? {
            match place.leftover().context("cannot look for old copies in PostgreSQL")? {
                Some(rows) if rows.is_disputed => self.warnings.push(format!(
                    "the old rows of {role} in PostgreSQL hold what the log has lost; they are left \
                     for an operator to delete"
                )),
                Some(rows) => {
                    let point = rows.point();
                    self.copies.insert(role, (OldCopy::InPostgres(rows), point));
                }
                None => {}
            }
        }
        Ok(())
    }
}
