//! Bounds the share of a thread that goes to serving old records, for all readers together.
//!
//! A turn serves one portion at most, however far behind the readers are, and a pause follows that
//! is in proportion to it. Catching up always ends, since a growing tape cuts the pauses short.

use std::time::Duration;

use meridian_model::{Index, Instant};

/// Reading and sending a byte takes about 4 ns, so this is an eighth of a thread.
const BYTES_PER_S: u32 = 32 << 20;
/// Readers may always be served this many records for each that the tape gains.
const SPEED: u64 = 3;
/// A tape that has not grown for this long is idle, or is waiting for the very reader that is
/// behind. There is then no live work to spare, and the pauses are this many times shorter.
const IDLE_AFTER: Duration = Duration::from_millis(50);
const IDLE_SPEED: u32 = 4;

#[derive(Debug, Default)]
pub struct CatchUpPace {
    paused_until: Instant,
    /// The pause ends early when [`SPEED`] times the tape's head reaches this.
    paid_at: u64,
    /// The tape's head, and when it was first seen there.
    grew: (Index, Instant),
}

impl CatchUpPace {
    /// A portion ends with the record that takes it past this.
    pub const PORTION_BYTES: usize = 256 << 10;

    /// When the next portion may be served, from a tape that ends at `head`.
    pub fn opens_at(&self, head: Index) -> Instant {
        if SPEED * head.0 >= self.paid_at { Instant::ZERO } else { self.paused_until }
    }

    /// For a portion of this many records, which was as much work as reading this many bytes.
    pub fn spend(&mut self, now: Instant, head: Index, records: u64, bytes: usize) {
        if head != self.grew.0 {
            self.grew = (head, now);
        }
        let speed = if now - self.grew.1 >= IDLE_AFTER { IDLE_SPEED } else { 1 };
        self.paused_until = now + Duration::from_secs(bytes as u64) / (BYTES_PER_S * speed);
        self.paid_at = self.paid_at.clamp(SPEED * head.previous().0, SPEED * head.0) + records;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The records served in a second, with a turn every 0.1 ms, while the tape gains this many.
    fn served(record_bytes: usize, gained: u64) -> u64 {
        let (mut pace, mut served) = (CatchUpPace::default(), 0);
        let records = CatchUpPace::PORTION_BYTES.div_ceil(record_bytes);
        for turn in 0..10_000 {
            let (now, head) = (Instant::from_micros(turn * 100), Index(9 + turn * gained / 10_000));
            if now >= pace.opens_at(head) {
                pace.spend(now, head, records as u64, records * record_bytes);
                served += records as u64;
            }
        }
        served
    }

    #[test]
    fn a_busy_tape_is_served_at_a_fixed_rate_and_an_idle_one_faster() {
        let mebibytes = |gained| served(16 << 10, gained) / 64;
        assert!((30..=33).contains(&mebibytes(300)), "{}", mebibytes(300));
        assert!((115..=128).contains(&mebibytes(0)), "{}", mebibytes(0));
    }

    #[test]
    fn readers_gain_on_a_tape_however_fast_it_grows() {
        for (record_bytes, gained) in [(16 << 10, 5_000), (2 << 20, 300), (16 << 20, 20)] {
            assert!(served(record_bytes, gained) >= 2 * gained, "{record_bytes}");
        }
    }
}
