//! Flow control: a sender may have outstanding what its receiver finishes within a **horizon**.
//!
//! Only finished work renews credit. With no queue on the path, work comes back sooner than the
//! horizon, so the window grows. At the bottleneck's speed it stops growing, and by Little's law
//! the queue there is the horizon less the round trip. That holds for a machine of any speed, which
//! no window in bytes could do. A class of work with a shorter horizon gives way to one with a longer.

use std::time::Duration;

use meridian_model::Instant;

/// The receiver's speed is averaged over about this long.
const MEMORY: Duration = Duration::from_millis(250);

/// Amounts are in whatever unit the sender likes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Credit {
    outstanding: u64,
    /// What the receiver finished a second, as of `at`.
    rate: f64,
    at: Instant,
}

impl Credit {
    /// It may overdraw.
    pub fn spend(&mut self, amount: u64) {
        self.outstanding += amount;
    }

    pub fn finish(&mut self, now: Instant, amount: u64) {
        self.refund(amount);
        (self.rate, self.at) = (self.rate(now) + amount as f64 / MEMORY.as_secs_f64(), now);
    }

    /// For work that was lost or given up, which says nothing of the receiver's speed.
    pub fn refund(&mut self, amount: u64) {
        self.outstanding -= amount;
    }

    pub fn outstanding(&self) -> u64 {
        self.outstanding
    }

    /// What the receiver has lately finished in a second.
    pub fn rate(&self, now: Instant) -> f64 {
        self.rate * (-(now - self.at).div_duration_f64(MEMORY)).exp()
    }

    /// What may be spent now. `least` may be outstanding however little has been finished.
    pub fn left(&self, now: Instant, horizon: Duration, least: u64) -> u64 {
        let window = (self.rate(now) * horizon.as_secs_f64()) as u64 + least;
        window.saturating_sub(self.outstanding)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const ROUND_TRIP_MS: usize = 40;

    /// Floods a receiver that can finish so much in each millisecond. Returns how much of that it
    /// used in the tenth second, and its longest queue then, in milliseconds.
    fn flood(capacity: u64, queue_ms: u64) -> (f64, u64) {
        let horizon = Duration::from_millis(ROUND_TRIP_MS as u64 + queue_ms);
        let (mut credit, mut acks) = (Credit::default(), VecDeque::from([0; ROUND_TRIP_MS]));
        let (mut queued, mut finished, mut longest) = (0, 0, 0);
        for ms in 0..10_000 {
            let now = Instant::from_micros(ms * 1_000);
            credit.finish(now, acks.pop_front().unwrap());
            let sent = credit.left(now, horizon, 100);
            credit.spend(sent);
            let served = capacity.min(queued + sent);
            queued = queued + sent - served;
            acks.push_back(served);
            if ms >= 9_000 {
                (finished, longest) = (finished + served, longest.max(queued / capacity));
            }
        }
        (finished as f64 / (1_000 * capacity) as f64, longest)
    }

    #[test]
    fn a_receiver_of_any_speed_is_kept_busy_with_the_queue_that_the_horizon_allows() {
        for capacity in [100, 10_000, 1_000_000] {
            for queue_ms in [20, 100] {
                let (used, longest) = flood(capacity, queue_ms);
                assert!(used > 0.99 && longest.abs_diff(queue_ms) <= 2, "{used} and {longest}");
            }
        }
    }
}
