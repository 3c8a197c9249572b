//! A log's folder of numbered files. All the log's IO goes through its volume.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use crate::volume::Volume;

const EXTENSION: &str = ".raftlog";
const PENDING: &str = ".raftlog.next";

pub(super) struct LogDirectory {
    pub(super) volume: Arc<dyn Volume>,
    pub(super) path: PathBuf,
}

impl LogDirectory {
    pub(super) fn path_of(&self, file: u64) -> PathBuf {
        self.path.join(format!("{file:016}{EXTENSION}"))
    }

    /// A file's name until its first write has been synced. Such a file holds nothing that counts,
    /// so a file that has its own name and no valid write is known to be damaged.
    pub(super) fn pending_path_of(&self, file: u64) -> PathBuf {
        self.path.join(format!("{file:016}{PENDING}"))
    }

    pub(super) fn files(&self) -> io::Result<BTreeSet<u64>> {
        self.numbers(EXTENSION)
    }

    pub(super) fn pending_files(&self) -> io::Result<BTreeSet<u64>> {
        self.numbers(PENDING)
    }

    fn numbers(&self, suffix: &str) -> io::Result<BTreeSet<u64>> {
        let number = |path: PathBuf| path.file_name()?.to_str()?.strip_suffix(suffix)?.parse().ok();
        Ok(self.volume.list(&self.path)?.into_iter().filter_map(number).collect())
    }

    /// For a file that is no longer needed, so the removal may fail or be undone by a crash.
    pub(super) fn remove(&self, file: u64) {
        let _ = self.volume.remove(&self.path_of(file));
    }
}
