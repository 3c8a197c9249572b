//! Tracks how far back a stream's active subscribers are, in constant space.
//!
//! A query counts when it arrives, even if it is never answered. So a copy that is catching up, and
//! only being probed, keeps what the subscriber will need when it comes back from another region's.

use std::time::Duration;

use meridian_model::query::Query;
use meridian_model::{Instant, Position, StoreKind};

use crate::{Retention, Store};

/// A subscriber counts for at least this long after each query, and for at most twice as long.
const LEASE: Duration = Duration::from_secs(60);
/// A stream that has stood still for this long takes its subscribers to be waiting at its head.
const STILL: Duration = Duration::from_secs(5);

pub(super) struct Subscribers {
    /// The oldest position asked for in the last period, and in this one.
    oldest: [Option<Position>; 2],
    period_ends: Instant,
    /// Where the stream ends, and since when.
    head: (Position, Instant),
    /// A subscriber before this has fallen out, and nothing is kept for it.
    pub(super) floor: Position,
}

impl Subscribers {
    /// What was kept for subscribers before a restart is kept until they have had time to return.
    /// A listing may have been about to need that, so it is always waited for.
    pub(super) fn new(now: Instant, kind: StoreKind, store: &dyn Store) -> Self {
        let Retention { floor, is_over_budget } = store.retention();
        let may_be_listed = matches!(kind, StoreKind::Kv | StoreKind::Index)
            && store.applied().position > Position::ZERO;
        let oldest = [(is_over_budget || may_be_listed).then_some(floor), None];
        Self { oldest, period_ends: now + LEASE, head: (Position::ZERO, now), floor }
    }

    pub(super) fn record(&mut self, query: &Query) {
        if let Query::Events { after, .. } = *query
            && after >= self.floor
        {
            self.renew(after);
        }
    }

    fn renew(&mut self, after: Position) {
        self.oldest[1] = Some(self.oldest[1].map_or(after, |oldest| oldest.min(after)));
    }

    pub(super) fn oldest(&mut self, now: Instant, head: Position) -> Option<Position> {
        if head != self.head.0 {
            self.head = (head, now);
        } else if now - self.head.1 >= STILL
            && let Some(oldest) = self.oldest.into_iter().flatten().min()
        {
            // A gateway sends no query until there is something to read, as throughout a cut.
            self.renew(oldest.max(head));
        }
        if now >= self.period_ends {
            (self.oldest, self.period_ends) = ([self.oldest[1], None], now + LEASE);
        }
        self.oldest.into_iter().flatten().min()
    }
}
