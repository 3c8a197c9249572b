//! This copy's dictionary of attribute names, and their string compression tables.
//!
//! The first names that a copy sees are numbered, and are its *columns*. Once a column has had
//! enough strings, [`Symbols`] are trained on them. Neither ever changes, and each is written to
//! the engine before any row that relies on it, so saves and checkpoints include them. Copies may
//! have different dictionaries; no answer depends on that.

use std::sync::OnceLock;

use indexmap::IndexMap;
use meridian_model::codec::{self, DecodeError};
use meridian_model::{Changes, Name, ValueRef};
use meridian_storage::engine::Engine;

use super::ShortVec;
use super::row::{self, AttributeRef, CellEncoding, RawCell};
use super::symbols::{SymbolEncoder, Symbols};
use crate::{Result, Tuning};

/// Later names are stored inline in every cell.
pub(super) const COLUMNS: usize = 127;

/// The size of a column's training sample, and the most that is taken from one string.
const TRAINING_BYTES: usize = 16 << 10;
const SAMPLE_BYTES: usize = 512;

/// Writes are compressed in groups of about this size, which fit in the L1 cache.
const GROUP_BYTES: usize = 4 << 10;

/// The readers' side, which takes no lock.
pub(super) struct KvColumns([OnceLock<KvColumn>; COLUMNS]);

struct KvColumn {
    name: Name,
    symbols: OnceLock<Box<Symbols>>,
}

/// A column's row: its name, and its symbols if it has them.
pub(crate) type EncodedColumn<'a> = (&'a str, Option<Vec<u64>>);

/// The writer's side.
pub(super) struct ColumnTrainer {
    /// By column number.
    samples: IndexMap<Name, TrainingSamples, foldhash::fast::RandomState>,
    enough_bytes: usize,
}

/// The encoded cells of consecutive writes.
pub(super) struct CellBuffer {
    bytes: Vec<u8>,
    /// Where each write's cells end.
    ends: Vec<usize>,
}

impl CellBuffer {
    /// Yields each write's cells.
    pub(super) fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let starts = std::iter::once(&0).chain(&self.ends);
        starts.zip(&self.ends).map(|(start, end)| &self.bytes[*start..*end])
    }
}

/// A change that is waiting for its string to be compressed.
struct PendingCell<'a> {
    attribute: AttributeRef<'a>,
    value: Option<ValueRef<'a>>,
    /// The string has been given to the encoder.
    is_compressed: bool,
}

impl PendingCell<'_> {
    #[inline]
    fn write<'a>(self, codes: &mut impl Iterator<Item = &'a [u8]>, into: &mut Vec<u8>) {
        let codes = if self.is_compressed { codes.next() } else { None };
        match (self.attribute, codes, self.value) {
            (AttributeRef::Column(nth), Some(codes), Some(text)) if codes.len() <= text.size() => {
                row::put_compressed_cell(nth, codes, into);
            }
            _ => row::put_cell(self.attribute, self.value, into),
        }
    }
}

#[derive(Default)]
struct TrainingSamples {
    texts: Vec<Vec<u8>>,
    bytes: usize,
}

pub(super) fn open(engine: &dyn Engine, tuning: &Tuning) -> Result<(KvColumns, ColumnTrainer)> {
    let columns = KvColumns(std::array::from_fn(|_| OnceLock::new()));
    let enough_bytes = TRAINING_BYTES.min(tuning.table_bytes / 16);
    let mut trainer = ColumnTrainer { samples: IndexMap::default(), enough_bytes };
    for (number, slot) in (0..).zip(&columns.0) {
        let Some(row) = engine.get(&row::column_key(number))? else { break };
        let (name, symbols): EncodedColumn = codec::decode(&row)?;
        if trainer.samples.insert(name.into(), TrainingSamples::default()).is_some() {
            return Err(DecodeError::Malformed.into());
        }
        let symbols = symbols.map_or_else(OnceLock::new, |it| Box::new(Symbols::new(&it)).into());
        slot.get_or_init(|| KvColumn { name: name.into(), symbols });
    }
    Ok((columns, trainer))
}

impl KvColumns {
    fn column(&self, number: u8) -> Result<&KvColumn, DecodeError> {
        self.0.get(usize::from(number)).and_then(OnceLock::get).ok_or(DecodeError::Malformed)
    }

    pub(super) fn name<'a>(&'a self, attribute: AttributeRef<'a>) -> Result<&'a str, DecodeError> {
        match attribute {
            AttributeRef::Column(number) => Ok(&self.column(number)?.name),
            AttributeRef::Inline(name) => str::from_utf8(name).map_err(|_| DecodeError::Malformed),
        }
    }

