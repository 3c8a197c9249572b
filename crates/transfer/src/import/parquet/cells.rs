//! Reads a row group's values that are not null, in the order of rows and then of columns.
//!
//! The library's row reader builds a field for every null, which is nearly all the work in a file of
//! many sparse columns. So it reads only the nested columns, and each flat one is read by itself.

use std::iter;
use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::RowGroupReader;
use parquet::record::Field;
use parquet::record::reader::TreeBuilder;
use parquet::schema::types::{ColumnDescPtr, TypePtr};

use super::raw::{PlainRowGroup, plain_schema};

/// The rows that are decoded at once. Each value in them may be a megabyte.
const BATCH_ROWS: usize = 64;

pub(super) struct Cell {
    /// In its row group, from 0.
    pub row: usize,
    /// Its place among the columns that were asked for.
    pub column: usize,
    pub field: Field,
}

type Cells = Box<dyn Iterator<Item = Result<Cell>>>;

/// An error comes as soon as it is met, which may be before the cells of earlier rows.
pub(super) fn cells(
    group: &PlainRowGroup<'_>,
    columns: &[&TypePtr],
) -> Result<impl Iterator<Item = Result<Cell>> + use<>> {
    let (leaves, rows) = (group.metadata().schema_descr().columns(), group.metadata().num_rows());
    let flat = leaves
        .iter()
        .enumerate()
        .filter(|(_, it)| it.path().parts().len() == 1 && it.max_rep_level() == 0);
    let flat = HashMap::from_iter(flat.map(|(leaf, it)| (it.name(), leaf)));
    let (mut streams, mut nested) = (Vec::new(), Vec::new());
    for (column, parquet) in columns.iter().enumerate() {
        let Some(&leaf) = flat.get(parquet.name()) else {
            nested.push(column);
            continue;
        };
        let place = FlatColumn { leaf: Arc::clone(&leaves[leaf]), column, rows: rows.try_into()? };
        streams.push(place.cells_of_any_type(group.get_column_reader(leaf)?));
    }
    if !nested.is_empty() {
        streams.push(nested_cells(group, columns, nested)?);
    }
    let order = |cell: &Result<Cell>| cell.as_ref().ok().map(|it| (it.row, it.column));
    Ok(streams.into_iter().kmerge_by(move |one: &_, other: &_| order(one) < order(other)))
}

fn nested_cells(
    group: &PlainRowGroup<'_>,
    columns: &[&TypePtr],
    nested: Vec<usize>,
) -> Result<Cells> {
    let schema = plain_schema(nested.iter().map(|column| columns[*column]))?;
    let records = TreeBuilder::new().with_batch_size(BATCH_ROWS).as_iter(schema, group)?;
    let rows = records.enumerate().map(move |(row, record)| {
        let fields = iter::zip(&nested, record?.into_columns());
        let present = fields.filter(|(_, (_, field))| !matches!(field, Field::Null));
        Ok(present.map(|(&column, (_, field))| Cell { row, column, field }).collect_vec())
    });
    Ok(Box::new(rows.flatten_ok()))
}

/// A column that has one value or a null in each row.
struct FlatColumn {
    leaf: ColumnDescPtr,
    column: usize,
    rows: usize,
}

impl FlatColumn {
    fn cells_of_any_type(self, reader: ColumnReader) -> Cells {
        use ColumnReader as Of;
        match reader {
            Of::BoolColumnReader(it) => {
                self.cells(it, |leaf, it| Ok(Field::convert_bool(leaf, it)))
            }
            Of::Int32ColumnReader(it) => {
                self.cells(it, |leaf, it| Ok(Field::convert_int32(leaf, it)))
            }
            Of::Int64ColumnReader(it) => {
                self.cells(it, |leaf, it| Ok(Field::convert_int64(leaf, it)))
            }
            Of::Int96ColumnReader(_) => unreachable!("a plain schema has these as bytes"),
            Of::FloatColumnReader(it) => {
                self.cells(it, |leaf, it| Ok(Field::convert_float(leaf, it)))
            }
            Of::DoubleColumnReader(it) => {
                self.cells(it, |leaf, it| Ok(Field::convert_double(leaf, it)))
            }
            Of::ByteArrayColumnReader(it) => self.cells(it, Field::convert_byte_array),
            Of::FixedLenByteArrayColumnReader(it) => {
                self.cells(it, |leaf, it| Field::convert_byte_array(leaf, it.into()))
            }
        }
    }

    fn cells<T: DataType>(
        self,
        mut reader: ColumnReaderImpl<T>,
        convert: fn(&ColumnDescPtr, T::T) -> Result<Field>,
    ) -> Cells {
        let Self { leaf, column, rows } = self;
        let (mut levels, mut values) = (Vec::new(), Vec::new());
        let batches = (0..rows).step_by(BATCH_ROWS).map(move |first| {
            let wanted = BATCH_ROWS.min(rows - first);
            levels.clear();
            let (read, ..) = reader.read_records(wanted, Some(&mut levels), None, &mut values)?;
            // A required column has no levels.
            levels.resize(wanted, 1);
            let present = levels.iter().filter(|level| **level != 0).count();
            if (read, values.len()) != (wanted, present) {
                return Err(ParquetError::General(format!("column {} lacks values", leaf.path())));
            }
            let present = levels.iter().positions(|level| *level != 0);
            let cells = iter::zip(values.drain(..), present).map(|(value, offset)| {
                Ok(Cell { row: first + offset, column, field: convert(&leaf, value)? })
            });
            cells.collect::<Result<Vec<_>>>()
        });
        Box::new(batches.flatten_ok())
    }
}
