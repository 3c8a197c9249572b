//! Makes a busy thread take its work in rounds.
//!
//! Waking a thread costs both sides more than most messages take to handle. So a thread that is
//! woken more than once a round naps until its round is over, where nothing can wake it, and then
//! takes all that has gathered. Senders find nobody to wake, and every batch downstream grows.
//! A thread with little to do never naps, and one with too much has no time to.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Runtime};

/// About how many waits are averaged. A burst that is shorter than this is not paced.
const WAITS: u32 = 8;
/// A nap is at most this many times the work before it. So one caller who waits for each answer, and
/// thereby keeps waking a thread that has next to nothing to do, does not wait a round for each.
const NAP_PER_WORK: u32 = 16;

/// It delays no event by more than one round.
pub struct WakeCoalescer {
    round: Duration,
    usual_wait: Duration,
    listening_since: Instant,
    woke: Instant,
}

impl WakeCoalescer {
    pub fn new(round: Duration) -> Self {
        let now = Instant::now();
        Self { round, usual_wait: round * WAITS, listening_since: now, woke: now }
    }

    /// A runtime for one thread, which keeps this pace.
    pub fn runtime(self) -> io::Result<Runtime> {
        let pace = Arc::new(Mutex::new(self));
        let hook = |call: fn(&mut Self)| {
            let pace = Arc::clone(&pace);
            move || call(&mut pace.lock().expect("neither hook panics"))
        };
        let mut builder = Builder::new_current_thread();
        builder.on_thread_park(hook(Self::before_waiting));
        builder.on_thread_unpark(hook(Self::after_waiting));
        builder.enable_all().build()
    }

    /// May nap.
    pub fn before_waiting(&mut self) {
        std::thread::sleep(self.sleep_out_round(Instant::now()));
        self.listening_since = Instant::now();
    }

    pub fn after_waiting(&mut self) {
        self.wake(Instant::now());
    }

    fn wake(&mut self, now: Instant) {
        let wait = (now - self.listening_since).min(self.round * WAITS);
        self.usual_wait = (self.usual_wait * (WAITS - 1) + wait) / WAITS;
        self.woke = now;
    }

    fn sleep_out_round(&self, now: Instant) -> Duration {
        let (is_busy, worked) = (self.usual_wait < self.round, now - self.woke);
        let nap = self.round.saturating_sub(worked).min(worked * NAP_PER_WORK);
        if is_busy { nap } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_keeps_being_woken_and_has_time_to_spare_naps() {
        let micros = Duration::from_micros;
        let mut pace = WakeCoalescer::new(micros(1_000));
        let mut nap_after = |times, waited, worked| {
            for _ in 0..times {
                pace.listening_since = pace.woke;
                pace.wake(pace.woke + micros(waited));
            }
            pace.sleep_out_round(pace.woke + micros(worked))
        };
        assert_eq!(nap_after(5, 20, 100), Duration::ZERO);
        assert_eq!(nap_after(50, 20, 100), micros(900));
        assert_eq!(nap_after(1, 20, 10), micros(160));
        assert_eq!(nap_after(1, 20, 1_500), Duration::ZERO);
        assert_eq!(nap_after(1, 100_000, 100), Duration::ZERO);
    }
}
