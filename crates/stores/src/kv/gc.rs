//! Drops what no kept position can see.
//!
//! A cell goes once a newer row, itself no later than the oldest kept position, has written the
//! same attribute or is an image. That holds whatever other rows the sweep was not shown. So an
//! entity that is left alone shrinks to one cell for each attribute, without ever being read.
//!
//! An old removal goes only where nothing is left for it to hide: in an image, or in a sweep that
//! reaches the entity's oldest row.
//!
//! Each attribute of a large entity is swept as an entity of its own, until its split is forgotten.

use meridian_model::Position;
use meridian_model::codec::DecodeError;
use meridian_storage::engine::{CompactionFilter, CompactionScope, FilterDecision};

use super::merge::ResolvedAttributes;
use super::row::{self, CellEncoding, EntityRow};
use super::split::{SplitId, VisibleSplits};
use crate::Horizon;

pub(super) struct VersionGc {
    horizon: Horizon,
    reach: CompactionScope,
    splits: VisibleSplits,
    /// The entity in hand, and what its rows within the horizon have said so far.
    key: Vec<u8>,
    settled: ResolvedAttributes,
    is_whole: bool,
}

impl VersionGc {
    pub(super) fn new(horizon: Horizon, reach: CompactionScope, splits: VisibleSplits) -> Self {
        Self {
            horizon,
            reach,
            splits,
            key: Vec::new(),
            settled: ResolvedAttributes::new(),
            is_whole: false,
        }
    }

    fn decide_row(
        &mut self,
        key: &[u8],
        position: Position,
        value: &[u8],
    ) -> Result<FilterDecision, DecodeError> {
        let sees_all = self.reach == CompactionScope::Oldest;
        if let [kind @ (row::SPLIT | row::ATTRIBUTE), ..] = key {
            let is_visible = self.splits.contains(SplitId::in_key(key)?);
            // The row that ends a split must outlast the one that began it.
            if !is_visible && (sees_all || *kind == row::ATTRIBUTE) {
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
            (self.settled, self.is_whole) = (ResolvedAttributes::new(), false);
            // Most rows are imported, and were never written since. Columns are kept here too.
            if position == Position::ZERO {
                return Ok(FilterDecision::Keep);
            }
        }
        if self.is_whole {
            return Ok(FilterDecision::Remove);
        }
        let mut version = EntityRow::parse(position, value)?;
        self.is_whole = version.is_image();
        if version.split.is_some() {
            return Ok(FilterDecision::Keep);
        }
        let is_old = |removal| removal <= self.horizon.removals_after;
        let (mut kept, mut all) = (Vec::with_capacity(16), 0);
        while let Some(cell) = version.next_cell()? {
            let is_spent = (self.is_whole || sees_all)
                && cell.form == CellEncoding::Removal
                && is_old(cell.version);
            if self.settled.insert(cell.attribute) && !is_spent {
                kept.push((cell.version, cell.whole));
            }
            all += 1;
        }
        Ok(match kept.len() {
            0 if !self.is_whole || (sees_all && version.removed_at.is_none_or(is_old)) => {
                FilterDecision::Remove
            }
            count if count == all => FilterDecision::Keep,
            _ => {
                let mut rest = Vec::with_capacity(value.len());
                if self.is_whole {
                    row::write_image(position, version.removed_at, kept.into_iter(), &mut rest);
                } else {
                    row::begin_delta(&mut rest);
                    kept.iter().for_each(|(_, whole)| rest.extend_from_slice(whole));
                }
                FilterDecision::Replace(rest)
            }
        })
    }
}

impl CompactionFilter for VersionGc {
    fn decide(&mut self, key: &[u8], position: Position, value: &[u8]) -> FilterDecision {
        // A row that makes no sense is left for a reader to report.
        self.decide_row(key, position, value).unwrap_or(FilterDecision::Keep)
    }

    fn keeps_after(&self) -> Position {
        self.horizon.oldest
    }
}
