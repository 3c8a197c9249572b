//! A file of any kind, as a series of rows.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;
use itertools::Itertools;
use meridian_model::api::excerpt;
use meridian_model::{Changes, Key, Name, ValueRef, limits};

use super::csv::{CsvFile, CsvSurvey};
use super::parquet::ParquetFile;
use super::{ImportOptions, json_lines};
use crate::Observer;

/// The most of a text file that one row may take.
pub(super) const ROW_BYTES: usize = 32 << 20;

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
    format: FileFormat,
}

enum FileFormat {
    Csv(CsvFile),
    JsonLines,
    Parquet,
}

/// The first pass. It also returns how many rows the files have.
pub(super) fn survey(
    options: &ImportOptions,
    observer: &dyn Observer,
) -> Result<(Vec<Source>, u64)> {
    observer.begin("checking", None);
    let (mut sources, mut rows, mut csv) = (Vec::new(), 0, CsvSurvey::default());
    let mut count = |more| {
        rows += more;
        observer.advance(more);
    };
    for path in &options.files {
        let ending = path.extension().unwrap_or_default().to_string_lossy().to_lowercase();
        let format = match &*ending {
            "csv" | "tsv" | "txt" => {
                csv.add(path, options, observer, &mut count).map(FileFormat::Csv)
            }
            "jsonl" | "ndjson" | "json" => {
                json_lines::survey(path, options, &mut count).map(|()| FileFormat::JsonLines)
            }
            "parquet" => ParquetFile::open(path, options).map(|file| {
                count(file.rows());
                FileFormat::Parquet
            }),
            _ => Err(anyhow::anyhow!(
                "its name must end in .csv, .tsv, .jsonl or .parquet; unpack a compressed file, and \
                 save a spreadsheet as CSV"
            )),
        };
        let format = format.with_context(|| path.display().to_string())?;
        sources.push(Source { path: path.clone(), format });
    }
    let files = sources.iter_mut().filter_map(|source| match &mut source.format {
        FileFormat::Csv(file) => Some(file),
        _ => None,
    });
    csv.settle_types(files, options, observer)?;
    Ok((sources, rows))
}

impl Source {
    pub(super) fn read(&self, options: &ImportOptions, visit: RowVisitor<'_>) -> Result<()> {
        let path = &self.path;
        match &self.format {
            FileFormat::Csv(file) => file.read(path, options, visit),
            FileFormat::JsonLines => json_lines::read(path, options, visit),
            FileFormat::Parquet => {
                ParquetFile::open(path, options).and_then(|it| it.read(options, visit))
            }
        }
        .with_context(|| path.display().to_string())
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
    /// A text file's contents as UTF-8. If that is what it claims to be, it is passed on unchecked.
    pub(super) fn open_text(&self, path: &Path) -> Result<impl Read + use<>> {
        let encoding = self.encoding.filter(|encoding| *encoding != encoding_rs::UTF_8);
        let mut decoder = DecodeReaderBytesBuilder::new();
        decoder.encoding(encoding).bom_override(true).utf8_passthru(true).strip_bom(true);
        Ok(decoder.build(File::open(path)?))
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
            if usage != ColumnUse::Ignored && !column.is_empty() {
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
        let mut names = columns.iter().take(40).map(|it| format!("{:?}", excerpt(it.as_ref())));
        format!("it has no column {:?} for --key, but has {}", self.key, names.join(", "))
    }

    pub(super) fn entity(&self, key: Option<ValueRef<'_>>) -> RowResult<Key> {
        let prefix = Key::from(&*self.prefix);
        match key {
            Some(ValueRef::String(text)) if !text.is_empty() => Ok(prefix + text),
            Some(ValueRef::Integer(number)) => Ok(prefix + &number.to_string()),
            None | Some(ValueRef::String(_)) => Err(in_column(&self.key, "the key is missing")),
            Some(_) => Err(in_column(&self.key, "a key must be text or an integer")),
        }
    }
}

pub(super) fn in_column(column: &str, problem: impl Display) -> String {
    format!("column {:?}: {problem}", excerpt(column))
}

pub(super) fn utf8(bytes: &[u8]) -> RowResult<&str> {
    let advice = "it is not UTF-8; name the file's encoding, as in --encoding windows-1252";
    str::from_utf8(bytes).map_err(|_| advice.into())
}
