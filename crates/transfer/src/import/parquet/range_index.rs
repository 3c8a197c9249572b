//! A column that is only in a file's metadata. Pandas saves an index of evenly spaced integers so.

use parquet::file::metadata::FileMetaData;
use serde::Deserialize;
use serde_json::{Deserializer, Value};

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

impl RangeIndex {
    /// `None` also if it has no name, and so only numbers the rows, or if a column has its name.
    pub(super) fn read(metadata: &FileMetaData) -> Option<Self> {
        // The rest may have NaN, which Python takes for JSON.
        let (_, rest) = metadata_value(metadata, "pandas")?.split_once(r#""index_columns":"#)?;
        let [index] = <[Self; 1]>::deserialize(&mut Deserializer::from_str(rest)).ok()?;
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
