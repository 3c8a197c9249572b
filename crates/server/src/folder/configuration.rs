//! What a node's folder keeps of the cluster's changes: the last configuration that the node has
//! adopted, and the folders of roles that have left it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::Result;
use bytes::Bytes;
use meridian_model::cluster::{RoleName, Version};
use meridian_model::{Cluster, Format, LogPoint, Peer, codec};
use meridian_storage::StoreError;
use meridian_storage::space::{is_full, size_of_folder};

use super::disputes::is_disputed;
use super::files::write_durably;
use super::stamps::{self, RoleOwner, Stamp};
use super::{NodeFolder, folder_name};

/// Absent until the cluster first changes.
const CONFIGURATION_FILE: &str = "configuration";
/// What a node that was started with `--join` has in place of a cluster file.
const JOINED_FILE: &str = "joined";

pub(crate) type Leftovers = BTreeMap<RoleName, Option<LogPoint>>;

/// `None` if it is damaged, too: the node then learns it again from the others.
pub fn saved_configuration(dir: &Path) -> Result<Option<Cluster>> {
    read_configuration(dir, CONFIGURATION_FILE)
}

/// `None` unless the saved one is damaged. The node that it joined through may be gone, or its token expired.
pub fn joined_configuration(dir: &Path) -> Option<Cluster> {
    read_configuration(dir, JOINED_FILE).ok()?.filter(|_| is_damaged(dir).unwrap_or(false))
}

/// Call it once the folder is the node's. It changes nothing if one is kept already.
pub fn keep_joined_configuration(dir: &Path, cluster: &Cluster) -> io::Result<()> {
    match read_configuration(dir, JOINED_FILE) {
        Ok(Some(_)) => Ok(()),
        _ => write_durably(&dir.join(JOINED_FILE), &codec::seal(Format::Folder, &cluster.encode())),
    }
}

fn read_configuration(dir: &Path, file: &str) -> Result<Option<Cluster>> {
    match stamps::read::<Bytes>(dir, file)? {
        Stamp::Intact(saved) | Stamp::Older(saved) => Ok(Some(Cluster::decode(&saved)?)),
        Stamp::Missing | Stamp::Damaged => Ok(None),
    }
}

/// The node then starts from the cluster file, by which its replicas may be in other lanes.
pub(super) fn is_damaged(dir: &Path) -> Result<bool> {
    Ok(stamps::read::<Bytes>(dir, CONFIGURATION_FILE)? == Stamp::Damaged)
}

pub(super) fn is_of_another_lane(dir: &Path, cluster: &Cluster, role: Peer) -> bool {
    let mut others = cluster.lanes().map(|lane| role.in_lane(lane)).filter(|it| *it != role);
    others.any(|other| {
        let found = RoleOwner::of(cluster, other).check(dir);
        matches!(found, Ok(Stamp::Intact(()) | Stamp::Older(())))
    })
}

impl NodeFolder {
    pub(crate) fn save_configuration(&self, cluster: &Cluster, node: usize) -> io::Result<()> {
        let path = self.path.join(CONFIGURATION_FILE);
        let sealed = codec::seal(Format::Folder, &cluster.encode());
        if cluster.version() == Version::default() || fs::read(&path).is_ok_and(|it| it == sealed) {
            return Ok(());
        }
        let saved = write_durably(&path, &sealed);
        if saved.as_ref().is_err_and(is_full) {
            self.space.ran_out();
            self.delete_abandoned(cluster, node);
        }
        saved
    }

    /// The roles that have a folder here. An operator's own may be named like one, and must never be
    /// discarded, nor must a disputed store's. A replica's counts even without its stamp, so that no other lane takes its votes.
    pub(super) fn role_folders(&self, cluster: &Cluster, node: usize) -> BTreeSet<RoleName> {
        let owns_it = |holder: Peer| {
            let found = RoleOwner::of(cluster, holder).check(&self.of(holder));
            found.is_ok_and(|stamp| stamp != Stamp::Missing || holder.lane().is_some())
        };
        let mut roles = self.named_roles();
        let region = cluster.region_of(node);
        roles.retain(|role| match *role {
            // Its set may be gone, and have no holders.
            RoleName::Store(kind, shard) => {
                cluster.set_of(*role).is_some()
                    && !is_disputed(&self.path.join(folder_name(*role)))
                    && owns_it(Peer::Store { region, kind, shard, copy: 0 })
            }
            _ => cluster.holders(region, *role).any(owns_it),
        });
        roles
    }

