//! Parquet files, read a page at a time.

mod cells;
mod range_index;
mod raw;
mod schema;
#[cfg(test)]
mod tests;
mod values;

use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use itertools::Itertools;
use meridian_model::{Name, Value, ValueRef};
use parquet::file::reader::{FileReader, SerializedFileReader};

use self::cells::{Cell, cells};
use self::range_index::{RangeIndex, numbers_rows};
use self::raw::{PlainRowGroup, plain_schema};
use self::schema::Column;
use super::ImportOptions;
use super::source::{ColumnUse, Row, RowResult, RowVisitor, Survey, in_column};
use crate::attribute_map::{AttributeMap, KEY_COLUMN, as_exported, is_export, is_shown_as};
use crate::checksum;

pub(super) struct ParquetFile {
    reader: SerializedFileReader<File>,
    attributes: AttributeMap,
    /// Those that are not ignored.
    columns: Vec<UsedColumn>,
    /// For each column that is read: which of `columns` it belongs to, and which of its copies it is.
    /// A column's copies come right after it.
    parts: Vec<(usize, Option<usize>)>,
    index: Option<(RangeIndex, ColumnUse)>,
    /// The name of a column that is left out, since it only numbers the rows.
    row_numbers: Option<String>,
    is_export: bool,
}

pub(super) struct Surveyed {
    /// Of its columns, and of the attributes that they stand for.
    pub names: Vec<String>,
    pub is_export: bool,
    /// See [`Source::left_out`](super::source::Source::left_out).
    pub left_out: Vec<Name>,
}

struct UsedColumn {
    own: Column,
    usage: ColumnUse,
    /// In an export, the columns that have some of its values in their first types.
    copies: Vec<Column>,
}

impl ParquetFile {
    /// Reads a whole file.
    pub(super) fn survey(path: &Path, survey: &mut Survey<'_>) -> Result<Surveyed> {
        // The library panics on some damaged pages.
        catch_unwind(AssertUnwindSafe(|| Self::open(path, survey.options)?.check(survey)))
            .unwrap_or_else(|_| Err(anyhow!("it is damaged")))
    }

    pub(super) fn open(path: &Path, options: &ImportOptions) -> Result<Self> {
        let reader = SerializedFileReader::new(File::open(path)?);
        let writer = reader.as_ref().ok().and_then(|it| it.metadata().file_metadata().created_by());
        checksum::verify(&File::open(path)?, writer)?;
        let reader = reader.context("it is not Parquet, or is cut short")?;
        let metadata = reader.metadata().file_metadata();
        let attributes = AttributeMap::read(metadata)?;
        let is_ignored = |name: &str| options.ignored.iter().any(|it| it == name);
        let (mut copies, own): (Vec<_>, Vec<_>) = (Column::all(metadata)?.into_iter())
            .partition(|it| it.name() != options.key && attributes.is_copy(it.name()));
        copies.retain(|it| !is_ignored(it.name()) && !is_ignored(attributes.of(it.name())));
        let index =
            RangeIndex::read(metadata).filter(|it| it.fits(metadata.num_rows().cast_unsigned()));
        let usage = index.as_ref().map(|it| options.use_of(&it.name));
        ensure!(
            usage != Some(ColumnUse::Key),
            "pandas saved column {:?} as a range, which gives the wrong keys if another tool has \
             sorted the rows; save it with index=True",
            options.key
        );
        // A name that an export has made up may be longer than an attribute's.
        let names = own.iter().map(Column::name).chain(index.iter().map(|it| &*it.name));
        let names = names.filter(|it| *it == options.key || attributes.of(it) == *it);
        options.uses_of(&names.collect_vec())?;
        let (mut columns, mut row_numbers) = (Vec::new(), None);
        for own in own {
            let (name, attribute) = (own.name(), attributes.of(own.name()));
            let copies = copies.extract_if(.., |it| {
                // An attribute with the name of the key's column has another of its own.
                attributes.of(it.name()) == attribute && name != KEY_COLUMN
            });
            let copies = copies.collect_vec();
            let usage = match options.use_of(name) {
                ColumnUse::Key => ColumnUse::Key,
                _ if is_ignored(name) || is_ignored(attribute) => continue,
                _ if numbers_rows(metadata, &own) => {
                    row_numbers = Some(name.into());
                    continue;
                }
                _ => ColumnUse::Attribute(attribute.into()),
            };
            ensure!(!name.is_empty(), "a column has no name; leave it out with --ignore ''");
            ensure!(
                !own.has(Column::is_unsupported),
                "column {name:?} has intervals, periods, variants or empty groups; cast it to text, \
                 or leave it out with --ignore"
            );
            columns.push(UsedColumn { own, usage, copies });
        }
        if let Some(name) = copies.first().map(Column::name) {
            bail!(
                "column {name:?} has some values of {:?}, whose own column is gone; rename it, or \
                 leave it out with --ignore",
                attributes.of(name)
            );
        }
        let parts = columns.iter().enumerate().flat_map(|(nth, it)| {
            std::iter::once(None).chain((0..it.copies.len()).map(Some)).map(move |copy| (nth, copy))
        });
        let (parts, index, is_export) = (parts.collect(), index.zip(usage), is_export(metadata));
        Ok(Self { reader, attributes, columns, parts, index, row_numbers, is_export })
    }

