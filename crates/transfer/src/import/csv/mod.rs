//! CSV as people save it. A column has one type in all the rows of all the files of an import.

mod doubts;
mod header;
mod records;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use indexmap::IndexMap;
use meridian_model::api::excerpt;
use meridian_model::{Key, ValueRef, limits};

use self::doubts::{Doubt, Doubts};
use self::header::Header;
use self::records::{Dialect, Record, Records};
use super::ImportOptions;
use super::source::{ColumnUse, Row, RowResult, RowVisitor, Survey, in_column};
use super::text::{FILLERS, TextFile, utf8};
use super::types::{ColumnType, Evidence};

pub(super) struct CsvFile {
    header: Header,
    /// For each column through the last that has a name.
    columns: Vec<(ColumnUse, ColumnType)>,
    /// How many cells a row must have, empty ones included.
    row_cells: usize,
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
        if file.row_cells > names.len() {
            survey.note(format!(
                "{shown}: its rows have more cells than the header; empty ones at the end are dropped"
            ));
        }
        let mut columns = Vec::from_iter(names.iter().map(|_| Evidence::default()));
        let mut doubts = Doubts::default();
        doubts.add(file.check_quotes(&header.record, options)?, &header.record);
        file.for_each_record(path, options, |record| {
            survey.count_row();
            doubts.add(header.check_is_only_one(record, &columns, options)?, record);
            doubts.add(file.check_quotes(record, options)?, record);
            let has_filler = FILLERS.iter().any(|it| record.cells.as_slice().contains(it));
            doubts.add(has_filler.then_some(Doubt::Filler), record);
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
        doubts.notes().for_each(|note| survey.note(format!("{shown}: {note}")));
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
        let columns = uses.into_iter().map(|it| (it, ColumnType::Text)).collect();
        Ok(Self { row_cells: Self::row_cells(path, &header, options)?, header, columns })
    }

    /// Of the whole rows' lengths, the nearest to the header's. A row of another has gained or lost a
    /// delimiter, even if only empty cells at its end show that. Fails if more rows have another.
    fn row_cells(path: &Path, header: &Header, options: &ImportOptions) -> Result<usize> {
        let mut records = Records::new(TextFile::open(path, options.encoding)?, header.dialect);
        let (own, mut lengths) = (header.names.len(), BTreeMap::new());
        // The lines of one cell since the last row, and the first of them. A footer's are no rows.
        let mut footer = None;
        while let Some(record) = records.next()? {
            let found = record.cells.len();
            if header.may_be_footer(record) {
                footer.get_or_insert((0, record.line)).0 += 1;
            } else if header.has_row(record) {
                if let Some((lines, first)) = footer.take() {
                    lengths.entry((1, false)).or_insert((0, first)).0 += lines;
                }
                let is_whole = found >= header.record.width() && record.width() <= own;
                let (rows, _first_line) =
                    lengths.entry((found, is_whole)).or_insert((0_u64, record.line));
                *rows += 1;
            }
        }
        let whole = lengths.iter().filter(|((_, is_whole), _)| *is_whole);
        let nearest = whole.min_by_key(|((cells, _), _)| cells.abs_diff(own));
        let Some((&(cells, _), &(rows, line))) = nearest else { return Ok(own) };
        if let Some(((other, _), (_, first))) = lengths.iter().find(|(_, (more, _))| *more > rows) {
            bail!(
                "line {line} has {cells} cells, but more rows have {other}, as line {first} does, \
                 and either may have values in the wrong columns; give each row the header's {own}"
            );
        }
        Ok(cells)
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
            if header.has_row(record) {
                visit(record)?;
            }
        }
        Ok(())
    }

    /// Fails if stray quotes may have made one cell of several rows. It is only a doubt if the cell's
    /// lines are unlike rows, or read as an address does, or the file's writer is seen to use quotes.
    fn check_quotes(&self, record: &Record, options: &ImportOptions) -> Result<Option<Doubt>> {
        let (first, last) = (record.line, record.last_line);
        ensure!(
            first == last || !record.runs_on,
            "line {first}: a quote is left open, and takes in everything through line {last}; close \
             it, or pass --quotes text"
        );
        if first == last || options.quotes.is_some() {
            return Ok(None);
        }
        let Header { dialect: Dialect { delimiter, is_padded, .. }, record: header, .. } =
            &self.header;
        let has_quoted_header = header.line < first && !header.quoted.is_empty();
        let is_all_quoted = has_quoted_header && record.quoted.len() == record.cells.len();
        let is_one_cell = |cell: &&[u8]| {
            let mut pieces = cell.split(|it| it == delimiter).skip(1);
            let is_spaced = pieces.all(|it| it.first().is_some_and(u8::is_ascii_whitespace));
            let is_prose = is_spaced && !is_padded && b",;".contains(delimiter);
            let ends_as_ditto = cell.iter().rfind(|it| **it != b' ') == Some(delimiter);
            is_all_quoted
                || (!ends_as_ditto && (is_prose || has_quoted_header || cell.contains(&b'"')))
        };
        let rows = self.columns.len()..=self.names().len().max(record.cells.len());
        let cells = record.cells_of_rows(*delimiter, rows);
        ensure!(
            cells.iter().all(is_one_cell),
            "quotes make one row of lines {first} to {last}, which may be rows of their own; pass \
             --quotes text if they are, or else --quotes enclose"
        );
        if cells.is_empty() {
            return Ok(record.has_divided_lines(*delimiter).then_some(Doubt::QuotedLines));
        }
        Ok(Some(Doubt::QuotedRows))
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
        } else if found != self.row_cells || record.width() > allowed {
            let extent = if last > record.line { &format!(" through line {last}") } else { "" };
            let cells = self.row_cells;
            let rows = if cells > named { &format!(", in rows of {cells} cells") } else { "" };
            Err(format!("it has {found} cells{extent}, and the header names {named} columns{rows}"))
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
