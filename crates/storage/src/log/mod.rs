//! The disk of one hub or stripe replica: its tapes in one log, and a thread that writes it.
//!
//! Whatever gathers while one write is syncing goes into the next, as one atomic batch with one
//! `fdatasync`. So at most one batch is ever unsynced, and only the very end of the log can tear.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it does IO")]

mod appender;
mod directory;
mod index;
pub(crate) mod item;
mod recovery;
mod tapes;
#[cfg(test)]
mod tests;
mod writer;

use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Instant;

use meridian_protocol::disk::{DiskChange, RecoveredDisk, SyncId};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::Histogram;
use tokio::sync::mpsc::{Receiver, Sender};

use self::directory::LogDirectory;
use self::tapes::LogReader;
use self::writer::LogWriter;
use crate::ScrubThrottle;
use crate::failure::{RoleFailure, halt, spawn_thread};
use crate::space::SpaceMonitor;
use crate::volume::FileSystem;

/// With this many writes waiting, the role waits too, and its inbox fills and drops.
const QUEUED_WRITES: usize = 1_024;
/// A batch this large takes no more writes.
const BATCH_BYTES: usize = 8 << 20;
/// The writer's buffers. What waits for it is its role's, and is counted there.
pub const WRITER_BYTES: usize = 2 * BATCH_BYTES + appender::KEPT_BYTES;
/// What the index takes for each record, in a table that may be half empty.
pub const INDEX_BYTES: u64 = 2 * size_of::<item::ItemLocation>() as u64;

#[derive(Clone)]
pub struct DiskMetrics {
    pub sync_seconds: Histogram,
    pub new_file_seconds: Histogram,
    pub written_bytes: Counter,
}

/// For a log that nobody watches.
impl Default for DiskMetrics {
    fn default() -> Self {
        let [sync_seconds, new_file_seconds] = [(); 2].map(|()| Histogram::new([]));
        Self { sync_seconds, new_file_seconds, written_bytes: Counter::default() }
    }
}

pub struct LogStore {
    tapes: Arc<LogReader>,
    writes: Sender<(Vec<DiskChange>, Option<SyncId>)>,
    writer: JoinHandle<()>,
}

impl LogStore {
    /// Blocks while it reads the folder. The writing thread `report`s each sync, and any damage.
    pub fn open(
        dir: &Path,
        space: &Arc<SpaceMonitor>,
        metrics: DiskMetrics,
        report: impl Fn(Result<SyncId, RoleFailure>) + Send + 'static,
    ) -> Result<(Self, RecoveredDisk), RoleFailure> {
        let directory = LogDirectory { volume: Arc::new(FileSystem), path: dir.into() };
        let (tapes, writer) = LogReader::open(directory, space)?;
        let found = RecoveredDisk {
            tapes: tapes.found()?,
            tape_reader: tapes.clone(),
            identity: Default::default(),
        };
        let (writes, queue) = tokio::sync::mpsc::channel(QUEUED_WRITES);
        let dir = dir.to_owned();
        let writer = spawn_thread("log-writer", move || {
            if let Err(error) = write(writer, queue, &metrics, report) {
                halt(format!("cannot write to {}: {error}", dir.display()));
            }
        });
        Ok((Self { tapes, writes, writer }, found))
    }

    pub async fn write(&self, changes: Vec<DiskChange>, sync: Option<SyncId>) {
        self.writes.send((changes, sync)).await.expect("the writer outlives its disk");
    }

    /// Each call of it reads the log back once, against its checksums.
    pub fn scrub(&self) -> impl FnMut(ScrubThrottle<'_>) -> Result<(), RoleFailure> + Send + use<> {
        let (tapes, mut oldest) = (Arc::clone(&self.tapes), 0);
        move |pace| tapes.scrub(&mut oldest, pace)
    }

    /// Blocks until nothing more will be written or reported.
    pub fn close(self) {
        drop(self.writes);
        self.writer.join().expect("a panic stops the process");
    }
}

fn write(
    mut writer: LogWriter,
    mut queue: Receiver<(Vec<DiskChange>, Option<SyncId>)>,
    metrics: &DiskMetrics,
    report: impl Fn(Result<SyncId, RoleFailure>),
) -> std::io::Result<()> {
    while let Some(first) = queue.blocking_recv() {
        let (mut next, mut last_sync) = (Some(first), None);
        writer.carry_metadata_forward().unwrap_or_else(|failure| report(Err(failure)));
        while let Some((changes, sync)) = next {
            changes.into_iter().for_each(|change| writer.stage(change));
            last_sync = last_sync.max(sync);
            next = (writer.staged_bytes() < BATCH_BYTES).then(|| queue.try_recv().ok()).flatten();
        }
        let started = Instant::now();
        let bytes = writer.commit()?;
        last_sync.into_iter().map(Ok).for_each(&report);
        metrics.sync_seconds.observe(started.elapsed().as_secs_f64());
        metrics.written_bytes.inc_by(bytes as u64);
        writer.make_room()?;
        if writer.is_full() {
            let started = Instant::now();
            writer.start_file()?;
            metrics.new_file_seconds.observe(started.elapsed().as_secs_f64());
        }
    }
    Ok(())
}
