//! The mark of each searchable attribute that has one, so that a write which loses changes no term.
//!
//! Each mark is a row with no history, which only the writer reads. To spare it most of those reads,
//! it keeps a *ceiling* for each hash of an entity and a column: no mark with that hash is greater.
//! So a write that comes in order reads nothing. An index that has no marks has no ceilings either.
//!
//! Reading every mark at a start would take as long as the shard is large. So a coarser table of
//! ceilings is saved instead, and stands for all the marks from before the start.

use meridian_model::{Mark, Precedence, codec};
use meridian_protocol::planted::Bug;
use meridian_storage::engine::{Engine, KeyBuf};
use xxhash_rust::xxh3::xxh3_64;

use super::rows::{ColumnId, RowTable};
use crate::Result;

/// Begins the key of each mark, and is the whole key of the saved ceilings.
const TABLE: [u8; 1] = [RowTable::Marks as u8];
/// With so many, a few marks that are far ahead make few writes read.
const SAVED_CEILINGS: usize = 1_024;

/// By hash, modulo its length. It is empty until it is first raised.
#[derive(Clone, Default)]
struct Ceilings(Vec<Option<Mark>>);

impl Ceilings {
    fn get(&self, hash: u64) -> Option<Mark> {
        self.0[(hash as usize).checked_rem(self.0.len())?]
    }

    /// Returns whether that was needed. An empty table takes on this `length`.
    fn raise(&mut self, hash: u64, mark: Mark, length: usize) -> bool {
        if self.0.is_empty() {
            self.0 = vec![None; length];
        }
        let slot = hash as usize % self.0.len();
        let is_needed = self.0[slot] < Some(mark);
        self.0[slot] = self.0[slot].max(Some(mark));
        is_needed
    }
}

pub(super) struct ColumnMarks {
    before_start: Ceilings,
    since_start: Ceilings,
    /// The length that `since_start` is to have.
    slots: usize,
    /// Of all the marks, for the next start.
    coarse: Ceilings,
    is_coarse_written: bool,
}

impl ColumnMarks {
    pub(super) fn open(engine: &dyn Engine, memory: usize) -> Result<Self> {
        let saved = engine.get(&TABLE)?.map(|row| codec::decode(&row)).transpose()?;
        let coarse = Ceilings(saved.unwrap_or_default());
        let (since_start, slots) = (Ceilings::default(), (memory / size_of::<Mark>()).max(1));
        Ok(Self {
            before_start: coarse.clone(),
            since_start,
            slots,
            coarse,
            is_coarse_written: true,
        })
    }

    /// Call it before the engine is sealed.
    pub(super) fn flush(&mut self, engine: &dyn Engine) {
        if !std::mem::replace(&mut self.is_coarse_written, true) {
            engine.put(&TABLE, &codec::encode(&self.coarse.0));
        }
    }

    /// Applies a write's precedence to one column of an entity, and returns whether the write won.
    #[inline]
    pub(super) fn apply(
        &mut self,
        engine: &dyn Engine,
        field: (&str, ColumnId),
        precedence: Precedence,
    ) -> Result<bool> {
        if (self.coarse.0.is_empty() && precedence == Precedence::Unmarked)
            || Bug::IndexLosers.is_planted()
        {
            return Ok(true);
        }
        self.contest(engine, &row_key(field), precedence)
    }

    fn contest(&mut self, engine: &dyn Engine, key: &[u8], precedence: Precedence) -> Result<bool> {
        let hash = xxh3_64(key);
        let ceiling = self.since_start.get(hash).max(self.before_start.get(hash));
        if !precedence.replaces(ceiling)
            && !precedence.replaces(engine.get(key)?.map(|it| codec::decode(&it)).transpose()?)
        {
            return Ok(false);
        }
        if let Some(mark) = precedence.mark() {
            self.since_start.raise(hash, mark, self.slots);
            self.is_coarse_written &= !self.coarse.raise(hash, mark, SAVED_CEILINGS);
            codec::with_scratch(|value| {
                codec::encode_into(&mark, value);
                engine.put(key, value);
            });
        } else if ceiling.is_some() {
            engine.delete(key);
        }
        Ok(true)
    }
}

/// It goes by the entity's key, since an entity that has only removals has no doc id.
fn row_key((entity, column): (&str, ColumnId)) -> KeyBuf {
    let mut key = KeyBuf::from_slice(&TABLE);
    key.extend_from_slice(entity.as_bytes());
    key.extend_from_slice(&column.to_be_bytes());
    key
}