    /// The folders of roles that are not placed here, nor `closing`. A store's has how far it had saved,
    /// unless that is past reading. One that may yet be read is left out, and so is kept.
    pub(crate) fn leftovers(
        &self,
        cluster: &Cluster,
        node: usize,
        closing: &[RoleName],
    ) -> Leftovers {
        let mut roles = self.role_folders(cluster, node);
        roles.retain(|it| !cluster.nodes()[node].roles.contains(it) && !closing.contains(it));
        Leftovers::from_iter(roles.into_iter().filter_map(|role| {
            let RoleName::Store(kind, _) = role else { return Some((role, None)) };
            match meridian_stores::saved_in(kind, &self.path.join(folder_name(role))) {
                Ok(mark) => Some((role, Some(mark.destination().unwrap_or(mark.point())))),
                Err(StoreError::Damaged(_) | StoreError::Version(_)) => Some((role, None)),
                Err(error) => {
                    tracing::warn!("cannot read the old folder of {role}, so it is kept: {error}");
                    None
                }
            }
        }))
    }

    /// `ending` may follow the role's name any number of times.
    pub(super) fn folders_named_as_roles(&self, ending: &str) -> Vec<(RoleName, PathBuf)> {
        let entries = fs::read_dir(&self.path).into_iter().flatten().flatten();
        Vec::from_iter(entries.filter_map(|entry| {
            let name = entry.file_name().to_str()?.trim_end_matches(ending).replacen('-', "/", 1);
            Some((name.try_into().ok()?, entry.path()))
        }))
    }

    fn named_roles(&self) -> BTreeSet<RoleName> {
        self.folders_named_as_roles("").into_iter().map(|(role, _)| role).collect()
    }

    pub(crate) fn folder_sizes(&self) -> BTreeMap<RoleName, u64> {
        let size = |role| (role, size_of_folder(&self.path.join(folder_name(role))));
        self.named_roles().into_iter().map(size).collect()
    }

    /// No replica is moved to a node that has another lane's folder. So such a folder was made by a
    /// start from a stale configuration, or has come back with an old disk, and nothing counts on it.
    pub(crate) fn has_another_lane_of(&self, cluster: &Cluster, role: Peer) -> bool {
        is_of_another_lane(&self.of(role), cluster, role)
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::cluster::ClusterFile;
    use meridian_model::{ClusterId, Region};

    use super::*;
    use crate::folder::Provenance;

    #[test]
    fn a_folder_that_is_only_named_like_a_roles_is_not_taken_for_one() {
        let [ours, theirs] = [1, 2]
            .map(|id| Cluster::new(ClusterFile::compact(ClusterId(id), &["east"], 3, 1)).unwrap());
        let dir = tempfile::tempdir().unwrap();
        let folder = NodeFolder::claim(dir.path(), Provenance::Unknown, &ours, 0, None).unwrap();
        let role = |name: &str| RoleName::try_from(name.to_owned()).unwrap();
        for (name, owner) in [
            ("hub", Some((&ours, "hub"))),
            ("kv-0", Some((&ours, "kv/0"))),
            ("stripe-0", None),
            ("archive-0", None),
            ("archive-2027", None),
            ("gateway", None),
            ("stripe-0108", Some((&ours, "stripe/0"))),
            ("stream-00", Some((&ours, "stream/0"))),
            ("index-0", Some((&theirs, "index/0"))),
        ] {
            let path = dir.path().join(name);
            fs::create_dir(&path).unwrap();
            if let Some((cluster, owner)) = owner {
                let holder = cluster.holders(Region(0), role(owner)).last().unwrap();
                let owner = RoleOwner::of(cluster, holder);
                fs::write(path.join(stamps::ROLE_FILE), owner.stamp()).unwrap();
            }
        }
        assert_eq!(folder.role_folders(&ours, 0), ["hub", "kv/0", "stripe/0"].map(role).into());
    }
}
