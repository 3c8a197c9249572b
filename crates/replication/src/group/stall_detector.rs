//! Measures how often this machine or its disk stalls, for leader placement.
//!
//! A quorum can leave out a slow follower, but everything waits for a slow leader. So each replica
//! counts how often its own timer is late, or finds a sync still pending from the tick before.

use std::time::Duration;

use meridian_model::Instant;
use meridian_protocol::disk::TapeId;

use super::election::TICK;

/// A tick that is later than this was held up by more than the thread's ordinary work.
const LATE: Duration = Duration::from_millis(5);
/// A batch is a round trip ahead of the transactions that need it, so a stripe's leader may be
/// later. A new leader would also have to open connections to other regions, which start slowly.
const LATE_FOR_A_STRIPE: Duration = Duration::from_millis(30);
/// About how many ticks are averaged: ten seconds' worth.
const TICKS: f32 = 200.0;
/// Leading may itself cause the stalls. After an optional transfer, a replica reports its old rate
/// for this long, and makes no other, so that leadership does not circulate for ever.
const REMEMBERED: Duration = Duration::from_secs(120);

#[derive(Debug)]
pub(super) struct StallDetector {
    tolerance: Duration,
    late_fraction: f32,
    rate_at_transfer: Option<(u16, Instant)>,
    pub(super) is_on_slow_machine: bool,
}

impl StallDetector {
    pub(super) fn new(tape: TapeId) -> Self {
        let tolerance = if let TapeId::Batches(_) = tape { LATE_FOR_A_STRIPE } else { LATE };
        Self { tolerance, late_fraction: 0.0, rate_at_transfer: None, is_on_slow_machine: false }
    }

    pub(super) fn on_tick(&mut self, now: Instant, due: Instant, is_disk_late: bool) {
        // A stall that swallows a tick counts twice and no more, so that one long pause weighs
        // little.
        let late =
            u8::from(now - due > self.tolerance || is_disk_late) + u8::from(now - due > TICK);
        self.late_fraction += (f32::from(late) - self.late_fraction) / TICKS;
        self.rate_at_transfer.take_if(|(_, at)| now - *at >= REMEMBERED);
    }

    /// See [`meridian_protocol::Fitness::stall_rate`].
    pub(super) fn stall_rate(&self) -> u16 {
        ((1_000.0 * self.late_fraction) as u16)
            .max(if self.is_on_slow_machine { 1_000 } else { 0 })
            .max(self.rate_at_transfer.map_or(0, |(rate, _)| rate))
    }

    pub(super) fn note_hand_over(&mut self, now: Instant) {
        self.rate_at_transfer = Some((self.stall_rate(), now));
    }

    pub(super) fn has_handed_over(&self) -> bool {
        self.rate_at_transfer.is_some()
    }
}
