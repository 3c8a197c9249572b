//! A node's data folder. It is locked while the node runs, and its owner file says which node of
//! which cluster it belongs to. Each role has a folder inside it.

mod archives;
pub(crate) mod files;

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail, ensure};
use meridian_model::codec::{self, DecodeError};
use meridian_model::{Cluster, ClusterId, Format, Peer, StoreKind};
use meridian_protocol::disk::DiskIdentity;
use meridian_storage::failure::RoleFailure;
use meridian_storage::space::{DAMAGED, SpaceMonitor, discard_damaged, size_of_folder};
use meridian_storage::volume::{FileSystem, Volume};
use meridian_stores::s3::S3Folder;
use serde::{Deserialize, Serialize};

use self::files::write_durably;

const OWNER_FILE: &str = "node.stamp";

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FolderOwner {
    cluster: ClusterId,
    config_hash: u64,
    node: String,
    region: String,
    /// Reordering the nodes in a cluster file moves replicas to other lanes, and a replica that
    /// restarted in another's lane could vote twice.
    replicas: Vec<Peer>,
}

/// Where the operator says that a folder came from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Provenance {
    /// Not stated. The folder counts as restored if its owner file is a copy of the original.
    #[default]
    Unknown,
    /// A backup, such as a snapshot of the whole disk, which looks just like the original.
    Restored,
    /// A copy of all that the node had when it last stopped.
    Moved,
}

pub(crate) struct NodeFolder {
    path: PathBuf,
    pub(crate) identity: DiskIdentity,
    pub(crate) space: Arc<SpaceMonitor>,
    /// Where the node's archives are, if not here.
    archives: Option<S3Folder>,
    _lock: File,
}

