//! The Parquet schema, the writer's settings, and the decoding of row groups.
//!
//! The schema is a public interface, for those who read the objects with their own tools.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use meridian_model::{Changes, Date, Mark, Position, Precedence, ValueRef, Write};
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::{BoolType, ByteArray, ByteArrayType, DataType, DoubleType, Int64Type};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ColumnChunkMetaData, SortingColumn};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::{ColumnDescPtr, SchemaDescriptor, Type};
use serde::{Deserialize, Serialize};

/// A row is one write to one entity. In `changes`, a null value removes its attribute; any other
/// has exactly one field set. A row has at most one of `as_of` and `set_as_of`.
/// Objects of version 6 end with `changes`, and those of version 7 with `id`.
const MESSAGE: &str = "
    message write {
        required binary entity (STRING);
        required int64 position;
        required boolean removed;
        required group changes (MAP) {
            repeated group key_value {
                required binary key (STRING);
                optional group value {
                    optional binary as_string (STRING);
                    optional int64 as_integer;
                    optional double as_float;
                    optional boolean as_boolean;
                    optional binary as_bytes;
                }
            }
        }
        optional int64 time (TIMESTAMP(MICROS,true));
        optional binary origin (STRING);
        optional group id {
            required binary client (STRING);
            required int64 sequence (INTEGER(64,false));
        }
        optional int64 as_of;
        optional int64 set_as_of;
    }";

static SCHEMA: LazyLock<SchemaDescriptor> = LazyLock::new(|| {
    SchemaDescriptor::new(parse_message_type(MESSAGE).expect("the schema parses").into())
});

/// The leaves of the write itself, then those of its [`Provenance`], and then those of its mark.
pub(super) const WRITE_COLUMNS: usize = 9;
pub(super) const PROVENANCE_COLUMNS: usize = 4;
pub(super) const MARK_COLUMNS: usize = 2;
pub(super) const COLUMNS: usize = WRITE_COLUMNS + PROVENANCE_COLUMNS + MARK_COLUMNS;

/// The schema's leaves, in order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Leaf {
    Entity,
    Position,
    Removed,
    Attribute,
    String,
    Integer,
    Float,
    Boolean,
    Bytes,
    Time,
    Origin,
    Client,
    Sequence,
    AsOf,
    SetAsOf,
}

impl Leaf {
    pub(super) fn of(value: ValueRef<'_>) -> Self {
        match value {
            ValueRef::String(_) => Self::String,
            ValueRef::Integer(_) => Self::Integer,
            ValueRef::Float(_) => Self::Float,
            ValueRef::Boolean(_) => Self::Boolean,
            ValueRef::Bytes(_) => Self::Bytes,
        }
    }

    pub(super) fn column(self) -> ColumnDescPtr {
        SCHEMA.column(self as usize)
    }

    /// Part of the format: our reader takes the codec from here, and never parses the footer. The
    /// other columns are compact once encoded.
    pub(super) fn compression(self) -> Compression {
        match self {
            Self::String | Self::Bytes | Self::Client => Compression::ZSTD(ZstdLevel::default()),
            _ => Compression::UNCOMPRESSED,
        }
    }
}

/// Parquet's definition levels for the fields of a value.
pub(super) const NO_CHANGES: i16 = 0;
pub(super) const NULL_VALUE: i16 = 1;
pub(super) const OTHER_TYPE: i16 = 2;
pub(super) const PRESENT: i16 = 3;

pub(super) type FileWriter = SerializedFileWriter<Vec<u8>>;

