//! Decides what goes into a replica's [`Spool`], and what comes out.
//!
//! - A checkpoint is spooled whole before the store is touched, so a donor that dies costs the store
//!   nothing. After a restart the transfer, or the restore, goes on from the spool.
//! - The feed is spooled from the checkpoint's fold on, until the store has caught up with it. So
//!   the log need not be kept for as long as a seeding takes.
//!
//! One job is in flight at a time, and whatever was given up is deleted before more is written.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meridian_model::{FoldNumber, Index, Instant};
use meridian_protocol::records::Watermark;

use super::ApplyQueue;
use super::job::{JobKind, RestoreSource, StoreJob};
use super::spool::{Segment, SegmentBody, SegmentKind, Spool, TransferHeader};
use crate::{BlobStore, Chunk, Result};

/// Records are written once there are this many bytes of them, or at this interval.
const SEGMENT_BYTES: usize = 4 << 20;
const WRITE_EVERY: Duration = Duration::from_secs(1);

/// A restore job reads this many segments, one after another.
const RESTORED_AT_ONCE: usize = 16;

pub(super) struct Spooler {
    spool: Arc<Spool>,
    transfer: Option<TransferHeader>,
    chunks: Vec<Segment>,
    chunk_bytes: u64,
    has_last_chunk: bool,
    /// How many of `chunks` have been given to the store.
    restored: usize,
    /// Kept until the store has saved them.
    feed: VecDeque<Segment>,
    /// The records that follow `feed`. `None` unless the feed goes through the spool.
    unwritten: Option<ApplyQueue>,
    /// The last record that went from there to the store, without having been written.
    passed_on: Index,
    garbage: Vec<Segment>,
    in_flight: InFlight,
    write_at: Instant,
    wrote_feed_last: bool,
    /// The last write found no room.
    is_full: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum InFlight {
    Nothing,
    Wanted,
    /// The spool has been cleared since the job began.
    Stale,
}

pub(super) struct SpoolJob(Arc<Spool>, SpoolWork);

enum SpoolWork {
    /// With the room that the store will need for the chunks.
    Write(SegmentBody, u64),
    Read(Segment),
    Delete(Vec<Segment>),
}

pub(super) enum SpoolOutcome {
    /// With whether it ends a checkpoint.
    Written(Segment, bool),
    NoRoom,
    Read(Option<SegmentBody>),
    Deleted,
}

impl SpoolJob {
    pub(super) fn run(self) -> Result<SpoolOutcome> {
        let Self(spool, work) = self;
        Ok(match work {
            SpoolWork::Write(body, spare) => match spool.write(&body, spare)? {
                Some(it) => SpoolOutcome::Written(it, body.transfer.is_some_and(|(_, ends)| ends)),
                None => SpoolOutcome::NoRoom,
            },
            SpoolWork::Read(segment) => SpoolOutcome::Read(spool.read(&segment)),
            SpoolWork::Delete(segments) => {
                segments.iter().try_for_each(|segment| spool.delete(segment))?;
                SpoolOutcome::Deleted
            }
        })
    }
}

fn are_consecutive(segments: &[Segment]) -> bool {
    segments.is_sorted_by(|one, next| one.items.end == next.items.start)
}

impl Spooler {
    /// Keeps what an earlier boot left, as far as it is of use to a store that is at `applied`.
    pub(super) fn new(mut spool: Spool, applied: Watermark) -> Self {
        let (mut chunks, mut feed): (Vec<_>, Vec<_>) =
            spool.found.drain(..).partition(|segment| segment.kind == SegmentKind::Chunks);
        let is_whole = are_consecutive(&chunks) && chunks.iter().any(|it| it.items.start == 0);
        let found = spool.found_transfer.filter(|(it, _)| is_whole && it.mark.fold > applied.fold);
        let mut garbage = if found.is_some() { Vec::new() } else { std::mem::take(&mut chunks) };
        let next = found.map_or(applied, |(it, _)| it.mark).fold.next().0;
        if !are_consecutive(&feed) || !feed.iter().any(|it| it.items.contains(&next)) {
            garbage.append(&mut feed);
        }
        let mut spooler = Self {
            spool: Arc::new(spool),
            transfer: found.map(|(header, _)| header),
            chunk_bytes: chunks.iter().map(|segment| segment.bytes).sum(),
            chunks,
            has_last_chunk: found.is_some_and(|(_, ends)| ends),
            restored: 0,
            feed: feed.into(),
            unwritten: None,
            passed_on: Index::ZERO,
            garbage,
            in_flight: InFlight::Nothing,
            write_at: Instant::ZERO,
            wrote_feed_last: false,
            is_full: false,
        };
        if found.is_none() && !spooler.feed.is_empty() {
            spooler.take_feed(applied);
        }
        spooler
    }

