//! Flow control: the rate at which a sender may add work to the log.
//!
//! Every stage says how long its **queue** is: the age of the oldest work that it has been given and
//! has not finished. Time on a wide-area link is no part of that. A sender's **credit** is what it has
//! been using, with more while the queue is shorter than its **window**, and less while it is longer.
//! All senders go by the same queues, so the one with the smallest window gives way first.
//!
//! Credit is a rate, and not a count of bytes in flight, because the way to a store and back is ten
//! times as long as the queue that a transaction can afford. See `journal/flow-control.md`.

use std::time::Duration;

use meridian_model::Instant;

use crate::timing::HEARTBEAT;

/// The windows.
pub const BACKLOG: Duration = Duration::from_millis(10);
pub const HEAVY_CHANGES: Duration = Duration::from_millis(15);
pub const WRITES: Duration = Duration::from_millis(25);
pub const READS: Duration = Duration::from_millis(400);
pub const TRANSACTIONS: Duration = Duration::from_millis(800);

/// What is past the window is drained in this long. Any faster, and the rate would swing: it takes a
/// third of a second for a change to be heard of.
const DRAIN: Duration = Duration::from_millis(500);
/// Use is averaged over this long, so that a hiccup is soon made up.
const AVERAGE: Duration = Duration::from_millis(800);
/// What a sender may use on top of its average, as a share of that: the least, and the most unless
/// its credit is [open](Credit::open).
const HEADROOM: (f64, f64) = (0.02, 0.4);
/// Each heartbeat with no queue past the window. One with such a queue halves it.
const HEADROOM_GROWTH: f64 = 1.1;
/// The part of the way to a fair share that is gone in one step.
const LEVELLING: f64 = 0.05;
/// As good as no limit, for a headroom or a rate.
const UNLIMITED: f64 = 1e9;

/// A token bucket, in whatever unit its owner spends.
#[derive(Clone, Debug, Default)]
pub struct Credit {
    window: Duration,
    per_s: f64,
    used_per_s: f64,
    headroom: f64,
    most_headroom: f64,
    /// What could be spent at that time. It is negative after an overdraft.
    balance: (Instant, f64),
    /// When it was last renewed, and what has been spent since.
    spent: (Instant, f64),
}

impl Credit {
    /// It has nothing until it is renewed.
    pub fn new(window: Duration) -> Self {
        Self { window, headroom: HEADROOM.1, most_headroom: HEADROOM.1, ..Self::default() }
    }

    /// For a sender that somebody is waiting for. It has no limit until it meets a queue, nor while it
    /// uses next to nothing, nor once it has met none for some seconds.
    pub fn open(window: Duration) -> Self {
        let ([per_s, headroom, most_headroom], balance) =
            ([UNLIMITED; 3], (Instant::ZERO, UNLIMITED));
        Self { per_s, headroom, most_headroom, balance, ..Self::new(window) }
    }

    /// Acts once a heartbeat, however often it is called. `least_per_s` is given whatever the queue.
    /// While there is room it is given on top, so that a small sender soon grows.
    pub fn renew(&mut self, now: Instant, queue: Duration, least_per_s: f64) {
        let (renewed, spent) = self.spent;
        if now < renewed.next_beat(HEARTBEAT) {
            return;
        }
        let (balance, elapsed) = (self.balance(now), (now - renewed).max(HEARTBEAT / 2));
        self.used_per_s +=
            (spent / elapsed.as_secs_f64() - self.used_per_s) * HEARTBEAT.div_duration_f64(AVERAGE);
        let most = self.most_headroom;
        let (headroom, added) = match queue <= self.window {
            true if self.used_per_s < 2.0 * least_per_s => (most, least_per_s),
            true => (self.headroom * HEADROOM_GROWTH, least_per_s),
            false => (self.headroom.min(HEADROOM.1) / 2.0, 0.0),
        };
        self.headroom = headroom.clamp(HEADROOM.0, most);
        let room = (self.window.as_secs_f64() - queue.as_secs_f64()) / DRAIN.as_secs_f64();
        self.per_s = least_per_s.max((self.used_per_s + added) * (1.0 + self.headroom + room));
        (self.balance, self.spent) = ((now, balance), (now, 0.0));
    }

    /// Moves a sender that wants more, while there is no room, a step up towards its fair share. Those
    /// that have more give way only as the queue makes them, since nobody else may want it.
    pub fn level(&mut self, queue: Duration, fair_per_s: f64) {
        if queue > self.window {
            self.used_per_s += (fair_per_s - self.used_per_s).max(0.0) * LEVELLING;
        }
    }

    /// Gives it this much whatever the queue, and lets it grow from there.
    pub fn raise_to(&mut self, per_s: f64) {
        (self.per_s, self.used_per_s) = (self.per_s.max(per_s), self.used_per_s.max(per_s));
    }

    pub fn per_s(&self) -> f64 {
        self.per_s
    }

    pub fn available(&self, now: Instant) -> usize {
        self.balance(now) as usize
    }

    /// It may overdraw.
    pub fn spend(&mut self, now: Instant, amount: usize) {
        self.balance = (now, self.balance(now) - amount as f64);
        self.spent.1 += amount as f64;
    }

    /// When any overdraft will have been paid off.
    pub fn opens_at(&self) -> Instant {
        let (at, balance) = self.balance;
        Duration::try_from_secs_f64((-balance).max(0.0) / self.per_s)
            .map_or(Instant::NEVER, |wait| at + wait)
    }

    /// What is spent at once must not itself be a queue that slows plain writes.
    fn balance(&self, now: Instant) -> f64 {
        let (at, balance) = self.balance;
        (balance + self.per_s * (now - at).as_secs_f64()).min(self.per_s * WRITES.as_secs_f64())
    }
}
