//! The index of a frame of pandas. One of evenly spaced integers is only in the file's metadata.

use parquet::basic::{LogicalType, Type as PhysicalType};
use parquet::file::metadata::FileMetaData;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Deserializer, Value};

use super::schema::Column;
use crate::attribute_map::metadata_value;

#[derive(Deserialize)]
pub(super) struct RangeIndex {
    #[serde(deserialize_with = "any_as_text")]
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
}

/// A name may be a number or a tuple.
fn any_as_text<'de, D: serde::Deserializer<'de>>(name: D) -> Result<String, D::Error> {
    Ok(match Value::deserialize(name)? {
        Value::Null => String::new(),
        Value::String(text) => text,
        other => other.to_string(),
    })
}

fn index_columns<T: DeserializeOwned>(metadata: &FileMetaData) -> Option<T> {
    // The rest may have NaN, which Python takes for JSON.
    let (_, rest) = metadata_value(metadata, "pandas")?.split_once(r#""index_columns":"#)?;
    T::deserialize(&mut Deserializer::from_str(rest)).ok()
}

/// Whether a column is an index with no name, of integers. A frame that has been filtered or sorted
/// has its rows' former numbers there.
pub(super) fn numbers_rows(metadata: &FileMetaData, column: &Column) -> bool {
    let (name, parquet) = (column.name(), &column.parquet);
    name.starts_with("__index_level_")
        && index_columns(metadata).is_some_and(|[only]: [String; 1]| only == name)
        && parquet.is_primitive()
        && parquet.get_physical_type() == PhysicalType::INT64
        && parquet
            .get_basic_info()
            .logical_type_ref()
            .is_none_or(|it| matches!(it, LogicalType::Integer(_)))
        && column.unit_nanos.is_none()
}

impl RangeIndex {
    /// `None` also if it has no name, and so only numbers the rows, or if a column has its name.
    pub(super) fn read(metadata: &FileMetaData) -> Option<Self> {
        let [index]: [Self; 1] = index_columns(metadata)?;
        let mut columns = metadata.schema().get_fields().iter();
        (!index.name.is_empty() && columns.all(|it| it.name() != index.name)).then_some(index)
    }

    /// A tool that filters or partitions a table keeps the range of the whole.
    pub(super) fn fits(&self, rows: u64) -> bool {
        rows == 0 || (self.value(rows - 1).is_some() && self.value(rows).is_none())
    }

    /// Rows count from 0.
    pub(super) fn value(&self, row: u64) -> Option<i64> {
        let value = i128::from(self.start) + i128::from(self.step) * i128::from(row);
        i64::try_from(value).ok().filter(|it| self.stop.cmp(it) == self.step.cmp(&0))
    }
}
