//! Whether a node keeps its archives in its folder, or on an S3 server.
//!
//! A node that looked in the wrong place would find its archives empty, and seed them from other
//! copies that may all have been given the same wrong option. So the node's folder records the
//! location.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use meridian_model::cluster::{Membership, RoleName};
use meridian_model::{Cluster, LogPoint, Peer, StoreKind};
use meridian_stores::MANIFEST;
use meridian_stores::s3::S3Folder;

use super::disputes::is_disputed;
use super::files::write_durably;
use super::stamps::{ROLE_FILE, RoleOwner, Stamp};
use super::{NodeFolder, folder_name};
use crate::old_copies::{OldCopy, Survey};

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

    /// It changes nothing, and blocks for as long as S3 takes.
    pub(crate) fn survey_s3(&self, cluster: &Cluster, node: usize) -> Result<Survey> {
        let Some(S3Archives { cluster: all, .. }) = &self.archives else {
            return Ok(Survey::default());
        };
        let mut survey = Survey::default();
        for (role, folder) in self.unused_on_s3(cluster, node)? {
            let unreadable = || format!("cannot read the old copy in {folder}, so it is kept");
            let found = self.old_copy(cluster, node, role, &folder).with_context(unreadable)?;
            if let Some(copy) = found {
                survey.copies.insert(role, copy);
            } else if folder.has_history().with_context(unreadable)? {
                survey.warnings.push(format!(
                    "{folder} is no longer used, but is damaged or may hold what the log has lost; \
                     it is left for an operator to delete"
                ));
            }
        }
        let is_removed = |other: &usize| {
            cluster.membership(*other) == Membership::Removed
                && cluster.region_of(*other) == cluster.region_of(node)
        };
        for removed in (0..cluster.nodes().len()).filter(is_removed) {
            let folder = all.join(&cluster.nodes()[removed].name);
            // This node may have no right to list another's folder.
            if folder.has_history().unwrap_or(false) {
                survey.warnings.push(format!(
                    "{folder} has the archives of a node that was removed before it could delete \
                     them; it is left for an operator to delete"
                ));
            }
        }
        Ok(survey)
    }

    /// Those of the roles that have left the node, unless they may hold what the log has lost.
    pub(super) fn delete_damaged_on_s3(&self, cluster: &Cluster, node: usize) -> Result<()> {
        for (role, folder) in self.unused_on_s3(cluster, node)? {
            if !is_disputed(&self.path.join(folder_name(role))) {
                let failed = || format!("cannot delete the damaged copies in {folder}");
                folder.delete_damaged().with_context(failed)?;
            }
        }
        Ok(())
    }

    /// The node's folders on S3 for roles that it does not have.
    fn unused_on_s3(&self, cluster: &Cluster, node: usize) -> Result<Vec<(RoleName, S3Folder)>> {
        let Some(S3Archives { own, .. }) = &self.archives else { return Ok(Vec::new()) };
        let names =
            own.folders().with_context(|| format!("cannot look for old copies in {own}"))?;
        let unused = names.into_iter().filter_map(|name| {
            let role = RoleName::try_from(name.replacen('-', "/", 1)).ok()?;
            (!cluster.nodes()[node].roles.contains(&role)).then(|| (role, own.join(&name)))
        });
        Ok(unused.collect())
    }

    /// `None` unless the copy has objects and a sound manifest, is stamped as this role's, and has not diverged from the log.
    fn old_copy(
        &self,
        cluster: &Cluster,
        node: usize,
        role: RoleName,
        folder: &S3Folder,
    ) -> Result<Option<(OldCopy, LogPoint)>> {
        let RoleName::Store(kind @ StoreKind::Archive, shard) = role else { return Ok(None) };
        let peer = Peer::Store { region: cluster.region_of(node), kind, shard, copy: 0 };
        if cluster.set_of(role).is_none() || is_disputed(&self.of(peer)) {
            return Ok(None);
        }
        let Some(copy) = folder.unused_copy()? else { return Ok(None) };
        let stamp = copy.read_beside(ROLE_FILE)?;
        let stamp = RoleOwner::of(cluster, peer).check_bytes(stamp.as_deref(), &copy);
        if !matches!(stamp, Ok(Stamp::Intact(()) | Stamp::Older(()))) {
            return Ok(None);
        }
        let saved = copy.saved().ok();
        Ok(saved.map(|mark| (OldCopy::OnS3(copy), mark.destination().unwrap_or(mark.point()))))
    }
}
