//! Splits the writes of one row group into columns, in one pass over their bytes, and writes those.

use std::num::Wrapping;

use bytes::Bytes;
use meridian_model::{Changes, Precedence, ValueRef, codec};
use parquet::data_type::{BoolType, ByteArray, ByteArrayType, DataType, DoubleType, Int64Type};
use parquet::errors::Result;
use parquet::file::metadata::RowGroupMetaDataPtr;
use xxhash_rust::xxh3::xxh3_64;
use zstd::bulk::Compressor;

use super::columns::{
    COLUMNS, FileWriter, Leaf, NO_CHANGES, NULL_VALUE, OTHER_TYPE, PRESENT, Provenance,
};
use super::names::{AttributeBits, AttributeMask};
use super::object::WritesChecksum;
use super::pages::{ByteArrays, ChunkWriter, Dictionary, Levels};
use super::write_buffer::BufferedWrite;

/// A guess, to size the columns by.
const CHANGE_BYTES: usize = 32;

#[derive(Default)]
pub(super) struct RowGroupBuilder<'a> {
    rows: &'a [BufferedWrite<'a>],
    pub(super) checksum: WritesChecksum,
    /// For each row, the attributes that it touches.
    pub(super) touched: Vec<AttributeMask>,
    /// These two have an element for each change, and one for a write with no changes.
    repetition: Vec<u8>,
    entries: Vec<MapEntry>,
    attributes: Dictionary<'a>,
    /// By index in that dictionary.
    bits: Vec<AttributeMask>,
    strings: ByteArrays,
    integers: Vec<i64>,
    floats: Vec<f64>,
    booleans: Vec<bool>,
    bytes: ByteArrays,
    /// The definition levels of each row's time and origin, and of its id.
    has_time: Vec<u8>,
    has_id: Vec<u8>,
    times: Vec<i64>,
    origins: Dictionary<'a>,
    clients: ByteArrays,
    sequences: Vec<i64>,
    /// For each row.
    precedences: Vec<Precedence>,
}

/// One entry of a row's `changes` map.
#[derive(Clone, Copy)]
enum MapEntry {
    /// Stands for an empty map.
    Absent,
    Null,
    ValueIn(Leaf),
}

