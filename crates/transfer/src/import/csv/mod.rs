//! CSV as people save it. A column has one type in all the rows of all the files of an import.

mod header;
mod records;

use std::path::Path;

use anyhow::{Result, bail, ensure};
use indexmap::IndexMap;
use meridian_model::api::excerpt;
use meridian_model::{Key, ValueRef, limits};

use self::header::Header;
use self::records::{Dialect, Record, Records};
use super::ImportOptions;
use super::source::{ColumnUse, Row, RowResult, RowVisitor, Survey, in_column};
use super::text::{TextFile, utf8};
use super::types::{ColumnType, Evidence};

pub(super) struct CsvFile {
    header: Header,
    /// For each column through the last that has a name.
    columns: Vec<(ColumnUse, ColumnType)>,
}

/// A row's entity, and the cells that have an attribute's value, each with its column.
type SplitRecord<'a> = (Key, Vec<(usize, &'a str)>);

impl CsvFile {
    /// Reads a whole file. Its columns are text until [`Self::set_types`].
    pub(super) fn survey(path: &Path, survey: &mut Survey<'_>) -> Result<Self> {
        let (options, shown) = (survey.options, path.display());
        let file = Self::open(path, options)?;
        let header @ Header { dialect, names, .. } = &file.header;
        if header.has_title {
            let line = header.record.line;
            survey.note(format!("{shown}: the header is line {line}; what is above it is skipped"));
        }
        if dialect.is_padded {
            survey
                .note(format!("{shown}: spaces around cells are dropped, as the header has them"));
        }
        let mut columns = Vec::from_iter(names.iter().map(|_| Evidence::default()));
        let (mut on_header, mut on_quotes) = (None, file.check_quotes(&header.record, options)?);
        file.for_each_record(path, options, |record| {
            survey.count_row();
            on_header = on_header.take().or(header.check_is_only_one(record, &columns, options)?);
            on_quotes = on_quotes.take().or(file.check_quotes(record, options)?);
            let Ok((_, cells)) = file.split(record, options) else { return Ok(()) };
            for (column, cell) in cells {
                let describe = || format!("{shown}:{} has {:?}", record.line, excerpt(cell));
                if names[column].is_empty() {
                    let (nth, found) = (column + 1, describe());
                    bail!(
                        "column {nth} has no name, but {found} there; name it, or pass --ignore ''"
                    );
                }
                columns[column].add(cell, options.decimal, describe);
            }
            Ok(())
        })?;
        on_header
            .iter()
            .chain(&on_quotes)
            .for_each(|remark| survey.note(format!("{shown}: {remark}")));
        // Commas divide cells where points mark decimals. Another column can only put that in doubt.
        let trusts_points =
            dialect.delimiter == b',' && !columns.iter().any(Evidence::has_decimal_comma);
        for (name, evidence) in names.iter().zip(columns) {
            survey.add_evidence(name, evidence, trusts_points);
        }
        Ok(file)
    }

    fn open(path: &Path, options: &ImportOptions) -> Result<Self> {
        let header = Header::find(TextFile::open(path, options.encoding)?, options)?;
        let named = &header.names[..header.record.width()];
        let uses = options.uses_of(&Vec::from_iter(named.iter().map(|it| &**it)))?;
        Ok(Self { header, columns: uses.into_iter().map(|it| (it, ColumnType::Text)).collect() })
    }

    pub(super) fn names(&self) -> &[String] {
        &self.header.names
    }

    pub(super) fn set_types(&mut self, types: &IndexMap<String, ColumnType>) {
        for (name, (_, column_type)) in self.header.names.iter().zip(&mut self.columns) {
            *column_type = types[name];
        }
    }

    pub(super) fn read(
        &self,
        path: &Path,
        options: &ImportOptions,
        visit: RowVisitor<'_>,
    ) -> Result<()> {
        self.for_each_record(path, options, |record| visit(record.line, self.row(record, options)))
    }

    fn for_each_record(
        &self,
        path: &Path,
        options: &ImportOptions,
        mut visit: impl FnMut(&Record) -> Result<()>,
    ) -> Result<()> {
        let header = &self.header;
        let mut records = Records::new(TextFile::open(path, options.encoding)?, header.dialect);
        while let Some(record) = records.next()? {
            if record.line > header.record.line && !header.is_repeated_by(record) {
                visit(record)?;
            }
        }
        Ok(())
    }

