//! The receiving side of seeding: pulls a checkpoint from a sibling, a window of chunks at a time.
//!
//! Chunks may be lost, duplicated or reordered. If a sibling declines, times out or changes its
//! checkpoint, the transfer restarts with the next sibling.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use meridian_model::{FoldNumber, Instant, Peer, codec};
use meridian_protocol::timing::HEARTBEAT;
use meridian_protocol::{Effect, Message, SeedMessage, SendTo};

use super::donor::CheckpointId;
use super::job::{JobKind, StoreJob};
use crate::Chunk;

/// Chunks requested and not yet restored. At 512 KiB each, a 120 ms round trip allows 70 MB/s.
pub(super) const WINDOW: u64 = 16;

/// Missing chunks are requested again after this much silence, with exponential backoff.
const RETRY: Duration = Duration::from_millis(400);
const RETRIES: u32 = 3;

/// The result of restoring one chunk.
pub(super) enum RestoreProgress {
    Taken,
    Finished,
    Refused,
}

pub(super) struct Recipient {
    at_least: FoldNumber,
    /// Chooses the sibling, round-robin.
    sibling: usize,
    attempt: SeedAttempt,
    has_touched_store: bool,
}

#[derive(Default)]
struct SeedAttempt {
    transfer: u64,
    /// `None` until the first pull.
    source: Option<Peer>,
    /// `None` until the first chunk has arrived. No other chunk is requested before then.
    checkpoint_id: Option<CheckpointId>,
    /// How many chunks have been asked for, and how many given to the store.
    asked: u64,
    given: u64,
    /// The number of chunks, once the last has arrived.
    total: Option<u64>,
    arrived: BTreeMap<u64, Chunk>,
    quiet_since: Instant,
    retries: u32,
}

impl Recipient {
    pub(super) fn new(now: Instant, at_least: FoldNumber, transfer: u64) -> Self {
        let attempt = SeedAttempt { transfer, quiet_since: now, ..SeedAttempt::default() };
        Self { at_least, sibling: 0, attempt, has_touched_store: false }
    }

    /// The feed now starts after `base`.
    pub(super) fn need(&mut self, base: FoldNumber) {
        self.at_least = base;
    }

    /// If so, the store's earlier contents are gone.
    pub(super) fn has_touched_store(&self) -> bool {
        self.has_touched_store
    }

    pub(super) fn next_transfer(&self) -> u64 {
        self.attempt.transfer.wrapping_add(1)
    }

    pub(super) fn receive(&mut self, now: Instant, from: Peer, seeding: &SeedMessage) {
        let is_current = |id| (Some(from), id) == (self.attempt.source, self.attempt.transfer);
        let can_continue = match *seeding {
            SeedMessage::Chunk { transfer, chunk, ref data, last } if is_current(transfer) => {
                self.attempt.take(now, chunk, data, last)
            }
            SeedMessage::Declined { transfer } => !is_current(transfer),
            _ => true,
        };
        if !can_continue {
            self.start_over(now);
        }
    }

    pub(super) fn tick(&mut self, now: Instant, siblings: &[Peer], effects: &mut Vec<Effect>) {
        let attempt = &mut self.attempt;
        if siblings.is_empty() || now < attempt.quiet_since {
            return;
        }
        let source = *attempt.source.get_or_insert(siblings[self.sibling % siblings.len()]);
        let Some(chunks) = attempt.chunks_to_pull(now) else { return self.start_over(now) };
        for chunk in chunks {
            let pull =
                SeedMessage::Pull { transfer: attempt.transfer, chunk, at_least: self.at_least };
            effects.send(source, Message::Seeding(pull));
        }
    }

    /// The next chunk for the store, if it has arrived. Only one such job may be in flight.
    pub(super) fn job(&mut self) -> Option<StoreJob> {
        let chunk = self.attempt.arrived.remove(&self.attempt.given)?;
        self.attempt.given += 1;
        self.has_touched_store = true;
        Some(StoreJob(JobKind::Restore { transfer: self.attempt.transfer, chunk }))
    }

    /// Returns whether the restore is complete.
    pub(super) fn restored(
        &mut self,
        now: Instant,
        transfer: u64,
        progress: RestoreProgress,
    ) -> bool {
        if matches!(progress, RestoreProgress::Refused) && transfer == self.attempt.transfer {
            self.start_over(now);
        }
        matches!(progress, RestoreProgress::Finished)
    }

    fn start_over(&mut self, now: Instant) {
        self.sibling += 1;
        // The pause keeps siblings that all decline from being asked in a tight loop.
        let (transfer, quiet_since) = (self.next_transfer(), now + HEARTBEAT);
        self.attempt = SeedAttempt { transfer, quiet_since, ..SeedAttempt::default() };
    }
}

impl SeedAttempt {
    /// Returns whether the transfer can continue.
    fn take(&mut self, now: Instant, number: u64, data: &[u8], last: bool) -> bool {
        if !(self.given..self.asked).contains(&number) {
            return true;
        }
        let Ok((checkpoint_id, data)) = codec::decode::<(CheckpointId, Bytes)>(data) else {
            return false;
        };
        if last {
            self.total = Some(number + 1);
        }
        self.arrived.insert(number, Chunk { number, data, last });
        (self.quiet_since, self.retries) = (now, 0);
        *self.checkpoint_id.get_or_insert(checkpoint_id) == checkpoint_id
    }

    /// `None` if the source has been silent for too long.
    fn chunks_to_pull(&mut self, now: Instant) -> Option<Vec<u64>> {
        let window = if self.checkpoint_id.is_some() { self.given + WINDOW } else { 1 };
        let end = window.min(self.total.unwrap_or(u64::MAX));
        let missing = (self.given..self.asked.min(end)).filter(|it| !self.arrived.contains_key(it));
        let mut chunks: Vec<u64> = missing.collect();
        if chunks.is_empty() {
            self.quiet_since = now;
        } else if now - self.quiet_since < RETRY * 2u32.pow(self.retries) {
            chunks.clear();
        } else if self.retries + 1 < RETRIES {
            (self.quiet_since, self.retries) = (now, self.retries + 1);
        } else {
            return None;
        }
        chunks.extend(self.asked..end);
        self.asked = self.asked.max(end);
        Some(chunks)
    }
}
