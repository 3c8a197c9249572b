//! The mark of each searchable attribute that has one, so that a write which loses changes no term.
//!
//! Each mark is a row with no history, which only the writer reads. To spare it most of those reads,
//! it keeps a *ceiling* for each hash of an entity and a column: no mark with that hash is greater.
//! So a write that comes in order reads nothing. An index that has no marks has no ceilings either.

use meridian_model::{Mark, Precedence, codec};
use meridian_protocol::planted::Bug;
use meridian_storage::engine::{Engine, KeyBuf, prefix_end};
use xxhash_rust::xxh3::xxh3_64;

use super::rows::{ColumnId, RowTable};
use crate::Result;

const TABLE: [u8; 1] = [RowTable::Marks as u8];

pub(super) struct ColumnMarks {
    /// Empty until there is a mark.
    ceilings: Vec<Option<Mark>>,
    slots: usize,
}

impl ColumnMarks {
    pub(super) fn open(engine: &dyn Engine, memory: usize) -> Result<Self> {
        let mut marks = Self { ceilings: Vec::new(), slots: (memory / size_of::<Mark>()).max(1) };
        for row in engine.range(&TABLE, &prefix_end(&TABLE)) {
            let row = row?;
            marks.raise(marks.slot(&row.key), codec::decode(&row.value)?);
        }
        Ok(marks)
    }

    /// Applies a write's precedence to one column of an entity, and returns whether the write won.
    #[inline]
    pub(super) fn apply(
        &mut self,
        engine: &dyn Engine,
        field: (&str, ColumnId),
        precedence: Precedence,
    ) -> Result<bool> {
        if (self.ceilings.is_empty() && precedence == Precedence::Unmarked)
            || Bug::IndexLosers.is_planted()
        {
            return Ok(true);
        }
        self.contest(engine, &row_key(field), precedence)
    }

    fn contest(&mut self, engine: &dyn Engine, key: &[u8], precedence: Precedence) -> Result<bool> {
        let slot = self.slot(key);
        let ceiling = self.ceilings.get(slot).copied().flatten();
        if !precedence.replaces(ceiling)
            && !precedence.replaces(engine.get(key)?.map(|it| codec::decode(&it)).transpose()?)
        {
            return Ok(false);
        }
        if let Some(mark) = precedence.mark() {
            self.raise(slot, mark);
            codec::with_scratch(|value| {
                codec::encode_into(&mark, value);
                engine.put(key, value);
            });
        } else if ceiling.is_some() {
            engine.delete(key);
        }
        Ok(true)
    }

    fn slot(&self, key: &[u8]) -> usize {
        xxh3_64(key) as usize % self.slots
    }

    fn raise(&mut self, slot: usize, mark: Mark) {
        self.ceilings.resize(self.slots, None);
        self.ceilings[slot] = self.ceilings[slot].max(Some(mark));
    }
}

/// It goes by the entity's key, since an entity that has only removals has no doc id.
fn row_key((entity, column): (&str, ColumnId)) -> KeyBuf {
    let mut key = KeyBuf::from_slice(&TABLE);
    key.extend_from_slice(entity.as_bytes());
    key.extend_from_slice(&column.to_be_bytes());
    key
}