    pub(super) fn value<'a>(
        &self,
        cell: &RawCell<'a>,
        buffer: &'a mut Vec<u8>,
    ) -> Result<Option<ValueRef<'a>>, DecodeError> {
        match (cell.form, cell.attribute) {
            (CellEncoding::Removal, _) => Ok(None),
            (CellEncoding::Plain, _) => codec::decode(cell.value).map(Some),
            (CellEncoding::Compressed, AttributeRef::Column(number)) => {
                let symbols = self.column(number)?.symbols.get().ok_or(DecodeError::Malformed)?;
                let text = str::from_utf8(symbols.unpack(cell.value, buffer)?);
                Ok(Some(ValueRef::String(text.map_err(|_| DecodeError::Malformed)?)))
            }
            (CellEncoding::Compressed, AttributeRef::Inline(_)) => Err(DecodeError::Malformed),
        }
    }
}

impl ColumnTrainer {
    /// Encodes each change of each of `writes` as a cell.
    pub(super) fn cells<'a>(
        &mut self,
        (engine, columns): (&dyn Engine, &KvColumns),
        writes: impl Iterator<Item = &'a Changes> + Clone,
    ) -> CellBuffer {
        let sizes = writes.clone().map(|changes| changes.as_bytes().len());
        let (count, bytes) = sizes.fold((0, 0), |(count, bytes), size| (count + 1, bytes + size));
        let mut cells =
            CellBuffer { bytes: Vec::with_capacity(bytes), ends: Vec::with_capacity(count) };
        let mut encoder = SymbolEncoder::with_capacity(bytes.min(GROUP_BYTES));
        let mut pending = Vec::with_capacity(bytes.min(GROUP_BYTES) / 16);
        let (mut writes, mut counts) = (writes.peekable(), ShortVec::new());
        while writes.peek().is_some() {
            let mut taken = 0;
            while taken < GROUP_BYTES
                && let Some(changes) = writes.next()
            {
                let before = pending.len();
                for change in changes.iter() {
                    pending.push(self.take(engine, columns, change, &mut encoder));
                }
                counts.push(pending.len() - before);
                taken += changes.as_bytes().len();
            }
            let (mut codes, mut changes) = (encoder.pack(), pending.drain(..));
            for count in counts.drain(..) {
                changes.by_ref().take(count).for_each(|it| it.write(&mut codes, &mut cells.bytes));
                cells.ends.push(cells.bytes.len());
            }
            drop(codes);
            encoder.clear();
        }
        cells
    }

    /// Numbers the change's name, and either gives its string to `encoder` or samples it for
    /// training.
    #[inline]
    fn take<'a, 'b>(
        &mut self,
        engine: &dyn Engine,
        columns: &'b KvColumns,
        (name, value): (&'a str, Option<ValueRef<'a>>),
        encoder: &mut SymbolEncoder<'b>,
    ) -> PendingCell<'a> {
        let Some(number) = self.number(engine, columns, name) else {
            let attribute = AttributeRef::Inline(name.as_bytes());
            return PendingCell { attribute, value, is_compressed: false };
        };
        let (column, mut is_compressed) = (columns.column(number).expect("it has a number"), false);
        if let Some(ValueRef::String(text)) = value {
            match column.symbols.get() {
                Some(symbols) => {
                    encoder.add(symbols, text.as_bytes());
                    is_compressed = true;
                }
                None => self.sample(engine, number, column, text),
            }
        }
        PendingCell { attribute: AttributeRef::Column(number), value, is_compressed }
    }

    #[inline]
    fn number(&mut self, engine: &dyn Engine, columns: &KvColumns, name: &str) -> Option<u8> {
        if let Some(number) = self.samples.get_index_of(name) {
            return Some(number as u8);
        }
        let number = self.samples.len();
        let slot = columns.0.get(number)?;
        slot.get_or_init(|| KvColumn { name: name.into(), symbols: OnceLock::new() });
        engine.put(&row::column_key(number as u8), &codec::encode::<EncodedColumn>(&(name, None)));
        self.samples.insert(name.into(), TrainingSamples::default());
        Some(number as u8)
    }

    fn sample(&mut self, engine: &dyn Engine, number: u8, column: &KvColumn, text: &str) {
        let samples = &mut self.samples[usize::from(number)];
        if Symbols::is_sample(text) {
            let text = &text.as_bytes()[..text.len().min(SAMPLE_BYTES)];
            samples.bytes += text.len();
            samples.texts.push(text.to_vec());
        }
        if samples.bytes >= self.enough_bytes {
            let found = Symbols::train(&std::mem::take(samples).texts);
            column.symbols.get_or_init(|| Symbols::new(&found).into());
            let stored: EncodedColumn = (&column.name, Some(found));
            engine.put(&row::column_key(number), &codec::encode(&stored));
        }
    }
}
