//! CSV as people save it. A column has one type in all the rows of all the files of an import.

mod header;
mod records;
mod types;

use std::path::Path;

use anyhow::{Result, bail, ensure};
use indexmap::IndexMap;
use meridian_model::ValueRef;
use meridian_model::api::excerpt;

use self::header::Header;
use self::records::{Record, Records, is_blank};
use self::types::{ColumnType, DecimalMark, Evidence};
use super::ImportOptions;
use super::source::{ColumnUse, Row, RowResult, RowVisitor, in_column, utf8};
use crate::Observer;

pub(super) struct CsvFile {
    header: Header,
    /// For each column through the last that has a name.
    columns: Vec<(ColumnUse, ColumnType)>,
}

/// What the first pass has seen of the CSV files.
#[derive(Default)]
pub(super) struct CsvSurvey {
    columns: IndexMap<String, Evidence>,
    delimiters: Vec<u8>,
}

impl CsvSurvey {
    /// Reads a whole file. Its columns are text until [`Self::settle_types`].
    pub(super) fn add(
        &mut self,
        path: &Path,
        options: &ImportOptions,
        observer: &dyn Observer,
        count: &mut dyn FnMut(u64),
    ) -> Result<CsvFile> {
        let file = CsvFile::open(path, options)?;
        let (Header { delimiter, line, names, has_title }, shown) = (&file.header, path.display());
        if *has_title {
            observer
                .note(&format!("{shown}: the header is line {line}; what is above it is skipped"));
        }
        self.delimiters.push(*delimiter);
        let places = Vec::from_iter(names.iter().map(|name| {
            let entry = self.columns.entry(name.clone());
            let place = entry.index();
            entry.or_default();
            place
        }));
        file.for_each_record(path, options, |record| {
            count(1);
            let Ok((_, cells)) = file.split(record, options) else { return Ok(()) };
            for (column, cell) in cells {
                let describe = || format!("{shown}:{} has {:?}", record.line, excerpt(cell));
                if names[column].is_empty() {
                    let (nth, found) = (column + 1, describe());
                    bail!(
                        "column {nth} has no name, but {found} there; name it, or pass --ignore ''"
                    );
                }
                self.columns[places[column]].add(cell, describe);
            }
            Ok(())
        })?;
        Ok(file)
    }

    pub(super) fn settle_types<'a>(
        &self,
        files: impl Iterator<Item = &'a mut CsvFile>,
        options: &ImportOptions,
        observer: &dyn Observer,
    ) -> Result<()> {
        for name in &options.text {
            ensure!(
                self.columns.contains_key(name),
                "no CSV file has a column {name:?} for --text"
            );
        }
        let is_proven = |mark| self.columns.values().any(|column| column.proves(mark));
        let [has_commas, has_semicolons] = b",;".map(|it| self.delimiters.contains(&it));
        let usual = match (is_proven(DecimalMark::Point), is_proven(DecimalMark::Comma)) {
            // Between commas, "8,10" may well be a list, and "1,234" over a thousand.
            (false, true) if !has_commas => Some(DecimalMark::Comma),
            // Semicolons are the custom where 1.234 is over a thousand.
            (has_points, false) if has_points || !has_semicolons => Some(DecimalMark::Point),
            _ => None,
        };
        let inferred = self.columns.iter().filter(|(name, _)| !options.text.contains(name));
        let types = IndexMap::<_, _>::from_iter(inferred.map(|(name, evidence)| {
            let column_type = evidence.column_type(usual).unwrap_or_else(|why| {
                observer.note(&format!("column {name:?} is kept as text, since {why}"));
                ColumnType::Text
            });
            if has_commas && column_type == ColumnType::Float(DecimalMark::Comma) {
                observer.note(&format!("column {name:?} is read with decimal commas; see --text"));
            }
            (name, column_type)
        }));
        for file in files {
            for (name, (_, column_type)) in file.header.names.iter().zip(&mut file.columns) {
                *column_type = types.get(&name).copied().unwrap_or(ColumnType::Text);
            }
        }
        Ok(())
    }
}

/// A row's key, and the cells that have an attribute's value, each with its column.
type SplitRecord<'a> = (&'a str, Vec<(usize, &'a str)>);

impl CsvFile {
    fn open(path: &Path, options: &ImportOptions) -> Result<Self> {
        let header = Header::find(options.open_text(path)?, options)?;
        let named = header.names.iter().rposition(|name| !name.is_empty()).map_or(0, |it| it + 1);
        let uses =
            options.uses_of(&Vec::from_iter(header.names[..named].iter().map(|it| &**it)))?;
        Ok(Self { header, columns: uses.into_iter().map(|it| (it, ColumnType::Text)).collect() })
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
        let Header { delimiter, line, names, .. } = &self.header;
        let mut records = Records::new(options.open_text(path)?, *delimiter);
        while let Some(record) = records.next()? {
            // Files that were joined end to end repeat their header, and any byte-order mark.
            let cells = record.cells.iter();
            let cells =
                cells.map(|it| it.strip_prefix("\u{feff}".as_bytes()).unwrap_or(it).trim_ascii());
            if record.line > *line && !cells.eq(names.iter().map(String::as_bytes)) {
                visit(record)?;
            }
        }
        Ok(())
    }

    fn split<'a>(&self, record: &'a Record, options: &ImportOptions) -> RowResult<SplitRecord<'a>> {
        if let Some(last) = record.runs_on_to {
            return Err(format!(
                "a quote is left open, and takes in everything through line {last}"
            ));
        }
        if record.has_stray_quote {
            let advice = "quote the whole cell, and double each quote inside it";
            return Err(format!("a cell goes on after its closing quote; {advice}"));
        }
        let (found, named) = (record.cells.len(), self.columns.len());
        let ignores_unnamed = options.ignored.iter().any(String::is_empty);
        let allowed = if ignores_unnamed { self.header.names.len() } else { named };
        if found < named || (found > allowed && !record.cells.iter().skip(allowed).all(is_blank)) {
            return Err(format!("it has {found} cells, and the header names {named} columns"));
        }
        let (mut key, mut cells) = (None, Vec::with_capacity(named));
        for (column, (cell, (usage, _))) in record.cells.iter().zip(&self.columns).enumerate() {
            let is_null = || options.nulls.iter().any(|null| null.as_bytes() == cell.trim_ascii());
            match usage {
                ColumnUse::Key if !is_blank(cell) => key = Some(utf8(cell)?),
                ColumnUse::Attribute(_) if !cell.is_empty() && !is_null() => {
                    cells.push((column, utf8(cell)?));
                }
                _ => {}
            }
        }
        Ok((key.ok_or_else(|| in_column(&options.key, "the key is missing"))?, cells))
    }

    fn row(&self, record: &Record, options: &ImportOptions) -> RowResult {
        let (key, cells) = self.split(record, options)?;
        let changes = cells.into_iter().filter_map(|(column, cell)| {
            let name = &self.header.names[column];
            let value = self.columns[column].1.value(cell).map_err(|why| in_column(name, why));
            Some(value.transpose()?.map(|value| (name, Some(value))))
        });
        let changes = changes.collect::<RowResult<_>>()?;
        Ok(Row { entity: options.entity(Some(ValueRef::String(key)))?, changes })
    }
}