    /// Where a replay keeps its import.
    pub(super) fn staging(&self) -> Arc<dyn BlobStore> {
        Arc::clone(&self.spool.blobs)
    }

    fn take_feed(&mut self, start: Watermark) {
        let head = self.feed.back().map_or(start.fold.into(), |it| Index(it.items.end - 1));
        self.unwritten = Some(ApplyQueue { head, ..ApplyQueue::default() });
    }

    /// The transfer whose chunks are here, how many there are, and whether that is all.
    pub(super) fn spooled(&self) -> Option<(TransferHeader, u64, bool)> {
        Some((self.transfer?, self.chunks.last()?.items.end, self.has_last_chunk))
    }

    /// Spools for this transfer from now on, and gives up any other.
    pub(super) fn track(&mut self, transfer: Option<TransferHeader>) {
        if transfer != self.transfer {
            self.clear();
            self.transfer = transfer;
        }
        if let Some(transfer) = transfer.filter(|_| self.unwritten.is_none()) {
            self.take_feed(transfer.mark);
        }
    }

    pub(super) fn clear(&mut self) {
        self.drop_chunks();
        self.garbage.extend(self.feed.drain(..));
        (self.unwritten, self.is_full) = (None, false);
        if self.in_flight == InFlight::Wanted {
            self.in_flight = InFlight::Stale;
        }
    }

    /// Gives up all that the `backlog` has yet to be given. The rest stays until it is saved, so
    /// that it is still [known](Self::holds) to have come from the spool.
    pub(super) fn drop_unread(&mut self, backlog: &ApplyQueue) {
        let read = self.feed.partition_point(|it| it.items.end <= backlog.head.next().0);
        let read = self.feed.drain(..read).collect();
        self.clear();
        self.feed = read;
    }

    /// The store has no more need of them.
    pub(super) fn drop_chunks(&mut self) {
        self.garbage.append(&mut self.chunks);
        (self.transfer, self.chunk_bytes, self.has_last_chunk, self.restored) = Default::default();
    }

    /// Whether a write has found no room before the checkpoint was all here.
    pub(super) fn lacks_room(&self) -> bool {
        self.is_full && !self.has_last_chunk
    }

    /// Whether more of the feed is on the disk than has found no room there, and waits in memory.
    /// Giving up any less would free too little to help the store.
    pub(super) fn is_feed_mostly_written(&self) -> bool {
        let waiting = self.unwritten.as_ref().map_or(0, |unwritten| unwritten.bytes);
        self.feed.iter().map(|segment| segment.bytes).sum::<u64>() > waiting as u64
    }

    /// The last record that has arrived, if the feed goes through the spool.
    pub(super) fn head(&self) -> Option<Index> {
        self.unwritten.as_ref().map(|unwritten| unwritten.head)
    }

    pub(super) fn wants_records(&self) -> bool {
        self.unwritten.as_ref().is_some_and(|unwritten| unwritten.bytes < 2 * SEGMENT_BYTES)
    }

    pub(super) fn extend(&mut self, records: Vec<Bytes>) {
        if let Some(unwritten) = &mut self.unwritten {
            unwritten.extend(records);
        }
    }

    fn holder(&self, fold: u64) -> Option<&Segment> {
        let nth = self.feed.partition_point(|segment| segment.items.end <= fold);
        self.feed.get(nth).filter(|segment| segment.items.contains(&fold))
    }

    pub(super) fn holds(&self, fold: FoldNumber) -> bool {
        self.holder(fold.0).is_some() || Index::from(fold) <= self.passed_on
    }

    /// The next chunks for the store, once all are here.
    pub(super) fn restore_job(&mut self) -> Option<StoreJob> {
        let header = self.transfer.filter(|_| self.has_last_chunk)?;
        let segments = self.chunks[self.restored..].chunks(RESTORED_AT_ONCE).next()?.to_vec();
        self.restored += segments.len();
        let source = RestoreSource::Spool(Arc::clone(&self.spool), segments, Box::new(header));
        Some(StoreJob(JobKind::Restore { transfer: header.transfer, source }))
    }

