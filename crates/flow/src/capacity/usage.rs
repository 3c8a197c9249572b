//! What a resource reports, and how its owner measures that.

use std::time::Duration;

use meridian_model::Instant;
use serde::{Deserialize, Serialize};

use crate::ROUND;

/// A thread is saturated if it runs, or waits for a core, for this part of the time.
pub(crate) const SATURATED: f64 = 0.9;

/// One round of a resource's work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// What it finished, in [its own units](crate::work) a second.
    pub done: u32,
    /// The time that this took, in thousandths of the round. A long job may take several.
    pub busy: u16,
    /// How long its work is waiting.
    pub queue: Duration,
}

impl Usage {
    /// `busy` is a fraction.
    pub fn new(done: f64, busy: f64, queue: Duration) -> Self {
        Self { done: done.round() as u32, busy: (1e3 * busy) as u16, queue }
    }

    /// For a resource that shows only a queue, such as a link. At its `target` it counts as full.
    pub fn from_queue(done: f64, queue: Duration, target: Duration) -> Self {
        Self::new(done, queue.div_duration_f64(target).min(1.0), queue)
    }

    pub fn busy_share(self) -> f64 {
        f64::from(self.busy) / 1e3
    }

    pub fn is_saturated(self) -> bool {
        self.busy_share() >= SATURATED
    }

    /// For threads whose queue is only inferred. If they have time to spare, the delay is that of a link,
    /// a disk or a neighbour on their host, and less work would not shorten it. Such a neighbour alone
    /// can make a thread look more than half busy.
    #[must_use]
    pub fn queued_only_if_saturated(self) -> Self {
        if self.is_saturated() { self } else { Self { queue: Duration::ZERO, ..self } }
    }
}

/// Adds up work and busy time until they are reported.
#[derive(Clone, Copy, Debug, Default)]
pub struct Meter {
    since: Instant,
    done: f64,
    busy: Duration,
}

impl Meter {
    pub fn add(&mut self, work: f64) {
        self.done += work;
    }

    pub fn add_busy(&mut self, time: Duration) {
        self.busy += time;
    }

    /// Ends a round.
    pub fn take(&mut self, now: Instant, queue: Duration) -> Usage {
        let Self { since, done, busy } =
            std::mem::replace(self, Self { since: now, ..Self::default() });
        let round = (now - since).max(ROUND / 2);
        Usage::new(done / round.as_secs_f64(), busy.div_duration_f64(round), queue)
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
