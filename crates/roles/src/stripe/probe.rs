//! Checks that a stripe's writes could reach the global log, by sending an empty batch the same
//! way.

use std::time::Duration;

use meridian_log::StripeLog;
use meridian_model::{BatchNumber, Instant, Peer};
use meridian_protocol::timing::PROBE_INTERVAL;

#[derive(Debug, Default)]
pub(super) struct LivenessProbe {
    /// The group's last batch to have reached the global log, and when that was noticed.
    placed: (BatchNumber, Instant),
    /// Since when it has waited for the next.
    started: Option<Instant>,
}

impl LivenessProbe {
    pub(super) fn start(&mut self, now: Instant, me: Peer, log: &mut StripeLog) {
        self.review(now, me, log);
        if self.started.is_none() && now - self.placed.1 >= PROBE_INTERVAL && !follows(me, log) {
            self.started = Some(now);
            log.probe();
        }
    }

    pub(super) fn review(&mut self, now: Instant, me: Peer, log: &StripeLog) {
        if log.placed().batches != self.placed.0 {
            *self = Self { placed: (log.placed().batches, now), started: None };
        }
        self.started.take_if(|_| follows(me, log));
    }

    pub(super) fn waited(&self, now: Instant) -> Option<Duration> {
        self.started.map(|started| now - started)
    }
}

/// A follower leaves it to its leader, which may not have been asked.
fn follows(me: Peer, log: &StripeLog) -> bool {
    log.group.leader().is_some_and(|leader| leader != me)
}