impl NodeFolder {
    /// Checks, without changing anything, that this node may use the folder.
    pub(crate) fn check(path: &Path, cluster: &Cluster, node: usize) -> Result<()> {
        let (ours, dir) = (FolderOwner::of(cluster, node), path.display());
        let bytes = match fs::read(path.join(OWNER_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return check_is_unused(path),
            bytes => bytes.with_context(|| format!("cannot read the folder {dir}"))?,
        };
        if is_damaged(&bytes) {
            return Ok(());
        }
        let found = codec::unseal(Format::Folder, &bytes);
        if let Err(DecodeError::Version(why)) = found {
            bail!("cannot use {dir}: {}", RoleFailure::Version(why));
        }
        let advice = "empty it, and the node's peers will refill it";
        let found: FolderOwner =
            found.with_context(|| format!("cannot tell whose folder {dir} is; {advice}"))?;
        let FolderOwner { node, region, .. } = &found;
        ensure!(found.cluster == ours.cluster, "{dir} belongs to {node} of another cluster");
        ensure!(*node == ours.node, "{dir} belongs to the node {node}, not to {}", ours.node);
        ensure!(
            found.config_hash == ours.config_hash && *region == ours.region,
            "{dir} was made from a cluster file with other regions, counts or attributes; \
             those cannot be changed"
        );
        ensure!(
            found.replicas == ours.replicas,
            "{dir} holds other replicas than the cluster file gives {node}; were nodes reordered?"
        );
        Ok(())
    }

    pub(crate) fn claim(
        path: &Path,
        provenance: Provenance,
        cluster: &Cluster,
        node: usize,
        archives: Option<&S3Folder>,
    ) -> Result<Self> {
        let dir = path.display();
        // Its files hold every key's values, whatever a token may read.
        let mut private = fs::DirBuilder::new();
        let created = private.recursive(true).mode(0o700).create(path);
        created.with_context(|| format!("cannot create the folder {dir}"))?;
        let lock = File::open(path)?;
        ensure!(lock.try_lock().is_ok(), "{dir} is in use by another running node");
        Self::check(path, cluster, node)?;
        let space = SpaceMonitor::watch(path, cluster.nodes()[node].disk_gb)?;
        let is_lost = fs::read(path.join(OWNER_FILE)).is_ok_and(|bytes| is_damaged(&bytes));
        if is_lost {
            // The role folders could be any node's. The owner file is replaced last, so that after
            // a crash none of them is trusted.
            tracing::error!("{dir}/{OWNER_FILE} is damaged, so every role starts empty");
            let roles = cluster.hosted_by(node).map(|peer| path.join(folder_name(peer)));
            for role in roles.filter(|role| role.exists()) {
                set_aside(&role, &space)?;
            }
        }
        if is_lost || provenance == Provenance::Restored || !path.join(OWNER_FILE).exists() {
            // Each try writes and syncs a new file.
            let owner = codec::seal(Format::Folder, &FolderOwner::of(cluster, node));
            space.retry_until_space(|| write_durably(&path.join(OWNER_FILE), &owner))?;
        }
        let archives = archives::locate(path, cluster, node, archives)?;
        // The process that created these files and folders may have been killed before it synced
        // them.
        FileSystem.sync_ancestors(&path.join(OWNER_FILE))?;
        let id = file_id(&path.join(OWNER_FILE))?;
        let identity = DiskIdentity { id, is_complete: provenance == Provenance::Moved };
        Ok(Self { path: path.to_owned(), identity, space, archives, _lock: lock })
    }

    /// The folder of one role.
    pub(crate) fn of(&self, peer: Peer) -> PathBuf {
        self.path.join(folder_name(peer))
    }

    /// Replaces the role's folder, if the role is an archive that is kept on S3.
    pub(crate) fn on_s3(&self, peer: Peer) -> Option<S3Folder> {
        let is_archive = matches!(peer, Peer::Store { kind: StoreKind::Archive, .. });
        self.archives.as_ref().filter(|_| is_archive).map(|node| node.join(&folder_name(peer)))
    }
}

/// The cluster that owns this folder, if its owner file can be read.
pub fn cluster_of_folder(path: &Path) -> Option<ClusterId> {
    let owner: FolderOwner =
        codec::unseal(Format::Folder, &fs::read(path.join(OWNER_FILE)).ok()?).ok()?;
    Some(owner.cluster)
}

/// A file's creation time, or failing that its inode number. Any copy has a different one, while a
/// rename, a remount or a change of owner keeps it.
fn file_id(path: &Path) -> io::Result<u64> {
    let metadata = fs::metadata(path)?;
    let born = metadata.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    Ok(born.map_or(metadata.ino(), |born| born.as_nanos() as u64))
}

fn folder_name(peer: Peer) -> String {
    meridian_model::cluster::RoleName::from(peer).to_string().replace('/', "-")
}

/// Renames a damaged folder so that an operator can inspect it, replacing any that was set aside
/// before. One that is larger than the disk's reserve is deleted, since its role is about to need
/// as much space again.
pub(crate) fn set_aside(dir: &Path, space: &SpaceMonitor) -> io::Result<Option<PathBuf>> {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let _guard = ONE_AT_A_TIME.lock();
    let (node, aside) = (dir.with_file_name(""), dir.with_added_extension(DAMAGED));
    let is_kept = size_of_folder(dir) <= space.reserve();
    discard_damaged(&node);
    // Rename before deleting, so that a crash cannot leave the role with half a folder.
    space.retry_until_space(|| fs::rename(dir, &aside))?;
    FileSystem.sync_parent(dir)?;
    if !is_kept {
        discard_damaged(&node);
    }
    Ok(is_kept.then_some(aside))
}

/// A well-formed owner file of another version is not damaged: an upgrade must never empty every
/// node.
fn is_damaged(owner: &[u8]) -> bool {
    owner.len() <= size_of::<u32>()
        || codec::unseal::<FolderOwner>(Format::Folder, owner) == Err(DecodeError::Checksum)
}

/// A folder with no owner file may hold plain files, but no folders: those could be another node's
/// roles.
fn check_is_unused(path: &Path) -> Result<()> {
    for entry in fs::read_dir(path).into_iter().flatten() {
        let entry = entry?;
        if entry.file_type()?.is_dir() && entry.file_name() != "lost+found" {
            bail!("{} is not a node's folder, and is not empty", path.display());
        }
    }
    Ok(())
}

impl FolderOwner {
    fn of(cluster: &Cluster, index: usize) -> Self {
        let node = &cluster.nodes()[index];
        Self {
            cluster: cluster.id(),
            config_hash: cluster.config_hash(),
            node: node.name.clone(),
            region: node.region.clone(),
            replicas: cluster.hosted_by(index).filter(|peer| peer.lane().is_some()).collect(),
        }
    }
}
