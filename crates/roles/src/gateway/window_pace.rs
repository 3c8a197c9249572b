//! Keeps writes from filling the certifiers' window before a distant region's transactions are logged.
//!
//! There is no limit until a hub says that the window is filling that fast. It then starts at an equal share
//! of the rate that the hub allows, falls while hubs go on saying so, and otherwise rises.

use std::time::Duration;

use meridian_model::Instant;
use meridian_protocol::timing::HEARTBEAT;

/// The change in each heartbeat. It is slow, since the effect shows only seconds later.
const STEP: (f64, f64) = (0.98, 1.01);
/// Each of the gateway's queues may take the whole limit, so it may have to fall to this much of a share.
const LEAST_SHARE: f64 = 1.0 / 8.0;
/// The limit is lifted once no hub has said so for this long.
const LIFTED_AFTER: Duration = Duration::from_secs(60);
/// About what a light write weighs in the window, besides its bytes.
const OVERHEAD: usize = 176;
/// How far one light write moves the average.
const SMOOTHING: f64 = 1.0 / 64.0;

#[derive(Default)]
pub(super) struct WindowPace {
    /// In weight a second.
    limit: Option<f64>,
    share: f64,
    heard: Instant,
    /// Of a light write, on average.
    bytes: f64,
}

impl WindowPace {
    pub(super) fn on_filling(&mut self, now: Instant, share: f64) {
        (self.share, self.heard) = (share.max(1.0), now);
        self.limit.get_or_insert(self.share);
    }

    pub(super) fn on_light_write(&mut self, bytes: usize) {
        self.bytes += (bytes as f64 - self.bytes) * SMOOTHING;
    }

    /// Call it every heartbeat. Returns any limit: in light writes a second, and in cost.
    pub(super) fn renew(&mut self, now: Instant) -> Option<(f64, f64)> {
        let step = if now - self.heard < 2 * HEARTBEAT { STEP.0 } else { STEP.1 };
        let limit = self.limit.filter(|_| now - self.heard < LIFTED_AFTER);
        self.limit = limit.map(|limit| (limit * step).max(self.share * LEAST_SHARE));
        self.limit.map(|limit| (limit / (self.bytes + OVERHEAD as f64), limit))
    }
}