    /// The next job while the store is being seeded. `arrived` follow the chunks that are here.
    pub(super) fn seeding_job(&mut self, now: Instant, arrived: &[Chunk]) -> Option<StoreJob> {
        let chunks = self.transfer.zip(arrived.last()).map(|(header, last)| {
            let items = arrived.iter().map(|chunk| chunk.data.clone()).collect();
            let transfer = Some((header, last.last));
            SpoolWork::Write(
                SegmentBody { transfer, first: arrived[0].number, items },
                self.chunk_bytes,
            )
        });
        // They take turns, since on a slow disk either may always be due.
        let waits = !self.wrote_feed_last && self.is_feed_due(now);
        self.job(now, chunks.filter(|_| !waits))
    }

    /// The next job while the store follows. Once the `backlog` has had all that was spooled, the
    /// feed goes straight there again.
    pub(super) fn following_job(
        &mut self,
        now: Instant,
        backlog: &mut ApplyQueue,
        saved: FoldNumber,
    ) -> Option<StoreJob> {
        let next = backlog.head.next().0;
        if self.in_flight == InFlight::Nothing
            && self.holder(next).is_none()
            && let Some(unwritten) = self.unwritten.take()
            && unwritten.first().0 == next
        {
            self.passed_on = unwritten.head;
            backlog.extend(unwritten.records.into());
        }
        // An earlier boot's transfer waits for a recipient, unless the store has found its feed.
        if self.transfer.is_some() && backlog.bytes > 0 {
            self.clear();
        }
        while let Some(segment) = self.feed.pop_front_if(|it| it.items.end <= saved.next().0) {
            self.garbage.push(segment);
        }
        let wants_more = backlog.bytes < SEGMENT_BYTES && self.unwritten.is_some();
        let read = self.holder(next).filter(|_| wants_more).cloned().map(SpoolWork::Read);
        self.job(now, read)
    }

    /// `work` goes before a write of the feed.
    fn job(&mut self, now: Instant, work: Option<SpoolWork>) -> Option<StoreJob> {
        if self.in_flight != InFlight::Nothing {
            return None;
        }
        let work = if self.garbage.is_empty() {
            self.wrote_feed_last = work.is_none();
            work.or_else(|| self.feed_write(now))?
        } else {
            SpoolWork::Delete(std::mem::take(&mut self.garbage))
        };
        self.in_flight = InFlight::Wanted;
        Some(StoreJob(JobKind::Spool(Box::new(SpoolJob(Arc::clone(&self.spool), work)))))
    }

    fn is_feed_due(&self, now: Instant) -> bool {
        let bytes = self.unwritten.as_ref().map_or(0, |unwritten| unwritten.bytes);
        bytes > 0 && (now >= self.write_at || (bytes >= SEGMENT_BYTES && !self.is_full))
    }

    fn feed_write(&mut self, now: Instant) -> Option<SpoolWork> {
        let unwritten = self.unwritten.as_ref().filter(|_| self.is_feed_due(now))?;
        self.write_at = now + WRITE_EVERY;
        let items = unwritten.records.iter().cloned().collect();
        let body = SegmentBody { transfer: None, first: unwritten.first().0, items };
        Some(SpoolWork::Write(body, self.chunk_bytes))
    }

    pub(super) fn done(&mut self, outcome: SpoolOutcome, backlog: &mut ApplyQueue) {
        let is_stale = std::mem::replace(&mut self.in_flight, InFlight::Nothing) == InFlight::Stale;
        match outcome {
            SpoolOutcome::Written(segment, _) if is_stale => self.garbage.push(segment),
            _ if is_stale => {}
            SpoolOutcome::Written(segment, ends) if segment.kind == SegmentKind::Chunks => {
                (self.chunk_bytes, self.has_last_chunk) = (self.chunk_bytes + segment.bytes, ends);
                self.chunks.push(segment);
            }
            SpoolOutcome::Written(segment, _) => {
                let unwritten = self.unwritten.as_mut().expect("it stays while a write is out");
                segment.items.clone().for_each(|_| drop(unwritten.pop()));
                self.feed.push_back(segment);
                self.is_full = false;
            }
            SpoolOutcome::NoRoom => self.is_full = true,
            SpoolOutcome::Read(Some(SegmentBody { first, mut items, .. })) => {
                backlog.extend(items.split_off((backlog.head.next().0 - first) as usize));
            }
            SpoolOutcome::Read(None) => self.drop_unread(backlog),
            SpoolOutcome::Deleted => {}
        }
    }
}