/// Its settings are for the columns that [`super::pages`] leaves to the library. Without
/// `has_mark_columns`, its schema is that of version 7.
pub(super) fn file_writer(has_mark_columns: bool) -> Result<FileWriter> {
    let mut properties = WriterProperties::builder()
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true)
        .set_dictionary_enabled(false)
        .set_encoding(Encoding::PLAIN)
        .set_column_encoding(Leaf::Entity.column().path().clone(), Encoding::DELTA_BYTE_ARRAY);
    for leaf in
        [Leaf::Position, Leaf::Integer, Leaf::Time, Leaf::Sequence, Leaf::AsOf, Leaf::SetAsOf]
    {
        let path = leaf.column().path().clone();
        properties = properties.set_column_encoding(path, Encoding::DELTA_BINARY_PACKED);
    }
    // Statistics on the sort key and the time let other readers skip row groups.
    let mut sorted = Vec::new();
    let time = Leaf::Time.column().path().clone();
    properties = properties.set_column_statistics_enabled(time, EnabledStatistics::Chunk);
    for leaf in [Leaf::Entity, Leaf::Position] {
        let path = leaf.column().path().clone();
        properties = properties.set_column_statistics_enabled(path, EnabledStatistics::Chunk);
        let column_idx = leaf as i32;
        sorted.push(SortingColumn { column_idx, descending: false, nulls_first: false });
    }
    let properties = properties.set_sorting_columns(Some(sorted));
    let (root, left_out) = (SCHEMA.root_schema(), if has_mark_columns { 0 } else { MARK_COLUMNS });
    let fields = root.get_fields()[..root.get_fields().len() - left_out].to_vec();
    let schema = Type::group_type_builder(root.name()).with_fields(fields).build()?;
    FileWriter::new(Vec::new(), schema.into(), properties.build().into())
}

/// One row group as it is stored: the bytes of each column, or none if its object lacks that.
pub(super) struct ColumnChunks {
    pub(super) rows: usize,
    pub(super) columns: [Bytes; COLUMNS],
}

/// Some rows of one column.
#[derive(Default)]
struct DecodedColumn<T> {
    values: Vec<T>,
    definition: Vec<i16>,
    repetition: Vec<i16>,
}

/// When a write was merged, and where it came from.
///
/// An entry with no time has none of this, since a copy may have saved it without its origin and id,
/// and all copies must give the same answers.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Provenance<'a> {
    pub(super) time: Date,
    /// The region's name.
    pub(super) origin: &'a str,
    /// The request's client and sequence.
    pub(super) id: Option<(&'a str, u64)>,
}

/// A borrowed write.
#[derive(Clone, Copy)]
pub(super) struct ArchiveRow<'a> {
    pub(super) position: Position,
    pub(super) provenance: Option<Provenance<'a>>,
    pub(super) entity: &'a str,
    pub(super) removed: bool,
    pub(super) precedence: Precedence,
    pub(super) changes: &'a [(&'a str, Option<ValueRef<'a>>)],
}

impl ArchiveRow<'_> {
    /// See [`Write::is_erasure`].
    pub(super) fn is_erasure(self) -> bool {
        self.removed
            && self.changes.iter().any(|(name, _)| *name == meridian_model::erasure::MARKER)
    }

    pub(super) fn to_write(self) -> Write {
        let changes =
            Changes::from_iter(self.changes.iter().copied()).with_precedence(self.precedence);
        Write { entity: self.entity.into(), removed: self.removed, changes }
    }
}

impl ColumnChunks {
    /// The row groups of a whole object, found by its footer, which is the same in every version.
    #[cfg(feature = "s3")]
    pub(super) fn of_object(bytes: &Bytes) -> Result<Vec<Self>> {
        use parquet::file::metadata::{ParquetMetaDataReader, RowGroupMetaData};
        use parquet::file::reader::ChunkReader;

        let split = |group: &RowGroupMetaData| {
            let mut columns: [Bytes; COLUMNS] = Default::default();
            for (column, metadata) in columns.iter_mut().zip(group.columns()) {
                let (start, length) = metadata.byte_range();
                *column = bytes.get_bytes(start, length as usize)?;
            }
            Ok(Self { rows: group.num_rows() as usize, columns })
        };
        ParquetMetaDataReader::new()
            .parse_and_finish(bytes)?
            .row_groups()
            .iter()
            .map(split)
            .collect()
    }

