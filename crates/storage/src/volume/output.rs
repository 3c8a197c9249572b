//! The volume for what a command writes: a backup, an export, or an import's progress.
//!
//! Some network shares and virtual machines' shared folders cannot sync a folder. A command goes on
//! there, and says so once. **A node's own folder never uses this,** since its acks rest on those syncs.

use std::io::{ErrorKind, Result};
use std::path::{Path, PathBuf};
use std::sync::Once;

use super::{FileHandle, FileSystem, Volume};

pub struct OutputVolume;

impl Volume for OutputVolume {
    fn sync_folder(&self, folder: &Path) -> Result<()> {
        static WARNING: Once = Once::new();
        match FileSystem.sync_folder(folder) {
            Err(error) if error.kind() == ErrorKind::Unsupported => {
                WARNING.call_once(|| {
                    tracing::warn!("{error}, so a crash of its server may lose the newest files");
                });
                Ok(())
            }
            synced => synced,
        }
    }

    fn sync_ancestors(&self, path: &Path) -> Result<()> {
        FileSystem.sync_ancestors(path)
    }

    fn create_folder(&self, folder: &Path) -> Result<()> {
        FileSystem.create_folder(folder)
    }

    fn list(&self, folder: &Path) -> Result<Vec<PathBuf>> {
        FileSystem.list(folder)
    }

    fn create(&self, path: &Path) -> Result<Box<dyn FileHandle>> {
        FileSystem.create(path)
    }

    fn open(&self, path: &Path) -> Result<Box<dyn FileHandle>> {
        FileSystem.open(path)
    }

    fn open_direct(&self, path: &Path) -> Result<Box<dyn FileHandle>> {
        FileSystem.open_direct(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> Result<()> {
        FileSystem.rename(from, to)
    }

    fn remove(&self, path: &Path) -> Result<()> {
        FileSystem.remove(path)
    }
}
