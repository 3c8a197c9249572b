//! All that a store asks of a file system, so that tests can cut the power between any two calls.

#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "a store meets the disk")]

mod gentle;
mod janitor;
#[cfg(test)]
pub(crate) mod platter;

use std::fs::{self, File};
use std::io::{Result, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

pub use gentle::{GentleWriter, Haste};
pub use janitor::Janitor;

/// A change to a folder's names is durable only once that folder has been synced.
pub trait Volume: Send + Sync {
    /// It may exist already.
    fn create_folder(&self, folder: &Path) -> Result<()>;
    fn list(&self, folder: &Path) -> Result<Vec<PathBuf>>;
    fn sync_folder(&self, folder: &Path) -> Result<()>;
    /// Empties the file, if there is one.
    fn create(&self, path: &Path) -> Result<Box<dyn Handle>>;
    fn open(&self, path: &Path) -> Result<Box<dyn Handle>>;
    fn rename(&self, from: &Path, to: &Path) -> Result<()>;
    fn remove(&self, path: &Path) -> Result<()>;

    /// For a large file that nobody has open. Its space may come back a little later.
    fn remove_gently(&self, path: &Path, _: &Janitor) -> Result<()> {
        self.remove(path)
    }
}

pub trait Handle: Send + Sync {
    fn bytes(&self) -> Result<u64>;
    fn read(&self, at: u64, into: &mut [u8]) -> Result<()>;
    fn append(&mut self, bytes: &[u8]) -> Result<()>;
    fn sync(&mut self) -> Result<()>;
}

pub struct FileSystem;

impl Volume for FileSystem {
    fn create_folder(&self, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder)
    }

    fn list(&self, folder: &Path) -> Result<Vec<PathBuf>> {
        fs::read_dir(folder)?.map(|file| Ok(file?.path())).collect()
    }

    fn sync_folder(&self, folder: &Path) -> Result<()> {
        // That is the parent of a bare name.
        let is_current = folder.as_os_str().is_empty();
        File::open(if is_current { Path::new(".") } else { folder })?.sync_all()
    }

    fn create(&self, path: &Path) -> Result<Box<dyn Handle>> {
        Ok(Box::new(File::create(path)?))
    }

    fn open(&self, path: &Path) -> Result<Box<dyn Handle>> {
        Ok(Box::new(File::open(path)?))
    }

    fn rename(&self, from: &Path, to: &Path) -> Result<()> {
        fs::rename(from, to)
    }

    fn remove(&self, path: &Path) -> Result<()> {
        fs::remove_file(path)
    }

    fn remove_gently(&self, path: &Path, janitor: &Janitor) -> Result<()> {
        janitor.remove(path)
    }
}

impl Handle for File {
    fn bytes(&self) -> Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read(&self, at: u64, into: &mut [u8]) -> Result<()> {
        self.read_exact_at(into, at)
    }

    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        self.write_all(bytes)
    }

    fn sync(&mut self) -> Result<()> {
        self.sync_data()
    }
}
