//! Writes a backlog to a disk in portions, so that live writes never queue behind much of it.
//!
//! A backlog arrives as fast as its link carries it, and waits here. One portion is written at a
//! time, and the next only once that is synced. A portion is as large as the disk's quickest syncs
//! show that it can be. The slow ones say little, since a machine that is paused has them at any size.
//! See `journal/a-backlog-in-portions.md`.

use std::time::Duration;

use bytes::Bytes;
use meridian_model::{Index, Instant};

/// A sync is quick if it takes no more than this beyond one and a half times the quickest.
const ALLOWANCE: Duration = Duration::from_millis(3);
/// A portion grows by the first part of its size after a quick sync, and shrinks by the second after
/// a slow one. So it grows for as long as about one sync in five is quick.
const GROWS_BY: usize = 8;
const SHRINKS_BY: usize = 32;
const MOST_BYTES: usize = 1 << 20;

/// The records that have arrived at a mirror, and are not on its tape yet.
#[derive(Debug, Default)]
pub(crate) struct Portions {
    waiting: Vec<Bytes>,
    waiting_bytes: usize,
    /// A portion ends with the record that takes it to this size.
    portion_bytes: usize,
    syncing: Option<SyncingPortion>,
    /// The quickest sync since the last portion of only one record.
    quickest: Duration,
}

#[derive(Debug)]
struct SyncingPortion {
    last: Index,
    written_at: Instant,
    records: usize,
    bytes: usize,
}

impl Portions {
    pub(crate) fn waiting(&self) -> &[Bytes] {
        &self.waiting
    }

    pub(crate) fn waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    pub(crate) fn extend(&mut self, records: Vec<Bytes>) {
        self.waiting_bytes += records.iter().map(Bytes::len).sum::<usize>();
        self.waiting.extend(records);
    }

    /// Call it on every tick, with how far the tape is synced.
    pub(crate) fn on_synced(&mut self, now: Instant, synced: Index) {
        if let Some(portion) = self.syncing.take_if(|it| it.last <= synced) {
            self.resize(now - portion.written_at, &portion);
        }
    }

    pub(crate) fn is_due(&self) -> bool {
        !self.waiting.is_empty() && self.syncing.is_none()
    }

    /// The next portion, for a tape that ends at `head`. It must be [due](Self::is_due).
    pub(crate) fn take(&mut self, now: Instant, head: Index) -> Vec<Bytes> {
        let (mut records, mut bytes) = (0, 0);
        while records < self.waiting.len() && bytes < self.portion_bytes.max(1) {
            (records, bytes) = (records + 1, bytes + self.waiting[records].len());
        }
        self.waiting_bytes -= bytes;
        let portion = Vec::from_iter(self.waiting.drain(..records));
        self.syncing =
            Some(SyncingPortion { last: head + records as u64, written_at: now, records, bytes });
        portion
    }

    fn resize(&mut self, took: Duration, synced: &SyncingPortion) {
        // A disk that has become slower at any size is measured afresh once the portions have shrunk.
        self.quickest = if synced.records == 1 { took } else { self.quickest.min(took) };
        let size = self.portion_bytes;
        self.portion_bytes = if took <= self.quickest * 3 / 2 + ALLOWANCE {
            size.max(synced.bytes + synced.bytes / GROWS_BY).min(MOST_BYTES)
        } else {
            size - size / SHRINKS_BY
        };
    }
}
