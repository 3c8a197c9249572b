//! Wake-up coalescing: a busy thread takes its work in rounds, as a NIC moderates interrupts.
//!
//! Waking a thread costs both sides more than most messages take to handle. So a thread that is
//! woken more than once a round sleeps, uninterruptibly, until the round is over, and then takes
//! all that has queued. Senders skip the wake-up, and every batch downstream grows. An idle thread
//! never sleeps in this way, and a saturated one has no time to.
//!
//! Each round starts with cold caches and sends a frame to each peer, whatever it carries. So rounds
//! may lengthen as the thread fills, which is when its time is worth most (journal/rounds-by-load.md).

use std::cell::Cell;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use meridian_model::durations::Scaled;
use tokio::runtime::{Builder, Runtime};

/// The window of the moving average of waits. A shorter burst is not coalesced.
const WAITS: u32 = 8;
/// A sleep is at most this many times the work before it. Otherwise a single closed-loop caller
/// would wait a whole round for each call to a nearly idle thread.
const SLEEP_PER_WORK: u32 = 16;
/// A thread's rounds begin to lengthen at this load, unless a role [objects](keep_rounds_short).
const LENGTHEN_FROM: f64 = 0.08;
/// They are at their longest when the load is this much higher.
const LENGTHEN_OVER: f64 = 0.12;
/// The window of the moving average of the load. It spans several beats, whose work comes in bursts.
const LOAD_WINDOW: Duration = Duration::from_millis(100);

thread_local! {
    /// The load up to which the roles that ran in this round want it short.
    static SHORT_UP_TO: Cell<f64> = const { Cell::new(0.0) };
}

/// Keeps this thread's present round from lengthening, unless its load is over `up_to`.
pub(crate) fn keep_rounds_short(up_to: f64) {
    SHORT_UP_TO.set(SHORT_UP_TO.get().max(up_to));
}

/// The length of a round on a lightly loaded thread, and on a busy one.
#[derive(Clone, Copy, Debug)]
pub struct Rounds {
    pub shortest: Duration,
    pub longest: Duration,
}

impl Rounds {
    pub const fn fixed(round: Duration) -> Self {
        Self { shortest: round, longest: round }
    }

    fn at_load(self, load: f64, short_up_to: f64) -> Duration {
        let share = (load - short_up_to.max(LENGTHEN_FROM)) / LENGTHEN_OVER;
        self.shortest + (self.longest - self.shortest).scaled(share.clamp(0.0, 1.0))
    }
}

/// Delays no event by more than one round.
pub struct WakeCoalescer {
    rounds: Rounds,
    /// The share of its time that the thread has lately spent awake.
    load: f64,
    worked: Duration,
    usual_wait: Duration,
    listening_since: Instant,
    woke: Instant,
}

impl WakeCoalescer {
    pub fn new(rounds: Rounds) -> Self {
        let (now, (load, worked)) = (Instant::now(), Default::default());
        let usual_wait = rounds.longest * WAITS;
        Self { rounds, load, worked, usual_wait, listening_since: now, woke: now }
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
        let wait = (now - self.listening_since).min(self.rounds.longest * WAITS);
        self.usual_wait = (self.usual_wait * (WAITS - 1) + wait) / WAITS;
        let cycle = now - std::mem::replace(&mut self.woke, now);
        let [cycle, worked] = [cycle, self.worked].map(|it| it.div_duration_f64(LOAD_WINDOW));
        self.load = (self.load + worked) / (1.0 + cycle);
    }

    fn sleep_out_round(&mut self, now: Instant) -> Duration {
        let round = self.rounds.at_load(self.load, SHORT_UP_TO.take());
        let (is_busy, worked) = (self.usual_wait < round, now - self.woke);
        self.worked = worked;
        let sleep = round.saturating_sub(worked).min(worked * SLEEP_PER_WORK);
        if is_busy { sleep } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_is_woken_often_and_has_time_to_spare_sleeps() {
        let micros = Duration::from_micros;
        let mut coalescer = WakeCoalescer::new(Rounds::fixed(micros(1_000)));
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

    #[test]
    fn rounds_lengthen_while_the_thread_is_busy_and_shorten_when_it_is_not() {
        let [shortest, longest] = [1, 2].map(Duration::from_millis);
        let mut coalescer = WakeCoalescer::new(Rounds { shortest, longest });
        // Work always waits when the thread wakes, and takes this share of the last round.
        let mut round_at = |(load, short_up_to): (f64, f64)| {
            let mut round = shortest;
            for _ in 0..1_000 {
                let (began, worked) = (coalescer.woke, round.scaled(load));
                keep_rounds_short(short_up_to);
                round = shortest.max(worked + coalescer.sleep_out_round(began + worked));
                coalescer.listening_since = began + round;
                coalescer.wake(began + round);
            }
            round
        };
        let loads = [(0.07, 0.0), (0.25, 0.0), (0.25, 0.3), (0.5, 0.3), (0.9, 1.0)];
        assert_eq!(loads.map(&mut round_at), [shortest, longest, shortest, longest, shortest]);
        assert!((1_400..1_600).contains(&round_at((0.36, 0.3)).as_micros()));
    }
}