    fn check(&self, survey: &mut Survey<'_>) -> Result<Surveyed> {
        self.attributes.doubts().for_each(|doubt| survey.note(doubt.clone()));
        if let Some(name) = &self.row_numbers {
            survey.note(format!(
                "column {name:?} is left out, as pandas' numbers for the rows; to import it, give \
                 the index a name"
            ));
        }
        for UsedColumn { own, .. } in &self.columns {
            if let Some(remark) = values::remark(own) {
                survey.note(format!("column {:?} {remark}", own.name()));
            }
        }
        let (options, has_copies) =
            (survey.options, self.columns.iter().any(|it| !it.copies.is_empty()));
        self.for_each_record(|number, record| {
            survey.count_row();
            if has_copies {
                // The second pass reports a bad row.
                _ = self.row(number, record, options, &mut |own, copy| {
                    survey.note(format!(
                        "columns {own:?} and {copy:?} differ in some rows, where {own:?} is imported"
                    ));
                });
            }
            Ok(())
        })?;
        let metadata = self.reader.metadata().file_metadata();
        let (fields, index) = (metadata.schema().get_fields(), RangeIndex::read(metadata));
        let names = fields.iter().flat_map(|it| [it.name(), self.attributes.of(it.name())]);
        if let (Some(RangeIndex { name, .. }), None) = (&index, &self.index) {
            survey.note(format!(
                "column {name:?} is left out: pandas saved it as a range, which does not fit the \
                 rows; save it with index=True"
            ));
        }
        if let Some((RangeIndex { name, .. }, usage)) = &self.index
            && *usage != ColumnUse::Ignored
        {
            survey.note(format!(
                "column {name:?} is counted from the order of the rows, since pandas saved it as a \
                 range; it is wrong if another tool has sorted them, so save it with index=True"
            ));
        }
        let names = names.chain(index.iter().map(|it| &*it.name));
        // An attribute with the name of the key's column has another of its own.
        let key = Some(&options.key).filter(|it| *it != KEY_COLUMN);
        let columns = options.ignored.iter().chain(key).filter(|it| !self.attributes.is_copy(it));
        let left_out = columns.map(|it| self.attributes.of(it).into()).collect();
        let names = names.map(String::from).collect();
        Ok(Surveyed { names, is_export: self.is_export, left_out })
    }

    pub(super) fn read(&self, options: &ImportOptions, visit: RowVisitor<'_>) -> Result<()> {
        self.for_each_record(|number, it| {
            visit(number, self.row(number, it, options, &mut |_, _| {}))
        })
    }

    fn column(&self, part: usize) -> &Column {
        let (nth, copy) = self.parts[part];
        copy.map_or(&self.columns[nth].own, |copy| &self.columns[nth].copies[copy])
    }

    /// A record has a cell for each of the `parts` that is not null.
    fn for_each_record(&self, mut visit: impl FnMut(u64, &[Cell]) -> Result<()>) -> Result<()> {
        let metadata = self.reader.metadata().file_metadata();
        let used = (0..self.parts.len()).map(|part| &self.column(part).parquet).collect_vec();
        let all = plain_schema(metadata.schema().get_fields().iter())?;
        let (mut record, mut rows) = (Vec::new(), 0);
        let damaged = |rows: u64| format!("it is damaged, in or after row {}", rows + 1);
        for nth in 0..self.reader.num_row_groups() {
            let pages = self.reader.get_row_group(nth)?;
            let count =
                usize::try_from(pages.metadata().num_rows()).with_context(|| damaged(rows))?;
            let group = PlainRowGroup::new(pages, &all)?;
            let mut cells = cells(&group, &used).with_context(|| damaged(rows))?.peekable();
            for row in 0..count {
                record.clear();
                while let Some(cell) = cells.next_if(|it| !it.as_ref().is_ok_and(|it| it.row > row))
                {
                    record.push(cell.with_context(|| damaged(rows))?);
                }
                visit(rows + 1, &record)?;
                rows += 1;
            }
        }
        let stated = metadata.num_rows();
        ensure!(stated.try_into() == Ok(rows), "it is damaged: it has {rows} rows of {stated}");
        Ok(())
    }

    /// `on_edit` is given the names of a column and a copy that no longer agree.
    fn row(
        &self,
        number: u64,
        record: &[Cell],
        options: &ImportOptions,
        on_edit: &mut dyn FnMut(&str, &str),
    ) -> RowResult {
        let (mut key, mut values) = (None, Vec::with_capacity(record.len()));
        let owner = |cell: &Cell| self.parts[cell.column].0;
        for cells in record.chunk_by(|one, next| owner(one) == owner(next)) {
            let UsedColumn { own, usage, .. } = &self.columns[owner(&cells[0])];
            let (mut shown, mut exact) = (None, None);
            for Cell { column: part, field, .. } in cells {
                let column = self.column(*part);
                let value =
                    values::value(field, column).map_err(|why| in_column(column.name(), why))?;
                if self.parts[*part].1.is_none() {
                    shown = value;
                    continue;
                }
                match (value.map(|it| as_exported(column.name(), it)), &shown) {
                    (Some(value), Some(shown)) if is_shown_as(&value, shown) => exact = Some(value),
                    (Some(_), _) => on_edit(own.name(), column.name()),
                    (None, _) => {}
                }
            }
            match (usage, exact.or(shown)) {
                (ColumnUse::Attribute(name), value) => values.extend(value.map(|it| (name, it))),
                (_, value) => key = value,
            }
        }
        if let Some((index, usage)) = &self.index {
            let value = index.value(number - 1).map(Value::Integer);
            match usage {
                ColumnUse::Attribute(name) => values.extend(value.map(|it| (name, it))),
                ColumnUse::Key => key = value,
                ColumnUse::Ignored => {}
            }
        }
        let changes = values.iter().map(|(name, value)| (name, Some(value.as_ref()))).collect();
        let entity = match key.as_ref().map(Value::as_ref) {
            // However blank it looks, it is some entity's key.
            Some(ValueRef::String(key)) if self.is_export && options.key == KEY_COLUMN => {
                options.prefixed(key)
            }
            key => options.entity(key),
        };
        Ok(Row { entity: entity?, changes })
    }
}
