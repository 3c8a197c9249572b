//! A durable copy of the recent changes, so that a restart can still answer at every recent
//! position.
//!
//! It is read only at startup. Its keys are append-only: a row is written once, and is discarded
//! once a save records that all its changes are flushed. Replaying a partly flushed row is
//! harmless.
//!
//! ```text
//! row   length   (step  entity  column)*   value*
//! ```
//!
//! A step is the difference from the previous record's position. The values are stored together
//! because they compress better that way.

use meridian_model::codec::{self, DecodeError};
use meridian_model::{Position, ValueRef};
use meridian_storage::engine::{Engine, RESERVED};
use meridian_storage::varint;

use super::rows::{ColumnId, DocId, RowTable, damaged};
use crate::Result;

/// Large enough that a common value occurs many times in one row.
const ROW_BYTES: usize = 256 << 10;

/// One write to one column of one entity.
#[derive(Clone, Copy)]
pub(super) struct LoggedChange<'a> {
    pub(super) position: Position,
    pub(super) entity: DocId,
    pub(super) column: ColumnId,
    pub(super) value: Option<ValueRef<'a>>,
}

/// The row that is being built.
#[derive(Default)]
pub(super) struct ChangeLog {
    heads: Vec<u8>,
    values: Vec<u8>,
    /// The position of the row's last record.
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
    is_known: impl Fn(&LoggedChange<'_>) -> bool,
    mut visit: impl FnMut(&[LoggedChange<'_>]),
) -> Result<()> {
    for row in engine.range(&key_after(flushed), &[RESERVED]) {
        let row = row?;
        let records = decode(&row.value).ok().filter(|records| records.iter().all(&is_known));
        visit(&records.ok_or_else(|| damaged("a row of the change log is malformed"))?);
    }
    Ok(())
}

impl ChangeLog {
    pub(super) fn push(&mut self, engine: &dyn Engine, record: LoggedChange<'_>) {
        // A position is never split between rows, so no two rows have the same key.
        if self.buffered_bytes() >= ROW_BYTES && record.position > self.last {
            self.flush(engine);
        }
        let step = record.position.0.wrapping_sub(self.last.0);
        for number in [step, record.entity, record.column.into()] {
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

fn decode(mut values: &[u8]) -> Result<Vec<LoggedChange<'_>>, DecodeError> {
    let mut heads = varint::take_bytes(&mut values)?;
    let (mut records, mut position) = (Vec::new(), Position::ZERO);
    while !heads.is_empty() {
        position.0 = position.0.wrapping_add(varint::take(&mut heads)?);
        let mut narrow =
            || u32::try_from(varint::take(&mut heads)?).or(Err(DecodeError::Malformed));
        let (entity, column, value) = (narrow()?, narrow()?, codec::take(&mut values)?);
        let entity = DocId::from(entity);
        records.push(LoggedChange { position, entity, column, value });
    }
    Ok(records)
}
