//! Monitors the free space on a node's disk, whoever is using it.
//!
//! The last of the disk is a reserve. As it shrinks, the node sheds what matters least first:
//! damaged folders that have been replaced and the log kept for slow readers, then new writes, then
//! applying writes. That leaves the logs enough space to merge and trim, both of which need writes.

#![allow(clippy::disallowed_methods, reason = "it polls the disk")]

use std::fs;
use std::io::{self, ErrorKind};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::damaged::discard_released;
use crate::failure::spawn_thread;

const POLL: Duration = Duration::from_millis(250);
/// The reserve is a sixteenth of the disk, up to this.
const MAX_RESERVE: u64 = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SpaceLevel {
    Normal,
    /// Only the reserve is left. Replicas step down as leaders, and trim all that they may.
    Low,
    /// Half of the reserve has gone too, or a write has just failed for space. Stores stop
    /// applying.
    Full,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStatus {
    pub bytes: u64,
    pub free_bytes: u64,
    pub level: SpaceLevel,
}

pub struct SpaceMonitor {
    dir: PathBuf,
    bytes: u64,
    /// The cluster file allows less than the file system has, so the folder's size is measured too.
    is_capped: bool,
    free: AtomicU64,
    /// A write failed for space. A quota or a lack of inodes does not show in the free bytes.
    write_failed: AtomicBool,
}

impl SpaceMonitor {
    pub fn watch(dir: &Path, disk_gb: Option<NonZeroU32>) -> io::Result<Arc<Self>> {
        let system = rustix::fs::statvfs(dir)?;
        let whole = system.f_blocks.saturating_mul(system.f_frsize);
        let bytes = disk_gb.map_or(whole, |gb| whole.min(u64::from(gb.get()) << 30));
        let (dir, is_capped, (free, write_failed)) =
            (dir.into(), bytes < whole, Default::default());
        let space = Arc::new(Self { dir, bytes, is_capped, free, write_failed });
        space.measure();
        let watched = Arc::downgrade(&space);
        spawn_thread("space-monitor", move || keep_measuring(&watched));
        Ok(space)
    }

    /// A monitor whose readings never change.
    #[cfg(test)]
    pub(crate) fn fixed(bytes: u64, free: u64) -> Arc<Self> {
        let (dir, is_capped, write_failed) = Default::default();
        Arc::new(Self { dir, bytes, is_capped, free: free.into(), write_failed })
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn reserve(&self) -> u64 {
        (self.bytes / 16).min(MAX_RESERVE)
    }

    pub fn level(&self) -> SpaceLevel {
        match self.free.load(Relaxed) {
            free if free < self.reserve() / 2 => SpaceLevel::Full,
            free if free < self.reserve() => SpaceLevel::Low,
            _ => SpaceLevel::Normal,
        }
    }

    pub fn status(&self) -> DiskStatus {
        DiskStatus { bytes: self.bytes, free_bytes: self.free.load(Relaxed), level: self.level() }
    }

    pub fn ran_out(&self) {
        self.write_failed.store(true, Relaxed);
        self.free.store(0, Relaxed);
    }

    /// Retries `write` until there is space. Never pass a sync: see
    /// [`RoleFailure::of_sync`](crate::failure::RoleFailure::of_sync).
    pub fn retry_until_space<T>(&self, mut write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        loop {
            match write() {
                Err(error) if is_full(&error) => self.ran_out(),
                done => return done,
            }
            std::thread::sleep(POLL / 4);
        }
    }

    fn measure(&self) {
        let Ok(system) = rustix::fs::statvfs(&self.dir) else { return };
        let mut free = system.f_bavail.saturating_mul(system.f_frsize);
        if self.is_capped {
            free = free.min(self.bytes.saturating_sub(size_of_folder(&self.dir)));
        }
        self.free.store(if self.write_failed.swap(false, Relaxed) { 0 } else { free }, Relaxed);
    }
}

fn keep_measuring(space: &Weak<SpaceMonitor>) {
    let mut was = SpaceLevel::Normal;
    while let Some(space) = space.upgrade() {
        space.measure();
        let DiskStatus { free_bytes, level, .. } = space.status();
        if level != was {
            tracing::warn!("disk space is now {level:?}, with {} MiB free", free_bytes >> 20);
        }
        if level > SpaceLevel::Normal {
            discard_released(&space.dir);
        }
        was = level;
        std::thread::sleep(POLL);
    }
}

pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// Ignores files that are deleted meanwhile.
pub fn size_of_folder(dir: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(about) if about.is_dir() => size_of_folder(&entry.path()),
        about => about.map_or(0, |about| about.len()),
    };
    fs::read_dir(dir).into_iter().flatten().flatten().map(size).sum()
}
