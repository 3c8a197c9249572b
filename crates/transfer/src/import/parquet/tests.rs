use std::sync::Arc;

use parquet::data_type::Int64Type;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use super::*;

const ROWS: usize = 2_000;

/// Row `n` has the key `n`, and the value `n` in the column `c(n % columns)` alone.
fn write_sparse(path: &Path, columns: usize) {
    let fields = (0..columns).map(|nth| format!("optional int64 c{nth};")).join("");
    let schema = parse_message_type(&format!("message rows {{ optional int64 id; {fields} }}"));
    let (file, schema) = (File::create(path).unwrap(), Arc::new(schema.unwrap()));
    let mut writer = SerializedFileWriter::new(file, schema, Arc::default()).unwrap();
    let mut group = writer.next_row_group().unwrap();
    for nth in std::iter::once(None).chain((0..columns).map(Some)) {
        let has_value = |row: &usize| nth.is_none_or(|nth| row % columns == nth);
        let levels = (0..ROWS).map(|row| i16::from(has_value(&row))).collect_vec();
        let values = (0..ROWS).filter(has_value).map(|row| row as i64).collect_vec();
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int64Type>().write_batch(&values, Some(&levels), None).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    writer.close().unwrap();
}

#[test]
fn reading_sparse_columns_allocates_nothing_for_each_null() {
    const COLUMNS: usize = 500;
    let file = tempfile::NamedTempFile::new().unwrap();
    write_sparse(file.path(), COLUMNS);
    let (options, mut rows) = (ImportOptions { key: "id".into(), ..ImportOptions::default() }, 0);
    let mut check = |_, row: RowResult| {
        let Row { entity, changes } = row.unwrap();
        let (name, value) = (format!("c{}", rows % COLUMNS), Value::Integer(rows as i64));
        assert_eq!(entity, rows.to_string());
        assert_eq!(changes.iter().collect_vec(), [(&*name, Some(value.as_ref()))]);
        rows += 1;
        Ok(())
    };
    let allocations = allocation_counter::measure(|| {
        ParquetFile::open(file.path(), &options).unwrap().read(&options, &mut check).unwrap();
    });
    assert_eq!(rows, ROWS);
    assert!(allocations.count_total < (ROWS * COLUMNS / 10) as u64, "{allocations:?}");
}
