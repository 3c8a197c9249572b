//! Shares the two slots for queries with no limit among the holders of tokens.
//!
//! Such a query may run for minutes, and cannot be suspended. So while a holder waits for a slot, the
//! younger query is stopped, to start again later.
//!
//! As in a multi-level feedback queue, a holder lets another's query run for twice as long as it has
//! lately had to give up itself. So it waits in proportion to its own queries' cost, and not to others'.
//!
//! A stream of short queries never grows more patient, and would stop the younger for ever. So once
//! that is starving, the older is stopped in its place. Each such turn as the older is at least twice
//! as long as its holder's last, until the next could no longer fit in the longest timeout.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{Instant, limits};

/// The least that a holder lets a query run: once it has stopped one, and once it has been stopped.
const LEAST_PATIENCE: (Duration, Duration) =
    (Duration::from_millis(550), Duration::from_millis(600));
/// A holder is starving once it has run in vain for this many times its patience. Runs that double
/// add up to only one.
const STARVING: u32 = 2;
/// Turns that double up to this one fill the longest timeout. A holder that needs more is given no such
/// turns, or each of its endless queries would keep the older's place until it timed out.
const LONGEST_TURN: Duration = Duration::from_secs(limits::TIMEOUT.as_secs() / 2);

#[derive(Clone, Copy, Debug, Default)]
struct HolderRecord {
    patience: Duration,
    /// How long its queries have run in vain, since one last took the older's place.
    wasted: Duration,
    updated: Instant,
}

#[derive(Debug, Default)]
pub struct Preemption<H> {
    /// Those that have lately stopped a query or been stopped.
    holders: BTreeMap<H, HolderRecord>,
}

impl<H: Ord + Clone> Preemption<H> {
    /// Each query has been `running` for a holder since some time, the older first. If one must stop
    /// now, returns its index, and the one of the `waiting` holders that takes its place.
    pub fn successor(
        &mut self,
        now: Instant,
        running: [(H, Instant); 2],
        waiting: impl Iterator<Item = H>,
    ) -> Option<(usize, H)> {
        self.holders.retain(|_, it| now - it.updated < limits::TIMEOUT);
        let record = |holder: &H| self.holders.get(holder).copied().unwrap_or_default();
        let ran = running.each_ref().map(|(_, since)| now - *since);
        let next = waiting.min_by_key(|holder| record(holder).patience)?;
        if record(&next).patience > ran[1] {
            return None;
        }
        let younger = record(&running[1].0);
        let limit = STARVING * younger.patience.max(LEAST_PATIENCE.1).max(2 * ran[1]);
        let turn = record(&running[0].0).patience;
        let has_had_its_turn = ran[0] >= limit && (ran[0] >= turn || turn > LONGEST_TURN);
        let is_starving = younger.wasted >= limit && has_had_its_turn;
        if is_starving {
            self.update(now, &running[1].0, Duration::ZERO).wasted = Duration::ZERO;
        }
        let stopped = usize::from(!is_starving);
        let patience = LEAST_PATIENCE.1.max(2 * ran[stopped]);
        self.update(now, &running[stopped].0, patience).wasted += ran[stopped];
        self.update(now, &next, LEAST_PATIENCE.0);
        Some((stopped, next))
    }

    fn update(&mut self, now: Instant, holder: &H, least_patience: Duration) -> &mut HolderRecord {
        let record = self.holders.entry(holder.clone()).or_default();
        (record.patience, record.updated) = (record.patience.max(least_patience), now);
        record
    }
}
