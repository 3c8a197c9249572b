//! A file of any kind, as a series of rows.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use indexmap::{IndexMap, IndexSet};
use itertools::Itertools;
use meridian_model::api::excerpt;
use meridian_model::{Changes, Key, Name, Value, ValueRef, limits};

use super::csv::CsvFile;
use super::parquet::ParquetFile;
use super::text::check_encoding;
use super::types::{ColumnType, Evidence};
use super::{ImportOptions, folders, json_lines, marks};
use crate::Observer;
use crate::attribute_map::{MARKS_COLUMN, check_has_no_copies};

/// The most of a text file that one row may take.
pub(super) const ROW_BYTES: usize = 32 << 20;
pub(super) const NOT_A_KEY: &str = "a key must be text or an integer";

pub(super) struct Row {
    pub entity: Key,
    pub changes: Changes,
}

/// The error says what is wrong with one row.
pub(super) type RowResult<T = Row> = Result<T, String>;

/// Takes each row with its line. An error ends the reading.
pub(super) type RowVisitor<'a> = &'a mut dyn FnMut(u64, RowResult) -> Result<()>;

pub(super) struct Source {
    pub path: PathBuf,
    /// It is just as `export` wrote it.
    pub is_export: bool,
    /// The attributes whose columns are ignored, or have the key.
    pub left_out: Vec<Name>,
    format: FileFormat,
    /// What its folders' names give to every row.
    shared: Vec<(String, Value)>,
}

enum FileFormat {
    Csv(CsvFile),
    JsonLines,
    Parquet,
}

/// What the first pass has seen, in all the files so far.
pub(super) struct Survey<'a> {
    pub options: &'a ImportOptions,
    observer: &'a dyn Observer,
    rows: u64,
    /// The columns whose files give them no type: those of CSV, and of folders' names.
    untyped: IndexMap<String, Evidence>,
    notes: IndexSet<String>,
}

/// What the first pass has found.
pub(super) struct Findings {
    pub sources: Vec<Source>,
    pub rows: u64,
    /// The attributes that are not text only because of how their cells look.
    pub inferred: Vec<String>,
}

/// The first pass.
pub(super) fn survey(options: &ImportOptions, observer: &dyn Observer) -> Result<Findings> {
    observer.begin("checking", None);
    let (untyped, notes) = Default::default();
    let mut survey = Survey { options, observer, rows: 0, untyped, notes };
    let (mut sources, mut columns) = (Vec::new(), IndexSet::new());
    for path in &options.files {
        sources.push(survey.add(path, &mut columns).with_context(|| path.display().to_string())?);
    }
    if let (true, Some(path)) = (columns.is_empty(), options.files.first()) {
        bail!("{}: it is empty", path.display());
    }
    let mut unknown = Vec::from_iter(options.ignored.iter().filter(|it| !columns.contains(*it)));
    let check_all_known = |unknown: &[&String]| match unknown.first() {
        Some(name) => {
            bail!("no file has a column {name:?} for --ignore; there are {}", listed(&columns))
        }
        None => Ok(()),
    };
    if !columns.contains(MARKS_COLUMN) {
        check_all_known(&unknown)?;
    }
    if let Some(name) = &options.as_of {
        let there = listed(&columns);
        ensure!(
            columns.contains(name),
            "no file has a column {name:?} for --as-of; there are {there}"
        );
        let is_free = matches!(options.use_of(name), ColumnUse::Attribute(_));
        ensure!(is_free, "column {name:?} is for --as-of, so it cannot be the key or be ignored");
    }
    survey.check_options_apply(&sources)?;
    let types = survey.settle_types()?;
    for Source { format, shared, .. } in &mut sources {
        if let FileFormat::Csv(file) = format {
            file.set_types(&types);
        }
        for (name, value) in shared {
            if let Value::String(cell) = value
                && let Ok(Some(typed)) = types[&*name].value(cell, options.decimal)
            {
                *value = typed.to_owned();
            }
        }
    }
    // Marks may name an attribute that has no column.
    for source in &sources {
        if !unknown.is_empty() {
            source.read(options, &mut |_, row| {
                for name in row.iter().flat_map(marks::marked_names) {
                    unknown.retain(|it| ***it != *name);
                }
                Ok(())
            })?;
        }
    }
    check_all_known(&unknown)?;
    survey.notes.iter().for_each(|note| observer.note(note));
    let is_inferred = |(name, it): &(String, ColumnType)| {
        *it != ColumnType::Text && options.as_of.as_ref() != Some(name)
    };
    let inferred = types.into_iter().filter(is_inferred).map(|(name, _)| name).collect();
    Ok(Findings { sources, rows: survey.rows, inferred })
}