impl<'a> RowGroupBuilder<'a> {
    /// The rows must be sorted.
    pub(super) fn of(rows: &'a [BufferedWrite<'a>], names: &mut AttributeBits) -> Self {
        // The rows are scattered in memory. Touching them first overlaps their cache misses.
        let lines = rows.iter().flat_map(|write| write.0.iter().step_by(64).chain(write.0.last()));
        std::hint::black_box(lines.fold(0, |sum, byte| sum ^ byte));
        let bytes: usize = rows.iter().map(|write| write.0.len()).sum();
        let mut columns = Self {
            rows,
            touched: Vec::with_capacity(rows.len()),
            repetition: Vec::with_capacity(bytes / CHANGE_BYTES),
            entries: Vec::with_capacity(bytes / CHANGE_BYTES),
            strings: ByteArrays::with_capacity(bytes / CHANGE_BYTES, bytes),
            has_time: Vec::with_capacity(rows.len()),
            has_id: Vec::with_capacity(rows.len()),
            times: Vec::with_capacity(rows.len()),
            sequences: Vec::with_capacity(rows.len()),
            ..Self::default()
        };
        for write in rows {
            columns.push_provenance(write.provenance());
            columns.push_changes(*write, names);
        }
        columns
    }

    fn push_provenance(&mut self, provenance: Option<Provenance<'a>>) {
        self.has_time.push(provenance.is_some().into());
        self.has_id.push(provenance.is_some_and(|it| it.id.is_some()).into());
        let Some(Provenance { time, origin, id }) = provenance else { return };
        self.times.push(time.as_micros().cast_signed());
        self.origins.push(origin);
        if let Some((client, sequence)) = id {
            self.clients.push(client.as_bytes());
            self.sequences.push(sequence.cast_signed());
        }
    }

    fn push_changes(&mut self, write: BufferedWrite<'a>, names: &mut AttributeBits) {
        let mut touched =
            if write.removed() { AttributeMask::REMOVAL } else { AttributeMask::NOTHING };
        let (changes, first, mut length) = (write.changes(), self.entries.len(), 0);
        let (precedence, unmarked) = Precedence::split(changes);
        self.precedences.push(precedence);
        for change @ (attribute, value) in Changes::unpack(changes) {
            length += codec::encoded_len(&change);
            let index = self.attributes.push(attribute);
            if index == self.bits.len() {
                self.bits.push(names.learn(attribute));
            }
            touched.add(self.bits[index]);
            self.repetition.push((self.entries.len() > first).into());
            self.entries.push(value.map(Leaf::of).map_or(MapEntry::Null, MapEntry::ValueIn));
            match value {
                Some(ValueRef::String(text)) => self.strings.push(text.as_bytes()),
                Some(ValueRef::Integer(number)) => self.integers.push(number),
                Some(ValueRef::Float(number)) => self.floats.push(number),
                Some(ValueRef::Boolean(flag)) => self.booleans.push(flag),
                Some(ValueRef::Bytes(bytes)) => self.bytes.push(bytes),
                None => {}
            }
        }
        if self.entries.len() == first {
            self.repetition.push(0);
            self.entries.push(MapEntry::Absent);
        }
        self.touched.push(touched);
        // The checksum is of the changes as they are encoded when read back. That is the shortest
        // encoding, so any of the same length is the same.
        let is_shortest = length == unmarked.len() && precedence.has_header_of(changes);
        self.checksum += Wrapping(if is_shortest {
            xxh3_64(write.0)
        } else {
            let shortest = Changes::from_iter(Changes::unpack(changes)).with_precedence(precedence);
            xxh3_64(&[&write.0[..write.0.len() - changes.len()], shortest.as_bytes()].concat())
        });
    }

    pub(super) fn write(
        self,
        file: &mut FileWriter,
        compressor: &mut Compressor<'static>,
    ) -> Result<RowGroupMetaDataPtr> {
        let has_mark_columns = file.schema_descr().num_columns() == COLUMNS;
        let (rows, flat) = (self.rows.iter().copied(), |levels| Levels::default().then(levels, 1));
        let mut out = ChunkWriter { group: file.next_row_group()?, rows: rows.len(), compressor };
        // The library takes keys as reference-counted slices, so they need one owner.
        let keys = Vec::from_iter(rows.clone().map(BufferedWrite::entity));
        let mut owner = Bytes::from(keys.concat());
        let keys =
            Vec::from_iter(keys.iter().map(|key| ByteArray::from(owner.split_to(key.len()))));
        let positions = Vec::from_iter(rows.clone().map(|row| row.position().0.cast_signed()));
        let removed = Vec::from_iter(rows.map(BufferedWrite::removed));
        by_library::<ByteArrayType>(&mut out, &keys, [None; 2])?;
        by_library::<Int64Type>(&mut out, &positions, [None; 2])?;
        by_library::<BoolType>(&mut out, &removed, [None; 2])?;

        let repetition = flat(&self.repetition);
        let levels = |leaf| self.levels(&repetition, leaf);
        out.indexes(Leaf::Attribute, levels(Leaf::Attribute), &self.attributes)?;
        out.arrays(Leaf::String, levels(Leaf::String), &self.strings)?;
        self.scalars::<Int64Type>(&mut out, (Leaf::Integer, &repetition), &self.integers)?;
        self.scalars::<DoubleType>(&mut out, (Leaf::Float, &repetition), &self.floats)?;
        self.scalars::<BoolType>(&mut out, (Leaf::Boolean, &repetition), &self.booleans)?;
        out.arrays(Leaf::Bytes, levels(Leaf::Bytes), &self.bytes)?;

        by_library::<Int64Type>(&mut out, &self.times, [Some(&self.has_time), None])?;
        out.indexes(Leaf::Origin, flat(&self.has_time), &self.origins)?;
        out.arrays(Leaf::Client, flat(&self.has_id), &self.clients)?;
        by_library::<Int64Type>(&mut out, &self.sequences, [Some(&self.has_id), None])?;
        if has_mark_columns {
            self.marks(&mut out, Leaf::AsOf)?;
            self.marks(&mut out, Leaf::SetAsOf)?;
        }
        out.group.close()
    }

    /// Writes the marks of the writes that may lose, or else of the others.
    fn marks(&self, out: &mut ChunkWriter<'_>, leaf: Leaf) -> Result<()> {
        let own = |it: &Precedence| it.mark().filter(|_| it.may_lose() == (leaf == Leaf::AsOf));
        let marks = self.precedences.iter().map(own);
        let levels = Vec::from_iter(marks.clone().map(|mark| u8::from(mark.is_some())));
        let marks = Vec::from_iter(marks.flatten().map(|mark| mark.get().cast_signed()));
        if marks.is_empty() {
            return out.nulls(leaf, Levels::default().then(&levels, 1));
        }
        by_library::<Int64Type>(out, &marks, [Some(&levels), None])
    }

    /// Writes one of the map's columns of numbers or booleans.
    fn scalars<T: DataType>(
        &self,
        out: &mut ChunkWriter<'_>,
        (leaf, repetition): (Leaf, &Levels),
        values: &[T::T],
    ) -> Result<()> {
        if values.is_empty() {
            return out.nulls(leaf, self.levels(repetition, leaf));
        }
        by_library::<T>(out, values, [Some(&self.definition_levels(leaf)), Some(&self.repetition)])
    }

    /// Of a column in the map.
    fn levels(&self, repetition: &Levels, leaf: Leaf) -> Levels {
        repetition.clone().then(&self.definition_levels(leaf), leaf.column().max_def_level())
    }

    fn definition_levels(&self, leaf: Leaf) -> Vec<u8> {
        let max = leaf.column().max_def_level();
        let level = |entry: &MapEntry| match *entry {
            MapEntry::Absent => NO_CHANGES,
            MapEntry::Null => NULL_VALUE,
            MapEntry::ValueIn(column) if column == leaf => PRESENT,
            MapEntry::ValueIn(_) => OTHER_TYPE,
        };
        self.entries.iter().map(|entry| level(entry).min(max) as u8).collect()
    }
}

