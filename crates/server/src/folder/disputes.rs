//! Keeps the folder of a store that holds what its log has lost, even once its role has left the node.
//!
//! That may be the only copy of acked writes. A steward cannot see to it, since it moves the roles of
//! a node that is down.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// An empty file. It is beside the folder, whose files are the store's.
fn marker(role: &Path) -> PathBuf {
    role.with_extension("disputed")
}

/// It does not sync, since it runs on the role's thread, and each start notes the same again.
pub(crate) fn note_dispute(role: &Path, is_disputed: bool) -> io::Result<()> {
    if is_disputed {
        fs::write(marker(role), "")?;
        tracing::warn!(
            "{} holds what its log does not, so only an operator may delete it",
            role.display()
        );
        return Ok(());
    }
    fs::remove_file(marker(role))
        .or_else(|it| (it.kind() == ErrorKind::NotFound).then_some(()).ok_or(it))
}

pub(super) fn is_disputed(role: &Path) -> bool {
    marker(role).exists()
}
