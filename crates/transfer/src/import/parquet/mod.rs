//! Parquet files, read a page at a time.

mod values;

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use meridian_model::{Name, Value};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use parquet::schema::types::{Type, TypePtr};

use super::ImportOptions;
use super::source::{ColumnUse, Row, RowResult, RowVisitor, in_column};
use crate::attribute_map::AttributeMap;

/// The rows that are decoded at once. Each value in them may be a megabyte.
const BATCH_ROWS: usize = 64;

pub(super) struct ParquetFile {
    reader: SerializedFileReader<File>,
    /// Those that are not ignored.
    columns: Vec<(TypePtr, ColumnUse)>,
}

impl ParquetFile {
    pub(super) fn open(path: &Path, options: &ImportOptions) -> Result<Self> {
        let reader = SerializedFileReader::new(File::open(path)?);
        let reader = reader.context("it is not Parquet, or is cut short")?;
        let metadata = reader.metadata().file_metadata();
        let (fields, AttributeMap(renamed)) =
            (metadata.schema().get_fields(), AttributeMap::read(metadata)?);
        let uses = options.uses_of(&Vec::from_iter(fields.iter().map(|field| field.name())))?;
        let mut columns = Vec::from_iter(fields.iter().cloned().zip(uses));
        columns.retain(|(_, usage)| *usage != ColumnUse::Ignored);
        for (field, usage) in &mut columns {
            let name = field.name();
            ensure!(!name.is_empty(), "a column has no name; leave it out with --ignore ''");
            ensure!(
                values::is_supported(field),
                "column {name:?} has intervals, variants or empty groups; cast it to text, or leave \
                 it out with --ignore"
            );
            if let (ColumnUse::Attribute(attribute), Some(original)) = (usage, renamed.get(name)) {
                attribute.clone_from(original);
            }
        }
        Ok(Self { reader, columns })
    }

    pub(super) fn rows(&self) -> u64 {
        self.reader.metadata().file_metadata().num_rows().try_into().unwrap_or(0)
    }

    pub(super) fn read(&self, options: &ImportOptions, visit: RowVisitor<'_>) -> Result<()> {
        let root = self.reader.metadata().file_metadata().schema().name();
        let fields = self.columns.iter().map(|(field, _)| field.clone()).collect();
        let projection = Type::group_type_builder(root).with_fields(fields).build()?;
        let records = self.reader.get_row_iter(Some(projection))?.with_batch_size(BATCH_ROWS);
        for (number, record) in (1..).zip(records) {
            let record =
                record.with_context(|| format!("it cannot be read from row {number} on"))?;
            visit(number, self.row(record.get_column_iter().map(|(_, field)| field), options))?;
        }
        Ok(())
    }

    fn row<'a>(
        &self,
        fields: impl Iterator<Item = &'a Field>,
        options: &ImportOptions,
    ) -> RowResult {
        let (mut key, mut values) =
            (None, Vec::<(&Name, Value)>::with_capacity(self.columns.len()));
        for (field, (column, usage)) in fields.zip(&self.columns) {
            let value =
                values::value(field, column).map_err(|why| in_column(column.name(), why))?;
            match (usage, value) {
                (ColumnUse::Key, value) => key = value,
                (ColumnUse::Attribute(name), Some(value)) => {
                    // An export keeps the columns of one attribute together.
                    values.pop_if(|(earlier, _)| *earlier == name);
                    values.push((name, value));
                }
                _ => {}
            }
        }
        let changes = values.iter().map(|(name, value)| (name, Some(value.as_ref()))).collect();
        Ok(Row { entity: options.entity(key.as_ref().map(Value::as_ref))?, changes })
    }
}
