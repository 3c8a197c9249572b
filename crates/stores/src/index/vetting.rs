//! Finds the indexes that release 0.2.0 may have left without some entities' terms.
//!
//! That release could end a flush within a step of the [overflow](super::overflow), and so lose the
//! rest of the step. Nothing in the rows shows the loss. So an index that has overflowed says, in a
//! row which that release ignores, how far its flushes are known to be sound.

use meridian_model::{Position, codec};
use meridian_storage::engine::Engine;

use super::SavedCounts;
use super::rows::{RowLayout, RowTable, damaged};
use crate::Result;
use crate::engine_store::RowLookup;

fn vetted_key() -> [u8; 13] {
    RowTable::Layout.key(0, 1)
}

/// Call it whenever the counts are written.
pub(super) fn record(engine: &dyn Engine, (_, flushed, overflowed): SavedCounts) {
    if overflowed > Position::ZERO {
        engine.put(&vetted_key(), &codec::encode(&flushed));
    }
}

/// Refuses the rows if any overflow was flushed with no such record.
pub(super) fn check(row: RowLookup<'_>) -> Result<()> {
    let Some(counts) = row(&RowTable::Layout.key(0, 0))? else { return Ok(()) };
    let (_, (_, flushed, overflowed)): (RowLayout, SavedCounts) = codec::decode(&counts)?;
    let vetted = row(&vetted_key())?.map_or(Ok(Position::ZERO), |it| codec::decode(&it))?;
    if flushed.min(overflowed) > vetted {
        return Err(damaged("release 0.2.0 may have lost some entities' terms"));
    }
    Ok(())
}
