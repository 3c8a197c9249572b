//! Keeps the folder of a store that has diverged from its log, even once its role has left the node.
//!
//! That may be the only copy of acked writes. A steward compares every old folder's timeline with the
//! log's, but only a store that runs can find that just the hashes differ.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use meridian_storage::volume::Volume;

/// The extension of a folder that has been set aside. It is repeated until the name is unused.
pub(super) const LOST: &str = "lost";

/// An empty file. It is beside the folder, whose files are the store's.
fn marker(role: &Path) -> PathBuf {
    role.with_extension("disputed")
}

/// Durably, so it blocks.
pub(crate) fn note_dispute(volume: &dyn Volume, role: &Path, is_disputed: bool) -> io::Result<()> {
    let marker = marker(role);
    if is_disputed {
        volume.replace(&marker, &[])?;
        tracing::warn!(
            "{} holds what its log does not, so only an operator may delete it",
            role.display()
        );
        return Ok(());
    }
    match volume.remove(&marker) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| volume.sync_parent(&marker)),
    }
}

/// Gives the folder of a [lost set](super::stamps::LostSet) or of a replica a name that nothing deletes, and
/// returns that.
pub(crate) fn keep_as_lost(volume: &dyn Volume, role: &Path) -> io::Result<PathBuf> {
    let mut unused = role.with_added_extension(LOST);
    while unused.symlink_metadata().is_ok() {
        unused.add_extension(LOST);
    }
    volume.rename(role, &unused)?;
    volume.sync_parent(role).map(|()| unused)
}

/// So it is if that cannot be told.
pub(super) fn is_disputed(role: &Path) -> bool {
    marker(role).try_exists().unwrap_or(true)
}

#[cfg(test)]
mod tests {
    use meridian_storage::volume::sim_volume::{SimVolume, VolumeState};

    use super::*;

    #[test]
    fn a_dispute_and_its_end_outlive_a_power_loss() {
        let (volume, role) = (SimVolume::new(VolumeState::default(), None), Path::new("/kv-0"));
        for is_disputed in [false, true, false] {
            note_dispute(&volume, role, is_disputed).unwrap();
            for luck in [false, true] {
                let left = volume.states()[volume.steps()].after_power_loss(|| luck);
                let found = SimVolume::new(left, None).read_whole(&marker(role));
                assert_eq!(found.is_ok(), is_disputed);
            }
        }
    }
}
