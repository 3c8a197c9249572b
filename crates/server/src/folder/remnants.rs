//! Finds what a node keeps, on its disk and on its servers, that no role uses or that may hold erased values.
//!
//! **Each copy says for itself how far it is clean:** a log by a mark among its files, and a store by its
//! stamp, which names its set. One that cannot say is clean through nothing, and so is whatever a failed
//! look may have missed. Nothing here deletes a copy: [a steward orders that](crate::old_copies).

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use meridian_model::cluster::{Membership, RoleName};
use meridian_model::{Cluster, LogPoint, Peer, Position};
use meridian_storage::space::size_of_folder;
use meridian_storage::{damaged, log};
use meridian_stores::postgres::{PgShard, PgStatistics};

use super::discarding::{DISCARDED, LANDING, SPOOL};
use super::disputes::is_disputed;
use super::stamps::{RoleOwner, Stamp};
use super::{NodeFolder, folder_name};
use crate::lock;
use crate::old_copies::OldCopy;

pub(crate) struct Remnant {
    /// A clause that names it, and says what becomes of it.
    pub(crate) what: String,
    pub(crate) clean_through: Position,
    pub(crate) fate: Fate,
}

pub(crate) enum Fate {
    /// It goes at a steward's order. With how far it had saved, if that can be told.
    Deletable(RoleName, OldCopy, Option<LogPoint>),
    /// Its role, or the node, is clearing it out.
    Passing,
    /// A copy is being filled through it, from others of its set.
    InUse,
    /// Only an operator deletes it.
    Kept,
    /// A look has failed.
    Unknown,
}

impl Remnant {
    /// It is not known to be clean at all.
    pub(super) fn new(fate: Fate, what: String) -> Self {
        Self { what, clean_through: Position::ZERO, fate }
    }

    pub(crate) fn unknown(error: &anyhow::Error) -> Self {
        Self::new(Fate::Unknown, format!("{error:#}"))
    }
}

/// One look at one node.
pub(super) struct Survey<'a> {
    pub(super) folder: &'a NodeFolder,
    pub(super) cluster: &'a Cluster,
    pub(super) node: usize,
    /// How far every copy should be clean.
    pub(super) target: Position,
    pub(super) found: Vec<Remnant>,
}

impl NodeFolder {
    /// It blocks for as long as the servers take.
    pub(crate) fn survey(&self, cluster: &Cluster, node: usize, target: Position) -> Vec<Remnant> {
        let mut survey = Survey { folder: self, cluster, node, target, found: Vec::new() };
        for look in [Survey::look_on_disk, Survey::look_on_s3, Survey::look_in_postgres] {
            let failure = look(&mut survey).err();
            survey.found.extend(failure.as_ref().map(Remnant::unknown));
        }
        survey.found
    }
}

