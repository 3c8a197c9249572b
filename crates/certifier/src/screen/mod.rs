//! A stripe's conflict index. Given a probe, it finds the last plain write to each attribute
//! between two positions. For a transaction's inputs, it also finds those that may have beaten it.
//!
//! Probes are charged to their own transaction's budget, and only for writes to their entities
//! between their positions. **So a probe with no such write finds nothing and costs nothing**, and
//! skipping it would change no verdict. [`crate::WriteFilter`] relies on that.
//!
//! Few entities are ever probed. So a write is only chained by its key, and its attributes are
//! indexed once a probe asks for its entity.

mod fields;
#[cfg(test)]
mod tests;
mod writes;

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{
    Changes, FoldNumber, Key, Marked, Name, Position, Precedence, Selection, ValueRef, codec, cost,
};
use meridian_protocol::planted::Bug;
use meridian_protocol::{ConflictProbe, LastWrite, ProbeResults};

use self::fields::FieldIndex;
pub use self::writes::PlacedBatch;
use self::writes::{Number, PlainWrites};
use crate::budget::{BudgetExceeded, TransactionBudget};

/// How often the indexes are checked for age, while the writes held turn over once.
const SWEEPS: u64 = 8;

#[derive(Debug, Default)]
pub struct Screen {
    writes: PlainWrites,
    /// Of the busy entities that have been probed. No answer depends on which are kept.
    indexes: BTreeMap<Key, FieldIndex>,
    /// The last write that had been forgotten when the indexes were last checked for age.
    swept: Number,
    /// The last fold added, which may not be committed yet.
    fold: FoldNumber,
    /// The screen has every plain write after this position, through `fold`.
    knows_after: Position,
}

impl Screen {
    /// A screen that has missed everything through `fold`, which ends at `position`.
    pub fn after(fold: FoldNumber, position: Position) -> Self {
        Self { fold, knows_after: position, ..Self::default() }
    }

    pub fn fold(&self) -> FoldNumber {
        self.fold
    }

    /// Adds this stripe's plain writes in the next fold.
    pub fn advance(&mut self, batches: impl IntoIterator<Item = PlacedBatch>) {
        self.fold += 1;
        batches.into_iter().filter(|it| it.writes > 0).for_each(|it| self.writes.push(it));
    }

    /// Whether a write at `position` could come next.
    pub fn is_before(&self, position: Position) -> bool {
        self.writes.last_position().unwrap_or(self.knows_after) < position
    }

    /// Undoes the last fold, whose first write was at `first` if it had any.
    pub fn roll_back(&mut self, first: Option<Position>) {
        self.fold = self.fold.previous();
        first.into_iter().for_each(|first| self.writes.roll_back(first));
        self.indexes.retain(|_, index| index.survives_rollback(&self.writes));
    }

    pub fn forget_through(&mut self, position: Position) {
        self.knows_after = self.knows_after.max(position);
        self.writes.forget_through(position);
        let forgotten = self.writes.forgotten();
        if forgotten - self.swept > (self.writes.last() - forgotten) / SWEEPS {
            self.indexes.retain(|_, index| !index.is_mostly_forgotten(&self.writes));
            self.swept = forgotten;
        }
    }

    /// `None` if a probe reaches back further than this screen remembers. The probes must lie in
    /// folds that have been added.
    pub fn answer(&mut self, probes: &[ConflictProbe]) -> Option<ProbeResults> {
        if probes.iter().any(|probe| probe.after < self.knows_after) {
            return None;
        }
        let mut results = ProbeResults::default();
        let mut first = probes.len() as u32;
        // One transaction's probes at a time, since they share its budget.
        for probes in probes.chunk_by(|a, b| a.before == b.before).rev() {
            first -= probes.len() as u32;
            let (mut budget, kept) =
                (TransactionBudget::new(probes[0].budget), results.last_writes.len());
            for (at, probe) in (first..).zip(probes) {
                match self.last_writes(probe, &mut budget) {
                    Ok(found) => results.last_writes.extend(found.into_iter().map(|it| (at, it))),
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

    fn last_writes(
        &mut self,
        probe: &ConflictProbe,
        budget: &mut TransactionBudget,
    ) -> Result<Vec<LastWrite>, BudgetExceeded> {
        let (old, after) =
            (self.indexes.remove(&probe.entity), self.writes.last_through(probe.after));
        let index = FieldIndex::of(old, &self.writes, probe.entity.as_bytes(), after);
        let found = search(&self.writes, &index, probe, budget);
        if index.is_worth_keeping() {
            self.indexes.insert(probe.entity.clone(), index);
        }
        found
    }
}

/// A transaction's cost counts each name that it asks for, so only what is found is charged for those.
fn search(
    all: &PlainWrites,
    index: &FieldIndex,
    probe: &ConflictProbe,
    budget: &mut TransactionBudget,
) -> Result<Vec<LastWrite>, BudgetExceeded> {
    let span = index.span(all.last_through(probe.after), all.last_through(probe.before.previous()));
    let mut found = Vec::new();
    let mut add = |name: &str,
                   (position, mark): (Position, Precedence),
                   value: Option<ValueRef<'_>>,
                   budget: &mut TransactionBudget| {
        budget.copy(probe.entity.len() + cost::attribute(name, value))?;
        let value = Marked { value: value.map(ValueRef::to_owned), mark };
        found.push(LastWrite { attribute: name.into(), position, value });
        Ok(())
    };
    match &probe.attributes {
        _ if span.is_empty() => {}
        Selection::All => {
            let mut names = BTreeSet::new();
            for (position, write) in index.writes(span).rev().map(|number| all.get(number)) {
                budget.scan_write(write.changes.len())?;
                let precedence = Precedence::split(write.changes).0;
                for (name, value) in Changes::unpack(write.changes) {
                    budget.scan_attribute()?;
                    if names.insert(name) {
                        add(name, (position, precedence), value, budget)?;
                    }
                }
            }
        }
        Selection::Only(names) => {
            let mut names = BTreeSet::from_iter(names.iter().map(Name::as_str));
            let is_for_inputs =
                names.remove(ConflictProbe::FOR_INPUTS) && !Bug::ListOnlyLastWrite.is_planted();
            for name in names {
                // A transaction may have come between any two writes, and then the later ones met its
                // mark instead. So every write is listed unless a later one has a mark that is no less.
                let mut greatest = None;
                for (position, precedence, change) in index.writes_to(all, name.as_bytes(), &span) {
                    if precedence.may_lose() && precedence.mark() <= greatest {
                        budget.scan_attribute()?;
                        continue;
                    }
                    budget.scan_write(change.value.len())?;
                    let value = codec::decode(change.value).expect("changes are well formed");
                    add(name, (position, precedence), value, budget)?;
                    if !is_for_inputs || !precedence.may_lose() {
                        break;
                    }
                    greatest = precedence.mark();
                }
            }
        }
    }
    Ok(found)
}
