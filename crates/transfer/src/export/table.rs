//! Writes rows as Parquet, one row group at a time.

use std::fs::File;
use std::sync::Arc;

use anyhow::Result;
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use meridian_model::{Name, Position, ValueRef};
use parquet::basic::{Compression, LogicalType, Repetition, Type as PhysicalType, ZstdLevel};
use parquet::column::writer::ColumnWriter;
use parquet::data_type::ByteArray;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{Type, TypePtr};

use super::columns::{Column, ValueType};
use crate::attribute_map::{AttributeMap, KEY_COLUMN, as_text};
use crate::checksum;

/// About the memory that a row group's values take before they are written.
const GROUP_BYTES: usize = 64 << 20;
/// What a value takes besides its own bytes.
const VALUE_OVERHEAD: usize = 16;

pub(super) struct TableWriter<'a> {
    file: SerializedFileWriter<&'a File>,
    keys: ColumnBuffer,
    /// In the file's order.
    attributes: IndexMap<Name, Vec<ColumnBuffer>, RandomState>,
    /// The size of the open row group.
    rows: u32,
    bytes: usize,
}

impl<'a> TableWriter<'a> {
    pub(super) fn new(file: &'a File, columns: Vec<Column>, position: Position) -> Result<Self> {
        let mut fields = vec![field(KEY_COLUMN, ValueType::String, Repetition::REQUIRED)?];
        let mut attributes = IndexMap::<_, Vec<_>, _>::default();
        let mut map = AttributeMap::default();
        for Column { name, attribute, value_type } in columns {
            fields.push(field(&name, value_type, Repetition::OPTIONAL)?);
            if name != attribute {
                map.renamed.insert(name, attribute.clone());
            }
            attributes.entry(attribute).or_default().push(ColumnBuffer::new(value_type));
        }
        let schema = Type::group_type_builder("entities").with_fields(fields).build()?;
        let position = KeyValue::new("meridian.position".into(), position.to_string());
        // What describes each page would be held in memory until the end of the file.
        let properties = WriterProperties::builder()
            .set_created_by(format!("{} version {}", checksum::WRITER, env!("CARGO_PKG_VERSION")))
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_offset_index_disabled(true)
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_key_value_metadata(Some(vec![position, map.to_metadata()]));
        let mut file =
            SerializedFileWriter::new(file, Arc::new(schema), Arc::new(properties.build()))?;
        checksum::leave_room(&mut file)?;
        Ok(Self { file, keys: ColumnBuffer::new(ValueType::String), attributes, rows: 0, bytes: 0 })
    }

    /// Gives the open row a value, for one of the attributes that the columns were chosen from.
    pub(super) fn set(&mut self, attribute: &str, value: ValueRef<'_>) {
        for (nth, column) in self.attributes[attribute].iter_mut().enumerate() {
            if nth == 0 || column.value_type == ValueType::of(value) {
                column.push(self.rows, value);
                self.bytes += VALUE_OVERHEAD + value.size();
            }
        }
    }

    pub(super) fn end_row(&mut self, key: &str) -> Result<()> {
        self.keys.push(self.rows, ValueRef::String(key));
        self.rows += 1;
        self.bytes += VALUE_OVERHEAD + key.len();
        if self.bytes >= GROUP_BYTES { self.write_group() } else { Ok(()) }
    }

    pub(super) fn finish(mut self) -> Result<()> {
        if self.rows > 0 {
            self.write_group()?;
        }
        self.file.close()?;
        Ok(())
    }

    fn write_group(&mut self) -> Result<()> {
        let mut group = self.file.next_row_group()?;
        for buffer in std::iter::once(&mut self.keys).chain(self.attributes.values_mut().flatten())
        {
            let mut column = group.next_column()?.expect("each buffer has a column");
            let full = std::mem::replace(buffer, ColumnBuffer::new(buffer.value_type));
            full.write(self.rows, column.untyped())?;
            column.close()?;
        }
        group.close()?;
        (self.rows, self.bytes) = (0, 0);
        Ok(())
    }
}

fn field(name: &str, value_type: ValueType, repetition: Repetition) -> Result<TypePtr> {
    let physical = match value_type {
        ValueType::String | ValueType::Bytes => PhysicalType::BYTE_ARRAY,
        ValueType::Integer => PhysicalType::INT64,
        ValueType::Float => PhysicalType::DOUBLE,
        ValueType::Boolean => PhysicalType::BOOLEAN,
    };
    let logical = (value_type == ValueType::String).then_some(LogicalType::String);
    let builder = Type::primitive_type_builder(name, physical).with_logical_type(logical);
    Ok(Arc::new(builder.with_repetition(repetition).build()?))
}

/// One column of the open row group. Only the list for its type is used.
struct ColumnBuffer {
    value_type: ValueType,
    /// The rows that have a value.
    rows: Vec<u32>,
    integers: Vec<i64>,
    floats: Vec<f64>,
    booleans: Vec<bool>,
    /// Strings or bytes end to end, and the length of each.
    bytes: Vec<u8>,
    lengths: Vec<u32>,
}

impl ColumnBuffer {
    fn new(value_type: ValueType) -> Self {
        let (rows, integers, floats, booleans, bytes, lengths) = Default::default();
        Self { value_type, rows, integers, floats, booleans, bytes, lengths }
    }

    fn push(&mut self, row: u32, value: ValueRef<'_>) {
        self.rows.push(row);
        match (self.value_type, value) {
            (ValueType::Integer, ValueRef::Integer(number)) => self.integers.push(number),
            (ValueType::Float, ValueRef::Integer(number)) => self.floats.push(number as f64),
            (ValueType::Float, ValueRef::Float(number)) => self.floats.push(number),
            (ValueType::Boolean, ValueRef::Boolean(truth)) => self.booleans.push(truth),
            (ValueType::Bytes, ValueRef::Bytes(bytes)) => self.push_bytes(bytes),
            (ValueType::String, _) => self.push_bytes(&*as_text(value)),
            (column, _) => unreachable!("{column:?} was chosen for a column that has {value:?}"),
        }
    }

    fn push_bytes(&mut self, bytes: impl AsRef<[u8]>) {
        self.bytes.extend_from_slice(bytes.as_ref());
        self.lengths.push(bytes.as_ref().len() as u32);
    }

    fn write(self, rows: u32, column: &mut ColumnWriter<'_>) -> Result<()> {
        let mut is_present = vec![0; rows as usize];
        self.rows.iter().for_each(|row| is_present[*row as usize] = 1);
        let levels = Some(&is_present[..]);
        let written = match column {
            ColumnWriter::Int64ColumnWriter(it) => it.write_batch(&self.integers, levels, None),
            ColumnWriter::DoubleColumnWriter(it) => it.write_batch(&self.floats, levels, None),
            ColumnWriter::BoolColumnWriter(it) => it.write_batch(&self.booleans, levels, None),
            ColumnWriter::ByteArrayColumnWriter(it) => {
                let mut rest = bytes::Bytes::from(self.bytes);
                let values = self.lengths.iter().map(|length| rest.split_to(*length as usize));
                it.write_batch(&Vec::from_iter(values.map(ByteArray::from)), levels, None)
            }
            _ => unreachable!("no column has another type"),
        }?;
        assert_eq!(written, self.rows.len(), "a row has one value in a column");
        Ok(())
    }
}
