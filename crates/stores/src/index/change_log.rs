//! The recent changes again, on disk, so that a restart keeps every position.
//!
//! It is read only when the index is opened. Its keys rise, so a row is written once, and goes once
//! a save has recorded that all of it is settled. One that is partly settled is read whole, which
//! does no harm.
//!
//! ```text
//! row   length   (step  entity  column)*   value*
//! ```
//! A step is how far a record's position is past the one before. The values lie together because
//! they compress better so.

use meridian_model::codec::{self, DecodeError};
use meridian_model::{Position, ValueRef};
use meridian_storage::engine::{Engine, RESERVED};
use meridian_storage::varint;

use super::rows::{ColumnId, DocId, RowTable, damaged};
use crate::StoreError;

/// Large enough that a common value is met many times in one row.
const ROW_BYTES: usize = 256 << 10;

/// One write to one column of one entity.
#[derive(Clone, Copy)]
pub(super) struct ChangeLogRecord<'a> {
    pub(super) position: Position,
    pub(super) entity: DocId,
    pub(super) column: ColumnId,
    pub(super) value: Option<ValueRef<'a>>,
}

/// The row in hand.
#[derive(Default)]
pub(super) struct ChangeLog {
    heads: Vec<u8>,
    values: Vec<u8>,
    /// The position of the last record in it.
    last: Position,
}

/// Rows before this key have no record after `flushed`.
pub(super) fn key_after(flushed: Position) -> [u8; 13] {
    RowTable::ChangeLog.key(0, flushed.next().0)
}

/// Visits each row that has a record after `flushed`, in order.
pub(super) fn replay(
    engine: &dyn Engine,
    flushed: Position,
    is_known: impl Fn(&ChangeLogRecord<'_>) -> bool,
    mut visit: impl FnMut(&[ChangeLogRecord<'_>]),
) -> Result<(), StoreError> {
    for row in engine.range(&key_after(flushed), &[RESERVED]) {
        let row = row?;
        let records = decode(&row.value).ok().filter(|records| records.iter().all(&is_known));
        visit(&records.ok_or_else(|| damaged("a spooled row is malformed"))?);
    }
    Ok(())
}

impl ChangeLog {
    pub(super) fn push(&mut self, engine: &dyn Engine, record: ChangeLogRecord<'_>) {
        // No position is split, so no two rows have the same key.
        if self.buffered_bytes() >= ROW_BYTES && record.position > self.last {
            self.flush(engine);
        }
        let step = record.position.0.wrapping_sub(self.last.0);
        for number in [step, record.entity.into(), record.column.into()] {
            varint::put(number, &mut self.heads);
        }
        codec::encode_into(&record.value, &mut self.values);
        self.last = record.position;
    }

    pub(super) fn flush(&mut self, engine: &dyn Engine) {
        if !self.heads.is_empty() {
            let mut row = Vec::with_capacity(self.buffered_bytes() + size_of::<u64>());
            varint::put_bytes(&self.heads, &mut row);
            row.append(&mut self.values);
            engine.put(&RowTable::ChangeLog.key(0, self.last.0), &row);
            self.heads.clear();
            self.last = Position::ZERO;
        }
    }

    pub(super) fn buffered_bytes(&self) -> usize {
        self.heads.len() + self.values.len()
    }
}

fn decode(mut values: &[u8]) -> Result<Vec<ChangeLogRecord<'_>>, DecodeError> {
    let mut heads = varint::take_bytes(&mut values)?;
    let (mut records, mut position) = (Vec::new(), Position::ZERO);
    while !heads.is_empty() {
        position.0 = position.0.wrapping_add(varint::take(&mut heads)?);
        let mut narrow = || varint::take(&mut heads)?.try_into().or(Err(DecodeError::Malformed));
        let (entity, column, value);
        (entity, column) = (narrow()?, narrow()?);
        (value, values) = postcard::take_from_bytes(values).or(Err(DecodeError::Malformed))?;
        records.push(ChangeLogRecord { position, entity, column, value });
    }
    Ok(records)
}
