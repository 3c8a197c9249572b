//! Answers, for one stripe: which plain write last touched this attribute before this position?
//!
//! Each transaction's probes are charged to its own allowance, and only for writes to their entities
//! between their two positions. **So a probe with no such write finds nothing, costs nothing and is
//! never the cause of a refusal to answer**: leaving it unasked would change no verdict.

use meridian_model::{FoldNumber, Position, Write};
use meridian_protocol::{ConflictProbe, ProbeResults};

use crate::budget::{BudgetExceeded, TransactionBudget};
use crate::recent::RecentWrites;

#[derive(Debug, Default)]
pub struct Screen {
    recent: RecentWrites,
    /// The last fold taken in.
    fold: FoldNumber,
    /// It has every plain write after this position, through `fold`.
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

    /// Takes in all of this stripe's plain writes in the next fold.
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

    /// What each probe finds, or `None` if one reaches back further than this screen knows. The
    /// probes must lie in folds that it has taken in.
    pub fn answer(&self, probes: &[ConflictProbe]) -> Option<ProbeResults> {
        if probes.iter().any(|probe| probe.after < self.knows_after) {
            return None;
        }
        let (mut findings, mut search, mut first) =
            (ProbeResults::default(), self.recent.search(), probes.len() as u32);
        for probes in probes.chunk_by(|a, b| a.before == b.before).rev() {
            first -= probes.len() as u32;
            let (mut allowance, kept) =
                (TransactionBudget::new(probes[0].budget), findings.last_writes.len());
            for (at, ConflictProbe { entity, attributes, after, before, .. }) in
                (first..).zip(probes)
            {
                match search.last_writes(entity, attributes, (*after, *before), &mut allowance) {
                    Ok(found) => {
                        findings
                            .last_writes
                            .extend(found.attributes.into_iter().map(|it| (at, it)));
                    }
                    Err(BudgetExceeded(asked)) => {
                        findings.last_writes.truncate(kept);
                        findings.withheld.push((first, asked.try_into().unwrap_or(u32::MAX)));
                        break;
                    }
                }
            }
        }
        Some(findings)
    }
}
