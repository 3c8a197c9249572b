//! Deletes the copies that a node has left on S3 or in PostgreSQL, and the damaged ones that may hold purged
//! values, when the steward says so.
//!
//! Such a copy is reported as a leftover, as an old folder on the node's disk is, so the same rules decide
//! when it goes. **One that is not deleted is named in the node's log.** No request to a server is awaited by
//! the caller, since a node that answered no poll would be taken for dead.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use meridian_model::cluster::{Membership, RoleName, Version};
use meridian_model::{Cluster, LogPoint, Position, StoreKind, Timeline};
use meridian_steward::{Impasse, NodeReport};
use meridian_storage::volume::{FileSystem, Volume};
use meridian_stores::postgres::{PgLeftover, PgStatistics};
use meridian_stores::s3::UnusedCopy;
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::time::Instant;

use crate::folder::NodeFolder;
use crate::folder::discarding::unless_gone;
use crate::folder::remnants::{Fate, Remnant};
use crate::lock;

/// The node looks again this often, while anything has yet to go or the last look has failed.
const SURVEY_EVERY: Duration = Duration::from_secs(60);
/// The same, while a purge or the node's removal waits for that.
const HURRIED_SURVEY_EVERY: Duration = Duration::from_secs(2);
/// A leaving node whose server fails stays for this long, and is then removed with its copies left there.
/// A purge fails if deletions have done so for this long.
const PATIENCE: Duration = Duration::from_secs(30);

/// No log has this point or rules it out, so a steward waits, and orders nothing.
const UNKNOWN: LogPoint = LogPoint { position: Position(u64::MAX), timeline: Timeline(u64::MAX) };

pub(crate) enum OldCopy {
    Folder(PathBuf),
    OnS3(Box<UnusedCopy>),
    InPostgres(Box<PgLeftover>),
}

/// What the node's own surveys share with those that a command asks for.
#[derive(Default)]
pub(crate) struct Cleaning {
    /// A command has found something to delete.
    pub(crate) is_awaited: AtomicBool,
    pub(crate) statistics: Mutex<PgStatistics>,
    /// Since when deletions have failed, and why the last did.
    refusal: Mutex<Option<(Instant, String)>>,
}

impl Cleaning {
    /// Why deletions fail, if they have for long.
    pub(crate) fn lasting_refusal(&self) -> Option<String> {
        let refusal = lock(&self.refusal).clone();
        refusal.filter(|(since, _)| since.elapsed() >= PATIENCE).map(|(_, why)| why)
    }

    fn note_deletion(&self, outcome: &Result<()>) {
        let mut refusal = lock(&self.refusal);
        let since = refusal.take().map_or_else(Instant::now, |(since, _)| since);
        *refusal = outcome.as_ref().err().map(|error| (since, format!("{error:#}")));
    }
}

pub(crate) struct OldCopies {
    folder: Arc<NodeFolder>,
    node: usize,
    /// The configuration that the last survey went by, and when that survey began.
    surveyed: Option<(Version, Instant)>,
    /// It may begin with a deletion.
    survey: Option<oneshot::Receiver<Vec<Remnant>>>,
    found: Vec<Remnant>,
    /// When a survey by that configuration first failed, and why.
    failure: Option<(Instant, String)>,
    logged: BTreeSet<String>,
}

impl OldCopies {
    pub(crate) fn new(folder: Arc<NodeFolder>, node: usize) -> Self {
        let (surveyed, survey, found, failure, logged) = Default::default();
        Self { folder, node, surveyed, survey, found, failure, logged }
    }

    /// Adds the old copies to the node's report. Every role that `cluster` does not give the node must
    /// have closed.
    pub(crate) fn report(&mut self, cluster: &Arc<Cluster>, own: &mut NodeReport) {
        if !self.folder.keeps_archives_on_s3()
            && cluster.nodes()[self.node].postgres.is_none()
            && cluster.sets_purged_through().is_zero()
        {
            return;
        }
        self.collect_survey();
        if self.survey.is_none() && self.is_due(cluster) {
            self.begin_survey(cluster, Vec::new());
        }
        for remnant in &self.found {
            let Fate::Deletable(role, _, point) = remnant.fate else { continue };
            own.leftovers.insert(role);
            own.leftover_points.extend(point.map(|point| (role, point)));
            // `status` names only those leftovers that are still among the node's folders.
            own.disk.iter_mut().for_each(|disk| _ = disk.folders.entry(role).or_default());
        }
        // A node that is leaving is removed as soon as it reports no leftover.
        if self.is_leaving(cluster) && (self.survey.is_some() || self.outwaits_a_failure()) {
            let any = cluster.serving(StoreKind::Archive).roles().next().expect("a set has shards");
            own.leftovers.insert(any);
            own.leftover_points.insert(any, UNKNOWN);
        }
    }

