//! What a resource reports, and how its owner measures that.

use std::time::Duration;

use meridian_model::Instant;
use serde::{Deserialize, Serialize};

use crate::ROUND;

/// One round of a resource's work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// What it finished, in [its own units](crate::work) a second.
    pub done: u32,
    /// How much of the time it had work, in thousandths. Waiting for a core or a disk counts.
    pub busy: u16,
    /// How long its work is waiting.
    pub queue: Duration,
}

impl Usage {
    /// `busy` is a fraction.
    pub fn new(done: f64, busy: f64, queue: Duration) -> Self {
        Self { done: done.round() as u32, busy: (1e3 * busy.min(1.0)) as u16, queue }
    }

    /// For a resource that shows only a queue, such as a link. At its `target` it counts as full.
    pub fn from_queue(done: f64, queue: Duration, target: Duration) -> Self {
        Self::new(done, queue.div_duration_f64(target), queue)
    }

    pub fn busy_share(self) -> f64 {
        (f64::from(self.busy) / 1e3).min(1.0)
    }
}

/// Adds up work and busy time until they are reported.
#[derive(Clone, Copy, Debug, Default)]
pub struct Meter {
    since: Instant,
    done: f64,
    busy_seconds: f64,
    /// How much of the resource is in use, and since when.
    share: f64,
    share_since: Instant,
}

impl Meter {
    pub fn add(&mut self, work: f64) {
        self.done += work;
    }

    /// This fraction of the resource is in use from now on.
    pub fn set_busy(&mut self, now: Instant, share: f64) {
        self.busy_seconds += self.share * (now - self.share_since).as_secs_f64();
        (self.share, self.share_since) = (share, now);
    }

    /// Ends a round.
    pub fn take(&mut self, now: Instant, queue: Duration) -> Usage {
        self.set_busy(now, self.share);
        let seconds = (now - self.since).max(ROUND / 2).as_secs_f64();
        let usage = Usage::new(self.done / seconds, self.busy_seconds / seconds, queue);
        (self.since, self.done, self.busy_seconds) = (now, 0.0, 0.0);
        usage
    }
}

/// Turns readings of a thread's total busy time into the fraction that it has lately been busy.
#[derive(Clone, Copy, Debug, Default)]
pub struct BusyShare {
    last: Option<(Instant, Duration)>,
    share: f64,
}

impl BusyShare {
    pub fn note(&mut self, now: Instant, total: Duration) {
        let (then, before) = *self.last.get_or_insert((now, total));
        if now - then >= ROUND {
            self.share = total.saturating_sub(before).div_duration_f64(now - then);
            self.last = Some((now, total));
        }
    }

    pub fn get(self) -> f64 {
        self.share
    }
}