/// Has the library write the next column, given its definition levels and its repetition levels.
fn by_library<T: DataType>(
    out: &mut ChunkWriter<'_>,
    values: &[T::T],
    levels: [Option<&[u8]>; 2],
) -> Result<()> {
    let widen = |levels: &[u8]| Vec::from_iter(levels.iter().copied().map(i16::from));
    let [definition, repetition] = levels.map(|levels| levels.map(widen));
    let mut column = out.group.next_column()?.expect("the schema has every leaf");
    column.typed::<T>().write_batch(values, definition.as_deref(), repetition.as_deref())?;
    column.close()
}

#[cfg(test)]
mod tests {
    use meridian_model::{Date, Mark, Position, Value, Write};
    use rand::{RngExt, SeedableRng};
    use rand_pcg::Pcg64Mcg;

    use super::*;
    use crate::archive::columns::{ColumnChunks, file_writer};
    use crate::archive::pages::compressor;
    use crate::archive::write_buffer::{SpareSegments, WriteBuffer};

    /// The rows as the library reads them, and the checksum that they were written with.
    fn round_trip(writes: &WriteBuffer) -> (WriteBuffer, WritesChecksum) {
        let (rows, mut file) = (Vec::from_iter(writes.sorted()), file_writer(true).unwrap());
        let builder = RowGroupBuilder::of(&rows, &mut AttributeBits::default());
        let checksum = builder.checksum;
        let group = builder.write(&mut file, &mut compressor()).unwrap();
        let bytes = Bytes::from(file.into_inner().unwrap());
        let columns = std::array::from_fn(|nth| {
            let (start, length) = group.column(nth).byte_range();
            bytes.slice(start as usize..(start + length) as usize)
        });
        let mut read = WriteBuffer::default();
        ColumnChunks { rows: rows.len(), columns }
            .scan("", None, |row| _ = read.push(row))
            .unwrap();
        (read, checksum)
    }