    /// The command that removes the node shows this, since no other node may know of its servers.
    pub(crate) fn impasse(&self, cluster: &Cluster) -> Option<Impasse> {
        let ((_, why), name) = (self.failure.as_ref()?, &cluster.nodes()[self.node].name);
        let advice = "If that lasts, it is removed all the same, and you must delete that copy";
        self.is_leaving(cluster).then(|| Impasse::NoRoom(format!("{name} {why}. {advice}")))
    }

    /// The order counts only for what was found by this very configuration.
    pub(crate) fn discard(&mut self, cluster: &Arc<Cluster>, role: RoleName) {
        let is_meant = |it: &mut Remnant| matches!(it.fate, Fate::Deletable(of, ..) if of == role);
        let needless = Vec::from_iter(self.found.extract_if(.., is_meant));
        if !needless.is_empty() && self.surveyed.is_some_and(|it| it.0 == cluster.version()) {
            self.begin_survey(cluster, needless);
        }
    }

    fn is_leaving(&self, cluster: &Cluster) -> bool {
        cluster.membership(self.node) == Membership::Leaving
    }

    fn has(&self, is_wanted: impl Fn(&Fate) -> bool) -> bool {
        self.found.iter().any(|it| is_wanted(&it.fate))
    }

    fn outwaits_a_failure(&self) -> bool {
        self.has(|it| matches!(it, Fate::Unknown))
            && self.failure.as_ref().is_some_and(|(since, _)| since.elapsed() < PATIENCE)
    }

    fn is_due(&self, cluster: &Cluster) -> bool {
        let Some((version, began)) = self.surveyed else { return true };
        let is_awaited = self.folder.cleaning.is_awaited.load(Ordering::Relaxed)
            || (self.is_leaving(cluster) && self.outwaits_a_failure());
        // What has been found must stay in the reports for long enough to be ordered away.
        let is_hurried = is_awaited && !self.has(|it| matches!(it, Fate::Deletable(..)));
        version != cluster.version()
            || (is_hurried && began.elapsed() >= HURRIED_SURVEY_EVERY)
            || (self.has(|it| !matches!(it, Fate::Kept)) && began.elapsed() >= SURVEY_EVERY)
    }

    fn begin_survey(&mut self, cluster: &Arc<Cluster>, needless: Vec<Remnant>) {
        let (sender, receiver) = oneshot::channel();
        let last = self.surveyed.replace((cluster.version(), Instant::now()));
        self.failure.take_if(|_| last.is_some_and(|(version, _)| version != cluster.version()));
        (self.survey, self.found) = (Some(receiver), Vec::new());
        self.folder.cleaning.is_awaited.store(false, Ordering::Relaxed);
        let (folder, cluster, node) = (Arc::clone(&self.folder), Arc::clone(cluster), self.node);
        let survey = move || {
            for remnant in needless {
                let Fate::Deletable(role, copy, _) = remnant.fate else { continue };
                let outcome = copy.delete(role);
                folder.cleaning.note_deletion(&outcome);
                if let Err(error) = outcome {
                    return vec![Remnant::unknown(&error)];
                }
            }
            folder.survey(&cluster, node, cluster.sets_purged_through())
        };
        // A runtime would wait for its own threads as the node stops.
        std::thread::spawn(move || sender.send(survey()).map_err(drop));
    }

    fn collect_survey(&mut self) {
        self.found = match self.survey.as_mut().map(oneshot::Receiver::try_recv) {
            None | Some(Err(TryRecvError::Empty)) => return,
            Some(outcome) => outcome.expect("a survey does not panic"),
        };
        self.survey = None;
        for Remnant { what, fate, .. } in &self.found {
            let subject = match fate {
                Fate::Kept => what,
                Fate::Unknown => {
                    self.failure.get_or_insert_with(|| (Instant::now(), what.clone()));
                    // The cause is left out of what is remembered, since it differs with each request.
                    what.split(": ").next().unwrap_or_default()
                }
                Fate::Deletable(..) | Fate::Passing | Fate::InUse => continue,
            };
            if self.logged.insert(subject.to_owned()) {
                tracing::warn!("{what}");
            }
        }
    }
}

impl OldCopy {
    fn delete(self, role: RoleName) -> Result<()> {
        let (what, place, deleted): (_, _, Result<()>) = match self {
            Self::Folder(path) => {
                let deleted = unless_gone(std::fs::remove_dir_all(&path));
                let deleted = deleted.and_then(|()| FileSystem.sync_parent(&path));
                ("files", path.display().to_string(), deleted.map_err(Into::into))
            }
            Self::OnS3(copy) => ("objects", copy.to_string(), copy.delete().map_err(Into::into)),
            Self::InPostgres(rows) => {
                ("rows", "PostgreSQL".into(), rows.delete().map_err(Into::into))
            }
        };
        deleted.with_context(|| {
            format!("cannot delete the old {role} in {place}, which nothing needs")
        })?;
        tracing::info!(%role, "deleted the {what} of an old copy, in {place}");
        Ok(())
    }
}
