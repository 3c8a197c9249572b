//! Shows the library's row reader a plainer schema for the same pages.
//!
//! With the file's own, it cuts `INT96` to milliseconds, gives up at the first string that is not
//! UTF-8, and wraps a two-level list in a second list.

use std::sync::Arc;

use parquet::basic::{ConvertedType, Repetition, Type as PhysicalType};
use parquet::bloom_filter::Sbbf;
use parquet::column::page::PageReader;
use parquet::errors::Result;
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};
use parquet::file::reader::RowGroupReader;
use parquet::record::reader::RowIter;
use parquet::schema::types::{SchemaDescPtr, SchemaDescriptor, Type, TypePtr};

const INT96_BYTES: i32 = 12;

pub(super) fn is_string(column: &Type) -> bool {
    let converted = column.get_basic_info().converted_type();
    matches!(converted, ConvertedType::UTF8 | ConvertedType::ENUM | ConvertedType::JSON)
}

/// A schema of the [`plain`] type of each column.
pub(super) fn plain_schema<'a>(
    columns: impl Iterator<Item = &'a TypePtr>,
) -> Result<SchemaDescPtr> {
    let root =
        Type::group_type_builder("rows").with_fields(columns.map(plain).collect::<Result<_>>()?);
    Ok(Arc::new(SchemaDescriptor::new(Arc::new(root.build()?))))
}

/// A type with the same leaves and levels, in which strings and `INT96` are bytes.
fn plain(column: &TypePtr) -> Result<TypePtr> {
    plain_with(column, column.get_basic_info().repetition())
}

fn plain_with(column: &Type, repetition: Repetition) -> Result<TypePtr> {
    let (name, info) = (column.name(), column.get_basic_info());
    if let Type::PrimitiveType { physical_type, type_length, scale, precision, .. } = *column {
        let leaf = |physical| Type::primitive_type_builder(name, physical);
        let builder = match physical_type {
            PhysicalType::INT96 => {
                leaf(PhysicalType::FIXED_LEN_BYTE_ARRAY).with_length(INT96_BYTES)
            }
            _ if is_string(column) => leaf(physical_type),
            _ => leaf(physical_type)
                .with_logical_type(info.logical_type_ref().cloned())
                .with_converted_type(info.converted_type())
                .with_length(type_length)
                .with_precision(precision)
                .with_scale(scale),
        };
        return builder.with_repetition(repetition).build().map(Arc::new);
    }
    let fields = match column.get_fields() {
        [item] if info.converted_type() == ConvertedType::LIST && is_item(item) => {
            let wrapper = Type::group_type_builder("list").with_repetition(Repetition::REPEATED);
            let item = plain_with(item, Repetition::REQUIRED)?;
            vec![Arc::new(wrapper.with_fields(vec![item]).build()?)]
        }
        fields => fields.iter().map(plain).collect::<Result<_>>()?,
    };
    let builder = Type::group_type_builder(name).with_converted_type(info.converted_type());
    builder.with_repetition(repetition).with_fields(fields).build().map(Arc::new)
}

/// Whether a list's repeated field is the item itself, by the format's rules for older writers.
fn is_item(repeated: &Type) -> bool {
    repeated.is_primitive()
        || repeated.get_fields().len() > 1
        || repeated.name() == "array"
        || repeated.name().ends_with("_tuple")
}

pub(super) struct PlainRowGroup<'a> {
    pages: Box<dyn RowGroupReader + 'a>,
    metadata: RowGroupMetaData,
}

impl<'a> PlainRowGroup<'a> {
    /// `schema` has the [`plain`] type of each of the file's columns.
    pub(super) fn new(pages: Box<dyn RowGroupReader + 'a>, schema: &SchemaDescPtr) -> Result<Self> {
        let chunks =
            schema.columns().iter().map(|it| ColumnChunkMetaData::builder(it.clone()).build());
        let metadata = RowGroupMetaData::builder(schema.clone())
            .set_num_rows(pages.metadata().num_rows())
            .set_column_metadata(chunks.collect::<Result<_>>()?)
            .build()?;
        Ok(Self { pages, metadata })
    }
}

impl RowGroupReader for PlainRowGroup<'_> {
    fn metadata(&self) -> &RowGroupMetaData {
        &self.metadata
    }

    fn num_columns(&self) -> usize {
        self.metadata.num_columns()
    }

    fn get_column_page_reader(&self, nth: usize) -> Result<Box<dyn PageReader>> {
        self.pages.get_column_page_reader(nth)
    }

    fn get_column_bloom_filter(&self, nth: usize) -> Option<&Sbbf> {
        self.pages.get_column_bloom_filter(nth)
    }

    fn get_row_iter(&self, projection: Option<Type>) -> Result<RowIter<'_>> {
        RowIter::from_row_group(projection, self)
    }
}
