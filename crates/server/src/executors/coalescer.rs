//! Wake-up coalescing: a busy thread takes its work in rounds, as a NIC moderates interrupts.
//!
//! Waking a thread costs both sides more than most messages take to handle. So a thread that is
//! woken more than once a round sleeps, uninterruptibly, until the round is over, and then takes
//! all that has queued. Senders skip the wake-up, and every batch downstream grows. An idle thread
//! never sleeps in this way, and a saturated one has no time to.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Runtime};

/// The window of the moving average of waits. A shorter burst is not coalesced.
const WAITS: u32 = 8;
/// A sleep is at most this many times the work before it. Otherwise a single closed-loop caller
/// would wait a whole round for each call to a nearly idle thread.
const SLEEP_PER_WORK: u32 = 16;

/// Delays no event by more than one round.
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

    /// A single-threaded runtime that coalesces its wake-ups.
    pub fn runtime(self) -> io::Result<Runtime> {
        let coalescer = Arc::new(Mutex::new(self));
        let hook = |call: fn(&mut Self)| {
            let coalescer = Arc::clone(&coalescer);
            move || call(&mut coalescer.lock().expect("neither hook panics"))
        };
        let mut builder = Builder::new_current_thread();
        builder.on_thread_park(hook(Self::before_waiting));
        builder.on_thread_unpark(hook(Self::after_waiting));
        builder.enable_all().build()
    }

    /// Sleeps out the round, if the thread is busy.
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
        let sleep = self.round.saturating_sub(worked).min(worked * SLEEP_PER_WORK);
        if is_busy { sleep } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_is_woken_often_and_has_time_to_spare_sleeps() {
        let micros = Duration::from_micros;
        let mut coalescer = WakeCoalescer::new(micros(1_000));
        let mut sleep_after = |times, waited, worked| {
            for _ in 0..times {
                coalescer.listening_since = coalescer.woke;
                coalescer.wake(coalescer.woke + micros(waited));
            }
            coalescer.sleep_out_round(coalescer.woke + micros(worked))
        };
        assert_eq!(sleep_after(5, 20, 100), Duration::ZERO);
        assert_eq!(sleep_after(50, 20, 100), micros(900));
        assert_eq!(sleep_after(1, 20, 10), micros(160));
        assert_eq!(sleep_after(1, 20, 1_500), Duration::ZERO);
        assert_eq!(sleep_after(1, 100_000, 100), Duration::ZERO);
    }
}
