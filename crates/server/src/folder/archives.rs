//! Whether a node keeps its archives in its folder, or on an S3 server.
//!
//! A node that looked in the wrong place would find its archives empty, and seed them from other
//! copies that may all have been given the same wrong option. So the node's folder records the
//! location.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use meridian_model::cluster::RoleName;
use meridian_model::{Cluster, Shard, StoreKind};
use meridian_stores::MANIFEST;
use meridian_stores::s3::{S3Folder, UnusedCopy};

use super::files::write_durably;
use super::remnants::{Fate, Remnant, Survey};
use super::stamps::{ROLE_FILE, Stamp};
use super::{NodeFolder, folder_name};
use crate::old_copies::OldCopy;

const RECORD: &str = "archive-url";

/// Where a node keeps its archives on S3.
pub(super) struct S3Archives {
    /// It has a folder for each node that uses the same bucket and prefix.
    cluster: S3Folder,
    pub(super) own: S3Folder,
}

/// The node's place under `root`. Fails if the archives were kept elsewhere before.
pub(super) fn locate(
    dir: &Path,
    cluster: &Cluster,
    node: usize,
    root: Option<&S3Folder>,
) -> Result<Option<S3Archives>> {
    let (id, name) = (format!("{:016x}", cluster.id().0), &cluster.nodes()[node].name);
    let (own, record) = (root.map(|root| root.join(&id).join(name)), dir.join(RECORD));
    let recorded = fs::exists(&record)?.then(|| fs::read_to_string(&record)).transpose()?;
    match (recorded, root.zip(own.as_ref())) {
        (Some(before), given) => ensure!(
            given.is_some_and(|(root, _)| root.to_string() == before),
            "{name} keeps its archives in {before}: pass --archive {before}, or move them and \
             delete {}",
            record.display()
        ),
        (None, Some((root, own))) => {
            for entry in fs::read_dir(dir)? {
                let (path, copy) = entry.map(|entry| (entry.path(), entry.file_name()))?;
                if path.extension().is_none() && path.join(MANIFEST).exists() {
                    let (path, copy) = (path.display(), copy.display());
                    bail!("{path} holds an archive: move it to {own}/{copy}/1/, or delete it");
                }
            }
            write_durably(&record, root.to_string().as_bytes())?;
        }
        (None, None) => {}
    }
    Ok(root.zip(own).map(|(root, own)| S3Archives { cluster: root.join(&id), own }))
}

impl NodeFolder {
    pub(crate) fn keeps_archives_on_s3(&self) -> bool {
        self.archives.is_some()
    }
}

impl Survey<'_> {
    pub(super) fn look_on_s3(&mut self) -> Result<()> {
        let Some(S3Archives { cluster: all, own }) = &self.folder.archives else { return Ok(()) };
        let listed = own
            .folders_with_history()
            .with_context(|| format!("cannot look for old copies in {own}"))?;
        let listed = listed.iter().filter_map(|name| name.replacen('-', "/", 1).try_into().ok());
        // A listing may leave anything out, so the shards that were replaced last are sought by name.
        let serving = self.cluster.serving(StoreKind::Archive);
        let earlier = serving.first.0.checked_sub(1).map(Shard);
        let earlier = earlier.and_then(|it| self.cluster.set_of(RoleName::Store(serving.kind, it)));
        let roles = BTreeSet::from_iter(listed.chain(earlier.iter().flat_map(|set| set.roles())));
        for role in roles {
            let folder = own.join(&folder_name(role));
            let unreadable = || format!("cannot read the old copy in {folder}, so it is kept");
            self.look_at_copy(role, &folder).with_context(unreadable)?;
        }
        for removed in self.removed_nodes() {
            let folder = all.join(&self.cluster.nodes()[removed].name);
            let why = match folder.has_history() {
                Ok(false) => continue,
                Ok(true) => {
                    "has the archives of a node that was removed before it could delete them; \
                             it is left for an operator to delete"
                }
                // It is not this node's own, so that is no reason to keep it from leaving.
                Err(_) => "cannot be listed, and may have the archives of a node that was removed",
            };
            self.found.push(Remnant::new(Fate::Kept, format!("{folder} {why}")));
        }
        Ok(())
    }

    /// The live generation counts only if the role has left.
    fn look_at_copy(&mut self, role: RoleName, folder: &S3Folder) -> Result<()> {
        if !self.hosts(role) {
            if let Some(copy) = folder.unused_copy()? {
                self.add_generation(role, copy, true)?;
            }
        } else if self.target.is_zero() {
            return Ok(());
        }
        let earlier = folder.earlier_generations()?;
        earlier.into_iter().try_for_each(|copy| self.add_generation(role, copy, false))
    }

    /// A live one may be deleted if its stamp and its manifest are sound, and a damaged one once a purge
    /// needs that. One of a set that the log has lost never may.
    fn add_generation(&mut self, role: RoleName, copy: UnusedCopy, is_live: bool) -> Result<()> {
        let (owner, stamp) = (self.owner_of(role), copy.read_beside(ROLE_FILE)?);
        let stamp =
            owner.context("no store's").and_then(|it| it.check_bytes(stamp.as_deref(), &copy));
        let clean_through = self.claim_of(role, &stamp);
        let point = copy.saved().ok().map(|mark| mark.destination().unwrap_or(mark.point()));
        let is_needless = match stamp {
            Ok(Stamp::Intact(()) | Stamp::Older(())) if is_live => point.is_some(),
            Ok(_) => !is_live && clean_through < self.target,
            Err(_) => false,
        };
        let (what, fate) = if is_needless && self.may_discard(role) {
            let what = format!("its old copy of {role} in {copy} has yet to be deleted");
            (what, Fate::Deletable(role, OldCopy::OnS3(copy.into()), point.filter(|_| is_live)))
        } else {
            let what = format!(
                "{copy} is no longer used, but is damaged or may hold what the log has lost. It may be the \
                 last copy of some history, so keep it until `meridian verify` passes; it is then left for \
                 an operator to delete"
            );
            (what, Fate::Kept)
        };
        self.found.push(Remnant { what, clean_through, fate });
        Ok(())
    }
}