impl Survey<'_> {
    pub(super) fn count_row(&mut self) {
        self.rows += 1;
        self.observer.advance(1);
    }

    /// The user is told once, however many files give the same note.
    pub(super) fn note(&mut self, text: String) {
        self.notes.insert(text);
    }

    /// Takes what one file shows of a column.
    pub(super) fn add_evidence(&mut self, column: &str, evidence: Evidence, trusts_points: bool) {
        self.untyped.entry(column.into()).or_default().merge(evidence, trusts_points);
    }

    /// Reads a whole file, and adds the names of its columns to `columns`.
    fn add(&mut self, path: &Path, columns: &mut IndexSet<String>) -> Result<Source> {
        let (options, mut in_folders) = (self.options, folders::columns(path)?);
        let ending = path.extension().unwrap_or_default().to_string_lossy().to_lowercase();
        if let Some(note) = check_encoding(path, options.encoding.filter(|_| ending != "parquet"))?
        {
            self.note(format!("{}: {note}", path.display()));
        }
        let named = options.ignored.iter().chain([&options.key]);
        let (mut is_export, mut left_out) = (false, Vec::from_iter(named.map(Name::from)));
        let (format, own) = match &*ending {
            "csv" | "tsv" | "txt" => {
                let file = CsvFile::survey(path, self)?;
                let names = file.names().to_vec();
                (FileFormat::Csv(file), names)
            }
            "jsonl" | "ndjson" | "json" => {
                let named = options.ignored.iter().chain(&options.as_of);
                let marks = (!options.ignored.is_empty()).then(|| MARKS_COLUMN.to_owned());
                let sought = named.chain(in_folders.iter().map(|it| &it.0)).chain(&marks);
                (FileFormat::JsonLines, json_lines::survey(path, sought.collect(), self)?)
            }
            "parquet" => {
                let file = ParquetFile::survey(path, self)?;
                (is_export, left_out) = (file.is_export, file.left_out);
                if is_export {
                    in_folders.clear();
                }
                (FileFormat::Parquet, file.names)
            }
            _ => bail!(
                "its name must end in .csv, .tsv, .jsonl or .parquet; unpack a compressed file, and \
                 save a spreadsheet as CSV"
            ),
        };
        if !matches!(format, FileFormat::Parquet) {
            check_has_no_copies(&own, &options.ignored)?;
        }
        in_folders.retain(|(name, _)| !own.contains(name));
        columns.extend(own.into_iter().chain(in_folders.iter().map(|it| it.0.clone())));
        let mut shared = Vec::new();
        for (name, cell) in in_folders.into_iter().filter(|it| !options.ignored.contains(&it.0)) {
            self.note(format!("column {name:?} is taken from the folders' names; see --ignore"));
            if cell.is_none() {
                self.note(format!("column {name:?} is left out where a folder's name says NULL"));
            }
            let mut evidence = Evidence::default();
            if let Some(cell) = cell.filter(|cell| !options.is_null(cell)) {
                evidence.add(&cell, options.decimal, || format!("{} has {cell:?}", path.display()));
                shared.push((name.clone(), Value::String(cell.into())));
            }
            self.add_evidence(&name, evidence, true);
        }
        if !options.nulls.is_empty() && !matches!(format, FileFormat::Csv(_)) {
            self.note("in JSON Lines and Parquet, --null applies only to the key".into());
        }
        Ok(Source { path: path.into(), is_export, left_out, format, shared })
    }

    /// An option that no file has a use for was probably meant for other files.
    fn check_options_apply(&self, sources: &[Source]) -> Result<()> {
        let ImportOptions { encoding, decimal, header_line, quotes, .. } = self.options;
        let has_csv = sources.iter().any(|it| matches!(it.format, FileFormat::Csv(_)));
        let has_text = sources.iter().any(|it| !matches!(it.format, FileFormat::Parquet));
        for (option, is_given, applies) in [
            ("--encoding", encoding.is_some(), has_text),
            // It also applies to the values in folders' names.
            ("--decimal", decimal.is_some(), has_csv || !self.untyped.is_empty()),
            ("--header-line", header_line.is_some(), has_csv),
            ("--quotes", quotes.is_some(), has_csv),
        ] {
            ensure!(applies || !is_given, "{option} applies to none of these files; leave it out");
        }
        Ok(())
    }

    fn settle_types(&mut self) -> Result<IndexMap<String, ColumnType>> {
        for name in &self.options.text {
            ensure!(
                self.untyped.contains_key(name),
                "no CSV file has a column {name:?} for --text"
            );
        }
        let mut types = IndexMap::new();
        for (name, evidence) in std::mem::take(&mut self.untyped) {
            let (column_type, remark) = match self.options.text.contains(&name) {
                true => (ColumnType::Text, None),
                false => evidence.verdict(),
            };
            self.notes.extend(remark.map(|remark| format!("column {name:?} {remark}")));
            types.insert(name, column_type);
        }
        Ok(types)
    }
}

