//! Lets a region's gateways admit the longest texts one at a time.
//!
//! Each of those is a good part of a second's work for an index. A gateway's credit lets its first
//! one in, so many gateways together could hold up searches for seconds.

use std::time::Duration;

use meridian_model::Instant;
use meridian_protocol::credit;

/// The time between two permits: usually, and while the indexes are behind. The first is what the
/// log's leaders take for such a text, so that none waits there, where the indexes are not heard.
const INTERVAL: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(30));

#[derive(Default)]
pub(super) struct TextPermits {
    granted: Option<Instant>,
}

impl TextPermits {
    pub(super) fn grant(&mut self, now: Instant, index_queue: Duration) -> bool {
        let interval = if index_queue > credit::HUGE_TEXTS { INTERVAL.1 } else { INTERVAL.0 };
        let is_due = self.granted.is_none_or(|at| now - at >= interval);
        if is_due {
            self.granted = Some(now);
        }
        is_due
    }
}
