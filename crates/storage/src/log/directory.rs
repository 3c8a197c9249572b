//! A log's folder of numbered files. All the log's IO goes through its volume.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::volume::Volume;

const EXTENSION: &str = ".raftlog";
const PENDING: &str = ".raftlog.next";
const NEWEST: &str = ".newest";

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

    /// Names an empty file after the newest, whose loss would otherwise leave no trace. The mark is
    /// true whether or not it lasts, so this may fail or be undone by a crash.
    pub(super) fn mark_newest(&self, file: u64) {
        let mark = |file: u64| self.path.join(format!("{file:016}{NEWEST}"));
        if self.volume.rename(&mark(file - 1), &mark(file)).is_err() {
            let _ = self.volume.create(&mark(file));
        }
    }

    /// The last file that is known to have had a synced write.
    pub(super) fn newest_known(&self) -> io::Result<Option<u64>> {
        let before_pending = self.numbers(PENDING)?.last().map(|next| next.saturating_sub(1));
        Ok(before_pending.max(self.numbers(NEWEST)?.last().copied()))
    }

    fn numbers(&self, suffix: &str) -> io::Result<BTreeSet<u64>> {
        let number = |path: PathBuf| path.file_name()?.to_str()?.strip_suffix(suffix)?.parse().ok();
        Ok(self.volume.list(&self.path)?.into_iter().filter_map(number).collect())
    }

    /// Durably removes whatever is left of the files before this one, such as a copy that a crash
    /// interrupted. None may be needed.
    pub(super) fn remove_all_before(&self, first: u64) -> io::Result<()> {
        let number =
            |path: &Path| path.file_name()?.to_str()?.split_once(EXTENSION)?.0.parse().ok();
        for path in self.volume.list(&self.path)? {
            if number(&path).is_some_and(|file: u64| file < first) {
                self.volume.remove(&path)?;
            }
        }
        self.volume.sync_folder(&self.path)
    }

    /// For a file that is no longer needed, so the removal may fail or be undone by a crash.
    pub(super) fn remove(&self, file: u64) {
        let _ = self.volume.remove(&self.path_of(file));
    }
}
