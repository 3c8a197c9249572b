//! Deletes the folders of roles that have left a node. A folder that will not go never stops the node.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::{fs, io};

use meridian_model::cluster::{NodeConfig, RoleName};
use meridian_model::{Cluster, StoreKind};
use meridian_storage::volume::{FileSystem, Volume};

use super::disputes::{LOST, is_disputed, keep_as_lost};
use super::{NodeFolder, folder_name};

/// A folder is given this extension before it is deleted, so that no role ever finds half of it. If an
/// earlier one is left, the extension is repeated.
pub(super) const DISCARDED: &str = "discarded";

/// A copy on S3 or in PostgreSQL has no folder. It is seeded through ones with these extensions.
pub(crate) const SPOOL: &str = "spool";
pub(crate) const LANDING: &str = "landing";

impl NodeFolder {
    /// Only renames the folder, which is quick. Follow it with [`Self::delete_discarded`].
    pub(crate) fn discard(&self, role: RoleName) -> io::Result<()> {
        self.discard_as(role, &self.path.join(folder_name(role)))
    }

    /// Gives the folder a name under which only an operator deletes it.
    pub(crate) fn set_aside(&self, role: RoleName) -> io::Result<()> {
        let aside = keep_as_lost(&FileSystem, &self.path.join(folder_name(role)));
        unless_gone(aside.map(|aside| {
            let aside = aside.display();
            tracing::warn!("{role} may hold what the log has lost, so it is kept as {aside}");
        }))
    }

    /// The names of the folders that have been set aside.
    pub(crate) fn kept_folders(&self) -> BTreeSet<String> {
        let folders = self.folders_named_as_roles(&format!(".{LOST}")).into_iter();
        let kept = folders.filter(|(_, path)| path.extension().is_some());
        kept.filter_map(|(_, path)| Some(path.file_name()?.to_str()?.to_owned())).collect()
    }

    /// Discards what copies on S3 or in PostgreSQL have left here, which can all be fetched again.
    /// Every role that `node` does not have must have stopped. Returns those that had any.
    pub(crate) fn discard_spools(&self, node: &NodeConfig) -> Vec<RoleName> {
        let found = [SPOOL, LANDING].into_iter().flat_map(|extension| {
            let folders = self.folders_named_as_roles(&format!(".{extension}"));
            folders.into_iter().filter(|(_, path)| path.extension().is_some())
        });
        let unused = found.filter(|(role, path)| !node.roles.contains(role) && !is_disputed(path));
        unused.filter_map(|(role, path)| self.discard_as(role, &path).ok().map(|()| role)).collect()
    }

    fn discard_as(&self, role: RoleName, path: &Path) -> io::Result<()> {
        let mut unused = self.path.join(folder_name(role)).with_added_extension(DISCARDED);
        while unused.symlink_metadata().is_ok() {
            unused.add_extension(DISCARDED);
        }
        unless_gone(fs::rename(path, unused))
    }

    /// What cannot be deleted is logged, and tried again at the next start.
    pub(crate) fn delete_discarded(&self, is_wanted: impl Fn(RoleName) -> bool) {
        for (role, path) in self.discarded().into_iter().filter(|(role, _)| is_wanted(*role)) {
            let deleted = FileSystem.sync_ancestors(&path).and_then(|()| fs::remove_dir_all(&path));
            match unless_gone(deleted) {
                Ok(()) => {
                    tracing::info!(%role, "deleted the folder of a role that now runs elsewhere");
                }
                Err(error) => {
                    tracing::warn!(
                        "cannot delete {}, which nothing needs: {error}",
                        path.display()
                    );
                }
            }
        }
    }

    /// Makes room to save `cluster`, whose abandoned shards must have stopped. An archive may be the last
    /// copy, which only a steward can tell, so it waits for an order.
    pub(crate) fn delete_abandoned(&self, cluster: &Cluster, node: usize) {
        for role in self.role_folders(cluster, node) {
            let is_archive = matches!(role, RoleName::Store(StoreKind::Archive, _));
            if cluster.is_abandoned(role) && !is_archive && self.discard(role).is_ok() {
                self.delete_discarded(|it| it == role);
            }
        }
    }

    fn discarded(&self) -> Vec<(RoleName, PathBuf)> {
        let mut folders = self.folders_named_as_roles(&format!(".{DISCARDED}"));
        folders.retain(|(_, path)| path.extension().is_some());
        folders
    }
}

/// An operator may have deleted it already.
pub(crate) fn unless_gone(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use meridian_model::ClusterId;
    use meridian_model::cluster::{Change, ClusterFile, SetPlan};

    use super::*;
    use crate::folder::Provenance;
    use crate::folder::stamps::{ROLE_FILE, RoleOwner};

    fn claim(dir: &Path) -> NodeFolder {
        let cluster = Cluster::new(ClusterFile::compact(ClusterId(1), &["east"], 3, 1)).unwrap();
        NodeFolder::claim(dir, Provenance::Unknown, &cluster, 0, None).unwrap()
    }

    #[test]
    fn a_folder_that_somebody_has_deleted_counts_as_discarded() {
        let dir = tempfile::tempdir().unwrap();
        claim(dir.path()).discard(RoleName::Hub).unwrap();
    }

    #[test]
    fn a_full_node_deletes_no_abandoned_archive_by_itself() {
        let dir = tempfile::tempdir().unwrap();
        let folder = claim(dir.path());
        let mut cluster =
            Cluster::new(ClusterFile::compact(ClusterId(1), &["east"], 3, 1)).unwrap();
        for kind in StoreKind::ALL {
            let plan = SetPlan { kind, attributes: Default::default(), hosts: vec![[0].into()] };
            cluster.apply(&Change::Build(plan.into())).unwrap();
            let copy = cluster.copies_in(cluster.eventual_set(kind)).next().unwrap();
            fs::create_dir(folder.of(copy)).unwrap();
            fs::write(folder.of(copy).join(ROLE_FILE), RoleOwner::of(&cluster, copy).stamp())
                .unwrap();
            cluster.apply(&Change::AbandonSet(kind)).unwrap();
            folder.delete_abandoned(&cluster, 0);
            assert_eq!(folder.of(copy).exists(), kind == StoreKind::Archive, "{kind}");
        }
    }

    #[test]
    fn what_cannot_be_deleted_stops_no_start_and_no_later_deletion() {
        let dir = tempfile::tempdir().unwrap();
        drop(claim(dir.path()));
        // Not even root can delete a file as a folder.
        fs::write(dir.path().join("hub.discarded"), "").unwrap();
        let (folder, entries) = (claim(dir.path()), || fs::read_dir(&dir).unwrap().count());
        let before = entries();
        fs::create_dir_all(dir.path().join("hub/log")).unwrap();
        folder.discard(RoleName::Hub).unwrap();
        drop(folder);
        claim(dir.path());
        assert_eq!(entries(), before);
    }
}
