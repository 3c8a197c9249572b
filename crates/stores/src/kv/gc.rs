//! MVCC garbage collection: the compaction filter that drops what no retained position can see.
//!
//! A cell is dropped once a newer row, itself at or before the horizon, has written the same
//! attribute or is an image. That is safe whichever rows the compaction does not see. So an idle
//! entity shrinks to one cell for each attribute, without ever being read.
//!
//! A newer write with an `as_of` may have lost, so it supersedes only cells whose marks are no greater.
//!
//! An old tombstone is dropped only where it has nothing left to hide: in an image, or in a
//! bottommost compaction. So is a write that cannot lose, under a newer one with an `as_of`: it may
//! hide a greater mark. A removal that has a mark is never dropped for its age.
//!
//! Each attribute of a split entity is treated as an entity of its own, until the split has
//! expired.

use meridian_model::codec::DecodeError;
use meridian_model::{Mark, Position, Precedence};
use meridian_protocol::planted::Bug;
use meridian_storage::engine::{CompactionFilter, CompactionScope, FilterDecision};

use super::merge::{ContestedAttributes, ResolvedAttributes};
use super::row::{self, EntityRow};
use super::split::{SplitId, VisibleSplits};
use crate::Horizon;

pub(super) struct VersionGc {
    horizon: Horizon,
    scope: CompactionScope,
    splits: VisibleSplits,
    /// The current key, and what its rows at or before the horizon have covered so far.
    key: Vec<u8>,
    resolved: ResolvedAttributes,
    /// Each has the greatest mark among those rows.
    contested: ContestedAttributes<Mark>,
    has_image: bool,
}

impl VersionGc {
    pub(super) fn new(horizon: Horizon, scope: CompactionScope, splits: VisibleSplits) -> Self {
        let (key, resolved, contested, has_image) = Default::default();
        Self { horizon, scope, splits, key, resolved, contested, has_image }
    }

    fn decide_row(
        &mut self,
        key: &[u8],
        position: Position,
        value: &[u8],
    ) -> Result<FilterDecision, DecodeError> {
        let is_bottommost = self.scope == CompactionScope::Oldest;
        if let [kind @ (row::SPLIT | row::ATTRIBUTE), ..] = key {
            let is_visible = self.splits.contains(SplitId::in_key(key)?);
            // The row that ends a split must outlast the one that began it.
            if !is_visible && (is_bottommost || *kind == row::ATTRIBUTE) {
                return Ok(FilterDecision::Remove);
            } else if *kind == row::SPLIT {
                return Ok(FilterDecision::Keep);
            }
        }
        if position > self.horizon.oldest {
            return Ok(FilterDecision::Keep);
        }
        if key != self.key {
            key.clone_into(&mut self.key);
            (self.resolved, self.contested, self.has_image) = Default::default();
            // A fast path: most rows were imported and never written again. It also keeps columns.
            if position == Position::ZERO {
                return Ok(FilterDecision::Keep);
            }
        }
        if self.has_image {
            return Ok(FilterDecision::Remove);
        }
        let mut version = EntityRow::parse(position, value)?;
        self.has_image = version.is_image();
        if version.split.is_some() {
            return Ok(FilterDecision::Keep);
        }
        let is_old = |removal| removal <= self.horizon.removals_after;
        let (mut kept, mut all) = (Vec::with_capacity(16), 0);
        let hides_nothing = self.has_image || is_bottommost;
        while let Some(cell) = version.next_cell()? {
            let is_beaten =
                self.contested.get(cell.attribute).is_some_and(|it| cell.mark <= Some(it));
            let is_needed = if let Precedence::Yields(mark) = version.precedence {
                let may_win = !is_beaten && !self.resolved.contains(cell.attribute);
                if may_win {
                    self.contested.insert(cell.attribute, mark);
                }
                may_win
            } else {
                let is_expired = cell.is_tombstone() && is_old(cell.version);
                let is_spare = (hides_nothing && (is_expired || is_beaten))
                    || (is_beaten && Bug::CompactAwayClearing.is_planted());
                self.resolved.insert(cell.attribute) && !is_spare
            };
            if is_needed {
                kept.push(cell.for_image());
            }
            all += 1;
        }
        Ok(match kept.len() {
            0 if !self.has_image || (is_bottommost && version.removed_at.is_none_or(is_old)) => {
                FilterDecision::Remove
            }
            count if count == all => FilterDecision::Keep,
            _ => {
                let mut rest = Vec::with_capacity(value.len());
                if self.has_image {
                    row::write_image(position, version.removed_at, kept.into_iter(), &mut rest);
                } else {
                    row::begin_delta(version.precedence, &mut rest);
                    kept.iter().for_each(|(.., whole)| rest.extend_from_slice(whole));
                }
                FilterDecision::Replace(rest)
            }
        })
    }
}

