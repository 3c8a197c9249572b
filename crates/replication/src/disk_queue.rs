//! Group commit: gathers a role's disk changes into atomic, ordered, synced writes.
//!
//! All that a role stores goes through one queue, so **a change is durable no later than any change
//! pushed after it.** Roles rely on that: a fold is never on a disk without its blocks.

use std::time::Duration;

use meridian_model::{Instant, Position};
use meridian_protocol::Effect;
use meridian_protocol::disk::{DiskChange, SyncId};

/// Changes that nobody waits for go with the next urgent one, or after this long.
const LINGER: Duration = Duration::from_millis(250);
const LINGER_BYTES: usize = 1 << 20;

#[derive(Debug, Default)]
pub struct DiskQueue {
    changes: Vec<DiskChange>,
    bytes: usize,
    /// When the queued changes must be written.
    deadline: Option<Instant>,
    issued: SyncId,
    issued_at: Instant,
    purged: Position,
}

impl DiskQueue {
    /// Returns the sync that will make `change` durable.
    pub fn push(&mut self, change: DiskChange) -> SyncId {
        if let DiskChange::Append { records, .. } = &change {
            self.bytes += records.iter().map(|record| record.data.len()).sum::<usize>();
        }
        self.changes.push(change);
        SyncId(self.issued.0 + 1)
    }

    /// Pushes a [`DiskChange::Purge`], unless one through as late a position has been pushed.
    pub fn purge(&mut self, through: Position) {
        if through > self.purged {
            self.purged = through;
            self.push(DiskChange::Purge(through));
        }
    }

    /// The sync that makes everything durable that has been pushed so far.
    pub fn so_far(&self) -> SyncId {
        SyncId(self.issued.0 + u64::from(!self.changes.is_empty()))
    }

    /// Writes the queued changes at the end of this tick.
    pub fn expedite(&mut self) {
        self.flush_by(Instant::ZERO);
    }

    /// Writes them by `deadline`. Until then, later changes may join the same sync.
    pub fn flush_by(&mut self, deadline: Instant) {
        self.deadline = Some(deadline.min(self.wake_at()));
    }

    pub fn wake_at(&self) -> Instant {
        self.deadline.unwrap_or(Instant::NEVER)
    }

    /// Call it last on every tick.
    pub fn flush(&mut self, now: Instant, effects: &mut Vec<Effect>) {
        let due = self.bytes >= LINGER_BYTES || now - self.issued_at >= LINGER;
        if !due && now < self.wake_at() {
            return;
        }
        self.deadline = None;
        if !self.changes.is_empty() {
            self.issued.0 += 1;
            self.issued_at = now;
            self.bytes = 0;
            let changes = std::mem::take(&mut self.changes);
            effects.push(Effect::Write { changes, sync: Some(self.issued) });
        }
    }
}