    /// Visits the rows of the entities from `first` up to, but not including, `end`.
    pub(super) fn scan(
        &self,
        first: &str,
        end: Option<&str>,
        mut visit: impl FnMut(ArchiveRow<'_>),
    ) -> Result<()> {
        let entities = self.read::<ByteArrayType>(Leaf::Entity, 0..self.rows)?.values;
        let index_of =
            |key: &str| entities.partition_point(|entity| entity.data() < key.as_bytes());
        let rows = index_of(first)..end.map_or(entities.len(), index_of);
        let positions = self.read::<Int64Type>(Leaf::Position, rows.clone())?.values;
        let removed = self.read::<BoolType>(Leaf::Removed, rows.clone())?.values;
        let attributes = self.read::<ByteArrayType>(Leaf::Attribute, rows.clone())?;
        let values = self.values(rows.clone())?;
        let provenances = self.provenances(rows.clone())?;
        let mut precedences = self.precedences(rows.clone())?.into_iter();

        let mut names = attributes.values.iter().map(ByteArray::as_utf8);
        let mut values = values.in_order()?.into_iter().zip(&attributes.definition);
        let lengths = attributes.repetition.chunk_by(|_, next| *next > 0).map(<[i16]>::len);
        let (mut changes, mut provenances) = (Vec::new(), provenances.in_order()?.into_iter());
        for (((row, position), removed), length) in rows.zip(positions).zip(removed).zip(lengths) {
            changes.clear();
            let own = values.by_ref().take(length).filter(|(_, level)| **level != NO_CHANGES);
            for ((value, _), name) in own.zip(&mut names) {
                changes.push((name?, value));
            }
            let (position, entity) = (Position(position.cast_unsigned()), entities[row].as_utf8()?);
            let provenance = provenances.next().flatten();
            let precedence = precedences.next().unwrap_or_default();
            visit(ArchiveRow {
                position,
                provenance,
                entity,
                removed,
                precedence,
                changes: &changes,
            });
        }
        Ok(())
    }

    fn values(&self, rows: Range<usize>) -> Result<ValueColumns> {
        let strings = self.read::<ByteArrayType>(Leaf::String, rows.clone())?;
        let rows = if strings.definition.contains(&OTHER_TYPE) { rows } else { 0..0 };
        Ok(ValueColumns {
            strings,
            integers: self.read::<Int64Type>(Leaf::Integer, rows.clone())?,
            floats: self.read::<DoubleType>(Leaf::Float, rows.clone())?,
            booleans: self.read::<BoolType>(Leaf::Boolean, rows.clone())?,
            bytes: self.read::<ByteArrayType>(Leaf::Bytes, rows)?,
        })
    }

    fn provenances(&self, rows: Range<usize>) -> Result<ProvenanceColumns> {
        let rows = if self.columns[Leaf::Time as usize].is_empty() { 0..0 } else { rows };
        Ok(ProvenanceColumns {
            times: self.read::<Int64Type>(Leaf::Time, rows.clone())?,
            origins: self.read::<ByteArrayType>(Leaf::Origin, rows.clone())?,
            clients: self.read::<ByteArrayType>(Leaf::Client, rows.clone())?,
            sequences: self.read::<Int64Type>(Leaf::Sequence, rows)?,
        })
    }

    /// One element for each row, or none if the object lacks those columns.
    fn precedences(&self, rows: Range<usize>) -> Result<Vec<Precedence>> {
        let rows = if self.columns[Leaf::AsOf as usize].is_empty() { 0..0 } else { rows };
        let as_of = self.read::<Int64Type>(Leaf::AsOf, rows.clone())?;
        let set_as_of = self.read::<Int64Type>(Leaf::SetAsOf, rows)?;
        let mark = |number: Option<&i64>| Mark::new(number?.cast_unsigned());
        let precedence = |(as_of, set_as_of)| Precedence::from_fields(mark(as_of), mark(set_as_of));
        Ok(as_of.by_row().zip(set_as_of.by_row()).map(precedence).collect())
    }

    fn read<T: DataType>(&self, leaf: Leaf, rows: Range<usize>) -> Result<DecodedColumn<T::T>> {
        let mut decoded = DecodedColumn::default();
        if rows.is_empty() {
            return Ok(decoded);
        }
        let (column, bytes) = (leaf.column(), &self.columns[leaf as usize]);
        let chunk = ColumnChunkMetaData::builder(Arc::clone(&column))
            .set_compression(leaf.compression())
            .set_total_compressed_size(bytes.len() as i64)
            .build()?;
        let pages = SerializedPageReader::new(Arc::new(bytes.clone()), &chunk, self.rows, None)?;
        let mut reader = ColumnReaderImpl::<T>::new(column, Box::new(pages));
        let DecodedColumn { values, definition, repetition } = &mut decoded;
        reader.skip_records(rows.start)?;
        let (read, ..) =
            reader.read_records(rows.len(), Some(definition), Some(repetition), values)?;
        if read != rows.len() {
            return Err(ParquetError::EOF("a column has too few rows".into()));
        }
        Ok(decoded)
    }
}

/// The same rows of the five columns that hold values.
struct ValueColumns {
    strings: DecodedColumn<ByteArray>,
    integers: DecodedColumn<i64>,
    floats: DecodedColumn<f64>,
    booleans: DecodedColumn<bool>,
    bytes: DecodedColumn<ByteArray>,
}

impl ValueColumns {
    /// One element for each change, and one for a write with no changes.
    fn in_order(&self) -> Result<Vec<Option<ValueRef<'_>>>> {
        let mut all = vec![None; self.strings.definition.len()];
        self.strings.interleave(&mut all, |text| text.as_utf8().map(ValueRef::String))?;
        self.integers.interleave(&mut all, |number| Ok(ValueRef::Integer(*number)))?;
        self.floats.interleave(&mut all, |number| Ok(ValueRef::Float(*number)))?;
        self.booleans.interleave(&mut all, |flag| Ok(ValueRef::Boolean(*flag)))?;
        self.bytes.interleave(&mut all, |bytes| Ok(ValueRef::Bytes(bytes.data())))?;
        Ok(all)
    }
}