impl CompactionFilter for VersionGc {
    fn decide(&mut self, key: &[u8], position: Position, value: &[u8]) -> FilterDecision {
        // A malformed row is left for a reader to report.
        self.decide_row(key, position, value).unwrap_or(FilterDecision::Keep)
    }

    fn keeps_after(&self) -> Position {
        self.horizon.oldest
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::ValueRef;

    use super::*;
    use crate::kv::merge::RowMerger;
    use crate::kv::row::AttributeRef;

    /// Each is a removal or a value, with one of five precedences.
    const KINDS: usize = 10;
    const ROWS: u32 = 4;

    fn delta(kind: usize, position: Position) -> Vec<u8> {
        let [low, high] = [1, 2].map(|number| Mark::new(number).unwrap());
        let (yields, overrides) = (Precedence::Yields, Precedence::Overrides);
        let precedences =
            [Precedence::Unmarked, yields(low), yields(high), overrides(low), overrides(high)];
        let (value, mut row) = (ValueRef::Integer(position.0 as i64), Vec::new());
        row::begin_delta(precedences[kind / 2], &mut row);
        row::put_cell(AttributeRef::Column(0), kind.is_multiple_of(2).then_some(value), &mut row);
        row
    }

    /// The attribute as a get finds it, unless it is a tombstone.
    fn merged(rows: &[(Position, Vec<u8>)]) -> Option<(Position, Option<Mark>, Vec<u8>)> {
        let mut merge = RowMerger::default();
        rows.iter().for_each(|(position, row)| merge.add(*position, row, |_| true).unwrap());
        let (version, mark, whole) = merge.cells().next()?;
        let cell = row::RawCell::take(version, mark, &mut { whole }).unwrap();
        (!cell.is_tombstone()).then(|| (version, mark, whole.to_vec()))
    }

    #[test]
    fn no_compaction_changes_a_value_or_a_mark_whichever_rows_it_sees() {
        let horizon = Horizon { oldest: Position(9), removals_after: Position(9) };
        let all = (1 << ROWS) - 1;
        let passes = (1..=all)
            .map(|seen| (seen, CompactionScope::Some))
            .chain([(all, CompactionScope::Oldest)]);
        for (seen, scope) in passes {
            for number in 0..KINDS.pow(ROWS) {
                let row = |nth: u32| {
                    let position = Position((ROWS - nth).into());
                    (position, delta(number / KINDS.pow(nth) % KINDS, position))
                };
                let (before, mut after) = (Vec::from_iter((0..ROWS).map(row)), Vec::new());
                let mut gc = VersionGc::new(horizon, scope, VisibleSplits::default());
                for (nth, (position, row)) in before.iter().cloned().enumerate() {
                    let is_seen = seen & 1 << nth != 0;
                    match is_seen.then(|| gc.decide(&row::key("e"), position, &row)) {
                        None | Some(FilterDecision::Keep) => after.push((position, row)),
                        Some(FilterDecision::Replace(rest)) => after.push((position, rest)),
                        Some(FilterDecision::Remove) => {}
                    }
                }
                assert_eq!(merged(&after), merged(&before), "{before:?}, of which it saw {seen:b}");
                assert!(scope == CompactionScope::Some || after.len() <= 2, "it kept {after:?}");
            }
        }
    }

    #[test]
    #[should_panic(expected = "of which it saw")]
    fn a_compaction_that_brings_a_cleared_mark_back_is_caught() {
        meridian_protocol::planted::plant(Some(Bug::CompactAwayClearing));
        no_compaction_changes_a_value_or_a_mark_whichever_rows_it_sees();
    }
}