    /// Fails if two stray quotes may have made one cell of several rows. If that cell's lines are
    /// unlike rows, or its delimiters are spaced as in an address, it only gives a remark.
    fn check_quotes(&self, record: &Record, options: &ImportOptions) -> Result<Option<String>> {
        let Dialect { delimiter, is_padded, .. } = self.header.dialect;
        let rows = self.columns.len()..=self.names().len().max(record.cells.len());
        let cell_of_rows = record.cell_of_rows(delimiter, rows);
        let cell = cell_of_rows.or_else(|| record.cell_of_divided_lines(delimiter));
        let (Some(cell), None) = (cell, options.quotes) else { return Ok(None) };
        let doubt = format!(
            "quotes make one row of lines {} to {}, which may be rows of their own; pass \
             --quotes text if they are",
            record.line, record.last_line
        );
        let is_spaced = cell.split(|it| *it == delimiter).skip(1).all(|it| it.starts_with(b" "));
        let is_prose = is_spaced && !is_padded && b",;".contains(&delimiter);
        ensure!(is_prose || cell_of_rows.is_none(), "{doubt}, or else --quotes enclose");
        Ok(Some(doubt))
    }

    fn check_shape(&self, record: &Record, options: &ImportOptions) -> RowResult<()> {
        let (found, named, last) = (record.cells.len(), self.columns.len(), record.last_line);
        let ignores_unnamed = options.ignored.iter().any(String::is_empty);
        let allowed = if ignores_unnamed { self.header.names.len() } else { named };
        if record.runs_on {
            Err(format!("a quote is left open, and takes in everything through line {last}"))
        } else if record.has_stray_quote {
            let advice = "quote the whole cell and double each quote inside it, or see --quotes";
            Err(format!("a cell goes on after its closing quote; {advice}"))
        } else if found < named || record.width() > allowed {
            let extent = if last > record.line { &format!(" through line {last}") } else { "" };
            Err(format!("it has {found} cells{extent}, and the header names {named} columns"))
        } else {
            Ok(())
        }
    }

    fn split<'a>(&self, record: &'a Record, options: &ImportOptions) -> RowResult<SplitRecord<'a>> {
        self.check_shape(record, options)?;
        let (mut key, mut cells) = (None, Vec::with_capacity(self.columns.len()));
        for (column, (cell, (usage, _))) in record.cells.iter().zip(&self.columns).enumerate() {
            if *usage == ColumnUse::Ignored {
                continue;
            }
            let is_bare = || record.quoted.binary_search(&column).is_err();
            let is_padded = self.header.dialect.is_padded && is_bare();
            let cell = utf8(if is_padded { cell.trim_ascii() } else { cell })?;
            let fault = |why: &str| Err(in_column(&self.names()[column], why));
            if *usage == ColumnUse::Key {
                key = Some(options.entity(Some(ValueRef::String(cell)))?);
                let is_unseen = |it: char| it.is_whitespace() || it == '\u{feff}';
                if cell.trim_matches(is_unseen) != cell && is_bare() {
                    return fault("the key has spaces around it; remove them, or quote the cell");
                }
            } else if cell.len() > limits::VALUE_BYTES {
                return fault(&format!("the value is over {} bytes", limits::VALUE_BYTES));
            } else if !cell.is_empty() && !options.is_null(cell) {
                cells.push((column, cell));
            }
        }
        Ok((key.expect("the header names the key"), cells))
    }

    fn row(&self, record: &Record, options: &ImportOptions) -> RowResult {
        let (entity, cells) = self.split(record, options)?;
        let changes = cells.into_iter().filter_map(|(column, cell)| {
            let name = &self.header.names[column];
            let value = self.columns[column].1.value(cell, options.decimal);
            let value = value.map_err(|why| in_column(name, why));
            Some(value.transpose()?.map(|value| (name, Some(value))))
        });
        Ok(Row { entity, changes: changes.collect::<RowResult<_>>()? })
    }
}
