//! A log's folder of numbered files. All the log's IO goes through its volume.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use meridian_model::Position;

use crate::volume::Volume;

const EXTENSION: &str = ".raftlog";
const PENDING: &str = ".raftlog.next";
const NEWEST: &str = ".newest";
const CLEAN: &str = ".clean";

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
        for path in self.volume.list(&self.path)? {
            if file_number(&path).is_some_and(|file| file < first) {
                self.volume.remove(&path)?;
            }
        }
        self.volume.sync_folder(&self.path)
    }

    /// Names an empty file after a purge that has [removed](Self::remove_all_before) the files before
    /// `first`. It is copied and rolled back with the log.
    pub(super) fn mark_clean(&self, first: u64, through: Position) -> io::Result<()> {
        let earlier = self.volume.list(&self.path)?;
        let mark = self.path.join(format!("{first:016}-{through}{CLEAN}"));
        self.volume.create(&mark)?;
        for path in earlier.into_iter().filter(|it| clean_mark(it).is_some() && *it != mark) {
            self.volume.remove(&path)?;
        }
        self.volume.sync_folder(&self.path)
    }

    /// A mark is void if earlier files have been put back beside it, and is then removed before they can be
    /// recycled.
    pub(super) fn void_marks(&self) -> io::Result<()> {
        let (paths, clean_through) = (self.volume.list(&self.path)?, self.clean_through()?);
        for path in paths.iter().filter(|it| clean_mark(it).is_some_and(|it| it.1 > clean_through))
        {
            self.volume.remove(path)?;
            self.volume.sync_folder(&self.path)?;
        }
        Ok(())
    }

    pub(super) fn clean_through(&self) -> io::Result<Position> {
        let paths = self.volume.list(&self.path)?;
        let oldest = paths.iter().filter_map(|it| file_number(it)).min().unwrap_or_default();
        let marks = paths.iter().filter_map(|it| clean_mark(it));
        Ok(marks.filter(|(first, _)| *first <= oldest).map(|it| it.1).max().unwrap_or_default())
    }

    /// For a file that is no longer needed, so the removal may fail or be undone by a crash.
    pub(super) fn remove(&self, file: u64) {
        let _ = self.volume.remove(&self.path_of(file));
    }
}

/// Of a log file, or of any unfinished copy of one.
fn file_number(path: &Path) -> Option<u64> {
    path.file_name()?.to_str()?.split_once(EXTENSION)?.0.parse().ok()
}

fn clean_mark(path: &Path) -> Option<(u64, Position)> {
    let (first, through) = path.file_name()?.to_str()?.strip_suffix(CLEAN)?.split_once('-')?;
    Some((first.parse().ok()?, Position(through.parse().ok()?)))
}