impl Source {
    pub(super) fn read(&self, options: &ImportOptions, visit: RowVisitor<'_>) -> Result<()> {
        let path = &self.path;
        let visit = &mut |line, row: RowResult| visit(line, row.map(|row| self.completed(row)));
        match &self.format {
            FileFormat::Csv(file) => file.read(path, options, visit),
            FileFormat::JsonLines => json_lines::read(path, options, visit),
            FileFormat::Parquet => {
                ParquetFile::open(path, options).and_then(|it| it.read(options, visit))
            }
        }
        .with_context(|| path.display().to_string())
    }

    fn completed(&self, mut row: Row) -> Row {
        if !self.shared.is_empty() {
            let shared = self.shared.iter().map(|(name, value)| (&**name, Some(value.as_ref())));
            row.changes = row.changes.iter().chain(shared).collect();
        }
        row
    }
}

/// What becomes of one of a table's columns.
#[derive(Clone, PartialEq)]
pub(super) enum ColumnUse {
    Key,
    Attribute(Name),
    Ignored,
}

impl ImportOptions {
    pub(super) fn is_null(&self, cell: &str) -> bool {
        self.nulls.iter().any(|null| null.trim_ascii() == cell.trim_ascii())
    }

    pub(super) fn use_of(&self, column: &str) -> ColumnUse {
        if column == self.key {
            ColumnUse::Key
        } else if self.ignored.iter().any(|ignored| ignored == column) {
            ColumnUse::Ignored
        } else {
            ColumnUse::Attribute(column.into())
        }
    }

    /// Columns with no name pass, since they do no harm while they are empty.
    pub(super) fn uses_of(&self, columns: &[&str]) -> Result<Vec<ColumnUse>> {
        if !columns.contains(&&*self.key) {
            bail!(self.no_key_among(columns));
        }
        let mut seen = BTreeSet::new();
        let checked = |&column: &&str| {
            let (usage, name) = (self.use_of(column), excerpt(column));
            let most = limits::NAME_BYTES;
            if usage == ColumnUse::Key || (usage != ColumnUse::Ignored && !column.is_empty()) {
                ensure!(
                    seen.insert(column.to_owned()),
                    "two columns are named {name:?}; rename one"
                );
                ensure!(column.len() <= most, "the name of column {name:?} is over {most} bytes");
            }
            Ok(usage)
        };
        columns.iter().map(checked).collect()
    }

    pub(super) fn no_key_among(&self, columns: &[impl AsRef<str>]) -> String {
        format!("it has no column {:?} for --key, but has {}", self.key, listed(columns))
    }

    pub(super) fn entity(&self, key: Option<ValueRef<'_>>) -> RowResult<Key> {
        let text = match key {
            Some(ValueRef::String(text)) => text,
            Some(ValueRef::Integer(number)) => &number.to_string(),
            None => "",
            Some(_) => return Err(in_column(&self.key, NOT_A_KEY)),
        };
        if text.trim().is_empty() || self.is_null(text) {
            return Err(in_column(&self.key, "the key is missing"));
        }
        self.prefixed(text)
    }

    pub(super) fn prefixed(&self, text: &str) -> RowResult<Key> {
        let most = limits::KEY_BYTES;
        if self.prefix.len() + text.len() > most {
            Err(in_column(&self.key, format!("the key is over {most} bytes")))
        } else {
            Ok(Key::from(&*self.prefix) + text)
        }
    }
}

fn listed(columns: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    columns.into_iter().take(40).map(|it| format!("{:?}", excerpt(it.as_ref()))).join(", ")
}

pub(super) fn in_column(column: &str, problem: impl Display) -> String {
    format!("column {:?}: {problem}", excerpt(column))
}