/// The same rows of the four columns that hold provenances.
struct ProvenanceColumns {
    times: DecodedColumn<i64>,
    origins: DecodedColumn<ByteArray>,
    clients: DecodedColumn<ByteArray>,
    sequences: DecodedColumn<i64>,
}

impl ProvenanceColumns {
    /// One element for each row.
    fn in_order(&self) -> Result<Vec<Option<Provenance<'_>>>> {
        let merges = self.times.by_row().zip(self.origins.by_row());
        let ids = self.clients.by_row().zip(self.sequences.by_row());
        let mut all = Vec::with_capacity(self.times.definition.len());
        for ((time, origin), (client, sequence)) in merges.zip(ids) {
            let time = time.map(|micros| Date::from_micros(micros.cast_unsigned()));
            let [origin, client] =
                [origin, client].map(|it| it.map(ByteArray::as_utf8).transpose());
            let id = client?.zip(sequence.map(|it| it.cast_unsigned()));
            all.push(time.zip(origin?).map(|(time, origin)| Provenance { time, origin, id }));
        }
        Ok(all)
    }
}

impl<T> DecodedColumn<T> {
    /// Each row's value, for an optional column outside the map.
    fn by_row(&self) -> impl Iterator<Item = Option<&T>> {
        let mut values = self.values.iter();
        self.definition.iter().map(move |level| if *level > 0 { values.next() } else { None })
    }

    /// Interleaves this column's values with those of the other types.
    fn interleave<'a>(
        &'a self,
        all: &mut [Option<ValueRef<'a>>],
        convert: impl Fn(&'a T) -> Result<ValueRef<'a>>,
    ) -> Result<()> {
        let own = all.iter_mut().zip(&self.definition).filter(|(_, level)| **level == PRESENT);
        for ((slot, _), value) in own.zip(&self.values) {
            *slot = Some(convert(value)?);
        }
        Ok(())
    }
}
