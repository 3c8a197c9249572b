//! A stripe's conflict index. Given a probe, it finds the last plain write to each attribute
//! between two positions.
//!
//! Probes are charged to their own transaction's budget, and only for writes to their entities
//! between their positions. **So a probe with no such write finds nothing and costs nothing**, and
//! skipping it would change no verdict. [`crate::WriteFilter`] relies on that.

use meridian_model::{FoldNumber, Position, Write};
use meridian_protocol::{ConflictProbe, ProbeResults};

use crate::budget::{BudgetExceeded, TransactionBudget};
use crate::recent::RecentWrites;

#[derive(Debug, Default)]
pub struct Screen {
    recent: RecentWrites,
    /// The last fold added, which may not be committed yet.
    fold: FoldNumber,
    /// The screen has every plain write after this position, through `fold`.
    knows_after: Position,
}

impl Screen {
    /// A screen that has missed everything through `fold`, which ends at `position`.
    pub fn after(fold: FoldNumber, position: Position) -> Self {
        Self { recent: RecentWrites::default(), fold, knows_after: position }
    }

    pub fn fold(&self) -> FoldNumber {
        self.fold
    }

    /// Adds this stripe's plain writes in the next fold.
    pub fn advance(&mut self, writes: impl Iterator<Item = (Position, Write)>) {
        self.fold += 1;
        let writes = Vec::from_iter(writes);
        writes.iter().for_each(|(_, write)| self.recent.prefetch(&write.entity));
        writes.into_iter().for_each(|(position, write)| self.recent.remember(position, write));
    }

    /// Whether a write at `position` could come next.
    pub fn is_before(&self, position: Position) -> bool {
        self.recent.last_position().unwrap_or(self.knows_after) < position
    }

    /// Undoes the last fold, whose first write was at `first` if it had any.
    pub fn roll_back(&mut self, first: Option<Position>) {
        self.fold = self.fold.previous();
        first.into_iter().for_each(|first| self.recent.roll_back(first));
    }

    pub fn forget_through(&mut self, position: Position) {
        self.knows_after = self.knows_after.max(position);
        self.recent.forget_through(position);
    }

    /// `None` if a probe reaches back further than this screen remembers. The probes must lie in
    /// folds that have been added.
    pub fn answer(&self, probes: &[ConflictProbe]) -> Option<ProbeResults> {
        if probes.iter().any(|probe| probe.after < self.knows_after) {
            return None;
        }
        let (mut results, mut search) = (ProbeResults::default(), self.recent.search());
        let mut first = probes.len() as u32;
        // One transaction's probes at a time, newest first, as `search` requires.
        for probes in probes.chunk_by(|a, b| a.before == b.before).rev() {
            first -= probes.len() as u32;
            let (mut budget, kept) =
                (TransactionBudget::new(probes[0].budget), results.last_writes.len());
            for (at, probe) in (first..).zip(probes) {
                let span = (probe.after, probe.before);
                match search.last_writes(&probe.entity, &probe.attributes, span, &mut budget) {
                    Ok(found) => {
                        results.last_writes.extend(found.attributes.into_iter().map(|it| (at, it)));
                    }
                    Err(BudgetExceeded(asked)) => {
                        results.last_writes.truncate(kept);
                        results.withheld.push((first, asked.try_into().unwrap_or(u32::MAX)));
                        break;
                    }
                }
            }
        }
        Some(results)
    }
}
