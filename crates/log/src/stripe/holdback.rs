//! Keeps a stripe's batches out of the region's blocks until another region has received them.
//!
//! A fold cannot commit until its batches are on disks in another region, and every later
//! transaction waits behind it. Among many stripes, some batch is always late. So a batch is
//! *released* to the sequencer only once it has been received remotely, and a late batch delays
//! only its own writes. By the time its block follows, it has had a round trip to reach every disk
//! that the gate checks.
//!
//! A region whose nearest neighbour is far away need not wait for that whole round trip. While its
//! batches are being received on time, each is released once it has had a [`HEAD_START`]. Where they are
//! often overdue, machines are stalling, and transactions need all the slack (journal/head-start.md).
//!
//! This affects only when a write gets its position. Durability does not depend on it.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::{BatchNumber, Instant, KeyHash};
use meridian_protocol::records::StripeLength;

use crate::RecentKeys;

/// Past this many, the oldest are released only together with later ones.
const BATCHES: usize = 4_096;
/// Enough for a batch to linger in another region, be synced there, and be reported to its hubs.
const HEAD_START: Duration = Duration::from_millis(45);
/// A batch is overdue once it has taken this much longer than the quickest round trip.
const OVERDUE_AFTER: Duration = Duration::from_millis(15);
/// Each stall is remembered for this long, after any earlier ones have been forgotten.
const STALL_MEMORY: Duration = Duration::from_secs(3);
/// No batch is released early while more stalls than this are remembered. Twice as many are, at most.
const FEW_STALLS: u32 = 2;

#[derive(Debug, Default)]
pub(super) struct HoldBack {
    pub(super) released: StripeLength,
    /// The key hashes of the writes that have been released, and not yet reported.
    pub(super) keys: RecentKeys,
    /// For each later batch: the stripe's length after it, and the keys of its writes if known.
    held: VecDeque<(StripeLength, Vec<KeyHash>)>,
    /// A leader's batches that no other region is known to have, and when each committed.
    crossing: VecDeque<(BatchNumber, Instant)>,
    /// Whether the first of those is overdue, and when every such stall will have been forgotten.
    is_stalled: bool,
    stalls_forgotten: Instant,
    /// When the next of those will have had its head start.
    pub(super) wake_at: Option<Instant>,
}

impl HoldBack {
    /// Holds a committed batch, which has brought the stripe to this length.
    pub(super) fn hold(&mut self, length: StripeLength, keys: Vec<KeyHash>) {
        if self.held.len() == BATCHES {
            self.held.pop_front();
        }
        self.held.push_back((length, keys));
    }

    /// Releases what has had its head start. `round_trip` is to the nearest other region, if this
    /// replica leads and reaches one.
    pub(super) fn release_early(
        &mut self,
        now: Instant,
        (received, last): (BatchNumber, BatchNumber),
        round_trip: Option<Duration>,
    ) {
        self.wake_at = None;
        let Some(round_trip) = round_trip.filter(|it| *it > HEAD_START + OVERDUE_AFTER) else {
            return self.crossing.clear();
        };
        while self.crossing.pop_front_if(|(batch, _)| *batch <= received).is_some() {}
        let newest = self.crossing.back().map_or(received, |(batch, _)| *batch);
        if last > newest && self.crossing.len() < BATCHES {
            self.crossing.push_back((last, now));
        }
        let waited = self.crossing.front().map(|(_, since)| now - *since);
        let is_stalled = waited > Some(round_trip + OVERDUE_AFTER);
        if !std::mem::replace(&mut self.is_stalled, is_stalled) && is_stalled {
            let latest = now + 2 * FEW_STALLS * STALL_MEMORY;
            self.stalls_forgotten = (self.stalls_forgotten.max(now) + STALL_MEMORY).min(latest);
        }
        if !is_stalled && self.stalls_forgotten <= now + FEW_STALLS * STALL_MEMORY {
            let started = self.crossing.partition_point(|(_, since)| now - *since >= HEAD_START);
            self.wake_at = self.crossing.get(started).map(|(_, since)| *since + HEAD_START);
            if let Some(nth) = started.checked_sub(1) {
                self.release_through(self.crossing[nth].0);
            }
        }
    }

    pub(super) fn release_through(&mut self, last: BatchNumber) {
        while let Some((length, keys)) = self.held.pop_front_if(|(it, _)| it.batches <= last) {
            self.keys.extend(length.writes - self.released.writes, &keys);
            self.released = length;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A batch commits every 10 ms, and is received a round trip later, except in stalls of 100 ms that
    /// begin at these times. Returns how old the last batch to be released is after two seconds.
    fn held_ms(round_trip_ms: u64, stalls_ms: &[u64]) -> u64 {
        let (mut holdback, mut received) = (HoldBack::default(), BatchNumber::ZERO);
        for ms in 0..=2_000 {
            let (now, last) = (Instant::from_micros(1_000 * ms), BatchNumber(ms / 10));
            if ms % 10 == 0 {
                holdback.hold(StripeLength { batches: last, ..Default::default() }, Vec::new());
            }
            if !stalls_ms.iter().any(|start| (*start..start + 100).contains(&ms)) {
                received = BatchNumber(ms.saturating_sub(round_trip_ms) / 10);
            }
            holdback.release_through(received);
            holdback.release_early(
                now,
                (received, last),
                Some(Duration::from_millis(round_trip_ms)),
            );
        }
        2_000 - 10 * holdback.released.batches.0
    }

    #[test]
    fn a_distant_regions_batches_wait_only_for_their_head_start() {
        assert_eq!(held_ms(80, &[]), 50);
        assert_eq!(held_ms(80, &[500, 1_000]), 50);
    }

    #[test]
    fn no_batch_is_released_early_during_a_stall_or_after_several() {
        assert_eq!(held_ms(80, &[1_910]), 120);
        assert_eq!(held_ms(80, &[500, 1_000, 1_500]), 80);
    }

    #[test]
    fn a_near_region_releases_no_batch_that_has_not_been_received() {
        assert_eq!(held_ms(50, &[]), 50);
    }
}
