//! Shares the slots for queries with no limit among the holders of tokens.
//!
//! Such a query may run for minutes, and cannot be suspended. So while a holder waits for a slot, the
//! youngest query is stopped, to start again later. The oldest never is, so each ends in time.
//!
//! As in a multi-level feedback queue, a holder lets another's query run for twice as long as it has
//! lately had to give up itself. So it waits in proportion to its own queries' cost, and not to others'.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{Instant, limits};

/// The least that a holder lets a query run: once it has stopped one, and once it has been stopped.
const LEAST_PATIENCE: (Duration, Duration) =
    (Duration::from_millis(550), Duration::from_millis(600));

#[derive(Debug, Default)]
pub struct Preemption<H> {
    /// For each holder that has lately stopped a query or been stopped, with when that was.
    patience: BTreeMap<H, (Duration, Instant)>,
}

impl<H: Ord + Clone> Preemption<H> {
    /// The youngest query has been `running` for a holder since some time. Returns the one of the
    /// `waiting` holders that takes its place now, if any.
    pub fn successor(
        &mut self,
        now: Instant,
        running: (H, Instant),
        waiting: impl Iterator<Item = H>,
    ) -> Option<H> {
        self.patience.retain(|_, (_, at)| now - *at < limits::TIMEOUT);
        let patience = |holder: &H| self.patience.get(holder).map_or(Duration::ZERO, |it| it.0);
        let ran = now - running.1;
        let next = waiting.min_by_key(patience).filter(|holder| patience(holder) <= ran)?;
        let stopped = (running.0, LEAST_PATIENCE.1.max(2 * ran));
        for (holder, least) in [stopped, (next.clone(), LEAST_PATIENCE.0)] {
            let (patience, at) = self.patience.entry(holder).or_default();
            (*patience, *at) = (least.max(*patience), now);
        }
        Some(next)
    }
}