impl Survey<'_> {
    pub(super) fn hosts(&self, role: RoleName) -> bool {
        self.cluster.nodes()[self.node].roles.contains(&role)
    }

    /// The nodes that have left the region.
    pub(super) fn removed_nodes(&self) -> Vec<usize> {
        let Self { cluster, node, .. } = *self;
        let is_removed = |other: &usize| {
            cluster.membership(*other) == Membership::Removed
                && cluster.region_of(*other) == cluster.region_of(node)
        };
        (0..cluster.nodes().len()).filter(is_removed).collect()
    }

    /// Whether a steward can tell that the role's old copies are needless.
    pub(super) fn may_discard(&self, role: RoleName) -> bool {
        let mut holders = self.cluster.holders(self.cluster.region_of(self.node), role);
        (self.cluster.set_of(role).is_some() || holders.next().is_some())
            && !is_disputed(&self.folder.path.join(folder_name(role)))
    }

    /// Whose stamp a copy of this shard has. `None` if the role is no store.
    pub(super) fn owner_of(&self, role: RoleName) -> Option<RoleOwner> {
        let RoleName::Store(kind, shard) = role else { return None };
        let region = self.cluster.region_of(self.node);
        Some(RoleOwner::of(self.cluster, Peer::Store { region, kind, shard, copy: 0 }))
    }

    /// How far a store is clean, given what became of the check of its stamp.
    pub(super) fn claim_of(&self, role: RoleName, stamp: &Result<Stamp>) -> Position {
        let is_own = matches!(stamp, Ok(Stamp::Intact(()) | Stamp::Older(())));
        if is_own { self.cluster.purge_of(role) } else { Position::ZERO }
    }

    /// Anything that is named after a role counts.
    fn look_on_disk(&mut self) -> Result<()> {
        if self.target.is_zero() {
            return Ok(());
        }
        let dir = &self.folder.path;
        let unreadable = || format!("cannot read {}", dir.display());
        let known = self.folder.role_folders(self.cluster, self.node);
        for entry in fs::read_dir(dir).with_context(unreadable)? {
            let path = entry.with_context(unreadable)?.path();
            let Some((role, ending)) = role_of(&path) else { continue };
            let metadata = match fs::metadata(&path) {
                // It has been renamed or deleted meanwhile.
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    let what = format!("{} has just been moved", path.display());
                    let fate = if path.is_symlink() { continue } else { Fate::Passing };
                    self.found.push(Remnant::new(fate, what));
                    continue;
                }
                found => found.with_context(unreadable)?,
            };
            let (name, is_own) = (path.display(), path == dir.join(folder_name(role)));
            let is_log = matches!(role, RoleName::Hub | RoleName::Stripe(_));
            let is_staging = [SPOOL, LANDING].contains(&ending);
            let is_needless = is_staging || ending == DISCARDED || damaged::is_set_aside(&path);
            let (fate, what) = if metadata.is_file() && metadata.len() == 0 {
                continue;
            } else if self.hosts(role) && is_own {
                let fate = if is_log { Fate::Passing } else { continue };
                (fate, format!("its log of {role} still has old files"))
            } else if self.hosts(role) && is_staging {
                let fate = if size_of_folder(&path) > 0 { Fate::InUse } else { continue };
                (fate, format!("{role} has yet to empty {name}"))
            } else if is_own && known.contains(&role) {
                (Fate::Passing, format!("its old folder of {role} has yet to be deleted"))
            } else if metadata.is_dir() && is_needless && self.may_discard(role) {
                let what = format!("{name} stays until the holders of {role} are refilled");
                (Fate::Deletable(role, OldCopy::Folder(path.clone()), None), what)
            } else {
                let what =
                    format!("{name}, which only an operator deletes, may hold erased values");
                (Fate::Kept, what)
            };
            let clean_through = match self.owner_of(role) {
                Some(owner) => self.claim_of(role, &owner.check(&path)),
                None => log::clean_through(&path).unwrap_or_default(),
            };
            if clean_through < self.target {
                self.found.push(Remnant { what, clean_through, fate });
            }
        }
        Ok(())
    }

    fn look_in_postgres(&mut self) -> Result<()> {
        let Self { cluster, node, .. } = *self;
        let failed = "cannot look for old copies in PostgreSQL";
        for (role, place) in PgShard::not_placed_on(cluster, node)? {
            let Some(rows) = place.leftover().context(failed)? else { continue };
            let (fate, why) = if rows.is_disputed {
                (Fate::Kept, "hold what the log has lost; they are left for an operator to delete")
            } else {
                let point = Some(rows.point());
                (
                    Fate::Deletable(role, OldCopy::InPostgres(rows.into()), point),
                    "have yet to be deleted",
                )
            };
            let what = format!("the old rows of {role} in PostgreSQL {why}");
            self.found.push(Remnant::new(fate, what));
        }
        let shares_url =
            |it: &usize| cluster.nodes()[*it].postgres == cluster.nodes()[node].postgres;
        for removed in self.removed_nodes().into_iter().filter(shares_url) {
            for (role, place) in PgShard::not_placed_on(cluster, removed)? {
                if !self.hosts(role) && place.leftover().context(failed)?.is_some() {
                    let name = &cluster.nodes()[removed].name;
                    let what = format!(
                        "PostgreSQL has the rows of {role} that {name} did not delete before it was \
                         removed; they are left for an operator to delete"
                    );
                    self.found.push(Remnant::new(Fate::Kept, what));
                }
            }
        }
        self.look_at_live_rows().context("cannot look for old rows in PostgreSQL")
    }

    /// A copy in PostgreSQL keeps its rows through a purge, and deletes only the old ones.
    fn look_at_live_rows(&mut self) -> Result<()> {
        let mut last = None;
        for peer in self.cluster.hosted_by(self.node).filter(|_| !self.target.is_zero()) {
            let Some(shard) = PgShard::of(self.cluster, peer)? else { continue };
            if !shard.is_purged(self.target)? {
                *lock(&self.folder.cleaning.statistics) = PgStatistics::default();
                let what = format!("{} still has old rows in PostgreSQL", RoleName::from(peer));
                self.found.push(Remnant::new(Fate::Passing, what));
                return Ok(());
            }
            last = Some(shard);
        }
        if let Some(shard) = last
            && !lock(&self.folder.cleaning.statistics).refresh(&shard, self.target)?
        {
            let what = "PostgreSQL's statistics may hold erased values, and only the owner of the table \
                        may run `ANALYZE versions`";
            self.found.push(Remnant::new(Fate::Kept, what.into()));
        }
        Ok(())
    }
}

/// The role that a path's name begins with, and the name's last extension.
fn role_of(path: &Path) -> Option<(RoleName, &str)> {
    let role = path.file_prefix()?.to_str()?.replacen('-', "/", 1).try_into().ok()?;
    Some((role, path.extension().and_then(|it| it.to_str()).unwrap_or_default()))
}