    /// With little `variety`, the levels have long runs and most columns are empty.
    fn changes(rng: &mut Pcg64Mcg, variety: f64, names: u32) -> Changes {
        let (first, count) = (rng.random_range(0..names), rng.random_range(0..=names.min(12)));
        let value = |_| match if rng.random_bool(variety) { rng.random_range(1..7) } else { 0 } {
            0 => Some("é".repeat(rng.random_range(0..20)).into()),
            1 => Some("x".repeat(1 << rng.random_range(0..15)).into()),
            2 => Some(rng.random::<i64>().into()),
            3 => Some(rng.random::<f64>().into()),
            4 => Some(rng.random::<bool>().into()),
            5 => Some(Value::Bytes(vec![0xff; rng.random_range(0..200)].into())),
            _ => None,
        };
        let values = Vec::from_iter((0..count).map(value));
        let values = values.iter().map(|value| value.as_ref().map(Value::as_ref));
        (first..).map(|nth| format!("name{nth}")).zip(values).collect()
    }

    #[test]
    fn the_library_reads_back_whatever_was_written() {
        for seed in 0..300 {
            let (rng, mut writes) = (&mut Pcg64Mcg::seed_from_u64(seed), WriteBuffer::default());
            let variety = [0.0, 0.02, 0.5, 1.0][seed as usize % 4];
            let (names, rows) = ([1, 2, 9, 300, 5_000][seed as usize % 5], 2 << (seed % 9));
            for nth in 1..=rng.random_range(1..=rows) {
                let client = "c".repeat(rng.random_range(1..30));
                let id = (!rng.random_bool(variety)).then_some((&*client, nth));
                let (time, origin) =
                    (Date::from_micros(nth), ["east", "west"][nth as usize / 20 % 2]);
                let provenance =
                    (!rng.random_bool(variety)).then_some(Provenance { time, origin, id });
                let (entity, removed) =
                    (format!("e{:03}", nth / 2).into(), rng.random_bool(variety));
                let mark = Mark::new(Mark::MAX >> (nth % 53)).filter(|_| rng.random_bool(variety));
                let precedence = match mark {
                    Some(mark) if nth % 3 > 0 => Precedence::Yields(mark),
                    mark => Precedence::overriding(mark),
                };
                let changes = changes(rng, variety, names).with_precedence(precedence);
                let write = Write { entity, removed, changes };
                let row = [(Position(nth), provenance, &write)];
                writes.extend(row.into_iter(), &mut SpareSegments::default());
            }
            let (read, checksum) = round_trip(&writes);
            assert!(read.sorted().map(|it| it.0).eq(writes.sorted().map(|it| it.0)), "seed {seed}");
            assert_eq!(checksum, read.sorted().map(|it| Wrapping(xxh3_64(it.0))).sum());
        }
    }

    #[test]
    fn padded_or_malformed_changes_have_the_checksum_of_what_is_read_back() {
        for bytes in [&b"\x81\x00a\x01\x00\x01b"[..], b"\x01a\x00\x01b\x01\x00\x01\xff"] {
            let changes = Changes::from_logged_bytes(bytes.into());
            let (write, mut writes) =
                (Write { entity: "e".into(), removed: false, changes }, WriteBuffer::default());
            writes.extend([(Position(1), None, &write)].into_iter(), &mut SpareSegments::default());
            let (read, checksum) = round_trip(&writes);
            assert!(read.text_bytes() < writes.text_bytes());
            assert_eq!(round_trip(&read).1, checksum);
        }
    }
}
