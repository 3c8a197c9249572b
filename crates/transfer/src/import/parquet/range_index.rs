//! A column that is only in a file's metadata. Pandas saves an index of evenly spaced integers so.

use parquet::file::metadata::FileMetaData;
use serde::Deserialize;

use crate::attribute_map::metadata_value;

#[derive(Deserialize)]
pub(super) struct RangeIndex {
    pub name: String,
    start: i64,
    stop: i64,
    step: i64,
}

impl RangeIndex {
    /// `None` also if it has no name, and so only numbers the rows, or if a column has its name.
    pub(super) fn read(metadata: &FileMetaData) -> Option<Self> {
        #[derive(Deserialize)]
        struct Pandas {
            index_columns: [RangeIndex; 1],
        }

        let Pandas { index_columns: [index] } =
            serde_json::from_str(metadata_value(metadata, "pandas")?).ok()?;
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
