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
use meridian_storage::engine::{Fate, Reach, Sweep};

use super::merge::Settled;
use super::row::{self, Form, Version};
use super::split::{SplitId, Visible};
use crate::Horizon;

pub(super) struct OldVersions {
    horizon: Horizon,
    reach: Reach,
    splits: Visible,
    /// The entity in hand, and what its rows within the horizon have said so far.
    key: Vec<u8>,
    settled: Settled,
    is_whole: bool,
}

impl OldVersions {
    pub(super) fn new(horizon: Horizon, reach: Reach, splits: Visible) -> Self {
        Self { horizon, reach, splits, key: Vec::new(), settled: Settled::new(), is_whole: false }
    }

    fn judge(&mut self, key: &[u8], position: Position, value: &[u8]) -> Result<Fate, DecodeError> {
        let sees_all = self.reach == Reach::Oldest;
        if let [kind @ (row::SPLIT | row::ATTRIBUTE), ..] = key {
            let is_visible = self.splits.contains(SplitId::in_key(key)?);
            // The row that ends a split must outlast the one that began it.
            if !is_visible && (sees_all || *kind == row::ATTRIBUTE) {
                return Ok(Fate::Vanish);
            } else if *kind == row::SPLIT {
                return Ok(Fate::Keep);
            }
        }
        if position > self.horizon.oldest {
            return Ok(Fate::Keep);
        }
        if key != self.key {
            key.clone_into(&mut self.key);
            (self.settled, self.is_whole) = (Settled::new(), false);
            // Most rows are imported, and were never written since. Columns are kept here too.
            if position == Position::ZERO {
                return Ok(Fate::Keep);
            }
        }
        if self.is_whole {
            return Ok(Fate::Vanish);
        }
        let mut version = Version::parse(position, value)?;
        self.is_whole = version.is_image();
        if version.split.is_some() {
            return Ok(Fate::Keep);
        }
        let is_old = |removal| removal <= self.horizon.removals_after;
        let (mut kept, mut all) = (Vec::with_capacity(16), 0);
        while let Some(cell) = version.next_cell()? {
            let is_spent =
                (self.is_whole || sees_all) && cell.form == Form::Removal && is_old(cell.version);
            if self.settled.insert(cell.attribute) && !is_spent {
                kept.push((cell.version, cell.whole));
            }
            all += 1;
        }
        Ok(match kept.len() {
            0 if !self.is_whole || (sees_all && version.removed_at.is_none_or(is_old)) => {
                Fate::Vanish
            }
            count if count == all => Fate::Keep,
            _ => {
                let mut rest = Vec::with_capacity(value.len());
                if self.is_whole {
                    row::write_image(position, version.removed_at, kept.into_iter(), &mut rest);
                } else {
                    row::begin_delta(&mut rest);
                    kept.iter().for_each(|(_, whole)| rest.extend_from_slice(whole));
                }
                Fate::Replace(rest)
            }
        })
    }
}

impl Sweep for OldVersions {
    fn fate(&mut self, key: &[u8], position: Position, value: &[u8]) -> Fate {
        // A row that makes no sense is left for a reader to report.
        self.judge(key, position, value).unwrap_or(Fate::Keep)
    }

    fn keeps_after(&self) -> Position {
        self.horizon.oldest
    }
}
