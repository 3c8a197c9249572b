//! Finds a CSV file's delimiter and header, from the one thing known: the header names the key.
//!
//! A title or a row of data may name it too. Where that leaves two readings, the user must choose.

use std::cmp::Reverse;
use std::io::Read;

use anyhow::{Result, anyhow, bail, ensure};
use itertools::Itertools;
use meridian_model::limits;

use super::doubts::Doubt;
use super::records::{Dialect, Record, Records, is_blank};
use crate::import::ImportOptions;
use crate::import::text::{utf8, without_mark};
use crate::import::types::{self, Evidence};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header is looked for in this much of the file.
const SAMPLE_BYTES: u64 = 2 << 20;
const SAMPLE_RECORDS: usize = 100;
/// What people and programs write in place of a number, in lower case and with only its letters.
const PLACEHOLDERS: &str =
    "na nan nat nd ns null nil none missing unknown tbd tba x inf infinity error";

pub(super) struct Header {
    pub dialect: Dialect,
    pub record: Record,
    pub names: Vec<String>,
    /// Something other than blank lines comes before it.
    pub has_title: bool,
    /// The names that are text, in lower case and sorted, each with its place.
    words: Vec<(String, usize)>,
}

/// The first records, as one delimiter divides them.
struct Sample {
    dialect: Dialect,
    records: Vec<Record>,
}

/// A record of a sample, with those around it.
#[derive(Clone, Copy)]
struct Candidate<'a> {
    dialect: Dialect,
    above: &'a [Record],
    record: &'a Record,
    below: &'a [Record],
}

impl Header {
    pub(super) fn find(file: impl Read, options: &ImportOptions) -> Result<Self> {
        let (mut text, key) = (Vec::new(), options.key.as_bytes());
        file.take(SAMPLE_BYTES).read_to_end(&mut text)?;
        let samples: Vec<_> =
            DELIMITERS.iter().map(|it| Sample::new(&text, *it, options)).try_collect()?;
        let mut all = Vec::from_iter(samples.iter().flat_map(Sample::candidates));
        all.retain(|it| !it.splits_a_file_of_tabs() && !it.splits_at_padding());
        if let Some(line) = options.header_line {
            all.retain(|it| it.record.line == line);
            ensure!(!all.is_empty(), "no row starts on line {line}, for --header-line");
        }
        all.sort_by_key(|it| (it.record.line, Reverse(filled(it.record))));
        let mut keyed = Vec::from_iter(all.iter().filter(|it| place_of(key, it.record).is_some()));
        keyed.dedup_by_key(|it| it.record.line);
        let is_title = |it: &Candidate| keyed.iter().any(|header| it.is_title_of(header, key));
        let Some(found) = keyed.iter().find(|it| !is_title(it)) else {
            ensure!(
                !text.contains(&0),
                "it is not text, or is UTF-16 with no byte-order mark and needs --encoding utf-16le"
            );
            let widest = all.iter().min_by_key(|it| Reverse(filled(it.record)));
            let Some(widest) = widest else { bail!("it is empty") };
            bail!(options.no_key_among(&names(widest.record)?));
        };
        let (record, line) = (found.record.clone(), found.record.line);
        ensure!(!record.runs_on, "line {line}: a quote is left open");
        let readings = all.iter().filter(|it| it.record.line == line && it.record.cells.len() > 1);
        // Any tabs that another reading has are padding.
        let mut delimiters = (readings.clone())
            .filter(|it| it.dialect.delimiter != b'\t' && place_of(key, it.record).is_some());
        if let Some((one, other)) = delimiters.next_tuple() {
            let [one, other] = [one, other].map(|it| char::from(it.dialect.delimiter));
            bail!(
                "line {line} names the key, whether {one:?} or {other:?} divides it; rename the \
                 column that has the key's name as a part of its own"
            );
        }
        if let Some(rival) = readings.filter_map(|it| it.rival_above(key)).next() {
            bail!(
                "line {line} names the key, but line {} may be the header: {}. Correct --key, or \
                 pass --header-line {line}",
                rival.line,
                options.no_key_among(&names(rival)?)
            );
        }
        if let Some(row) = found.row_above(options) {
            bail!(
                "line {} may be a row, but the header is line {line}; put the header first, or to \
                 skip what is above it, pass --header-line {line}",
                row.line
            );
        }
        let dialect = Dialect { is_padded: is_padded(&text, found)?, ..found.dialect };
        let names = names(&record)?;
        let words = names.iter().map(|name| name.to_ascii_lowercase()).zip(0..);
        let words = words.filter(|it| !it.0.is_empty() && types::is_text(&it.0)).sorted().collect();
        Ok(Self { dialect, names, record, has_title: !found.above.is_empty(), words })
    }

    /// Whether a record is below the header, and no repeat of it, as joined files have.
    pub(super) fn has_row(&self, record: &Record) -> bool {
        record.line > self.record.line && !labels(record).eq(labels(&self.record))
    }

    /// Whether a record is below the header, and no delimiter would divide it.
    pub(super) fn may_be_footer(&self, record: &Record) -> bool {
        record.line > self.record.line
            && self.record.width() > 1
            && record.cells.len() == 1
            && !record.cells[0].iter().any(|byte| DELIMITERS.contains(byte))
    }

    /// Fails if a later record may be a header too. `columns` has what the rows between them show.
    pub(super) fn check_is_only_one(
        &self,
        record: &Record,
        columns: &[Evidence],
        options: &ImportOptions,
    ) -> Result<Option<Doubt>> {
        let on_key = self.check_key_name(record, columns, options)?;
        Ok(on_key.or(self.check_shared_names(record, columns, options)?))
    }

    /// Finds a header that calls the key something else, ends a row, or has another delimiter.
    fn check_shared_names(
        &self,
        record: &Record,
        columns: &[Evidence],
        options: &ImportOptions,
    ) -> Result<Option<Doubt>> {
        let places = labels(record).enumerate();
        let places = Vec::from_iter(places.filter_map(|(at, it)| Some((at, self.column_of(it)?))));
        let is_joint = self.may_be_joint(record) || self.has_other_delimiter(record);
        if places.is_empty() && !is_joint {
            return Ok(None);
        }
        let shared = places.iter().unique_by(|it| it.1).count();
        let (has_several, has_all_but_one) = (shared > 1, shared + 1 >= self.record.width());
        let is_value = |cell: &str| !cell.is_empty() && !options.is_null(cell);
        let mut typed = labels(record).zip(columns).filter(|(_, column)| column.is_typed());
        let stands_out = record.follows_gap
            || (is_all_text(record) && typed.any(|(cell, _)| utf8(cell).is_ok_and(is_value)));
        // A row may name columns, as a match's winner is `home`, so one sign is too few.
        let signs = [has_several, has_all_but_one, stands_out].into_iter().filter(|it| *it).count();
        let moves_columns = signs > 1 && places.iter().any(|(at, own)| at != own);
        let (first, line) = (self.record.line, record.line);
        ensure!(
            options.header_line.is_some() || !(is_joint || moves_columns),
            "line {line} seems to have another header than line {first}; save each table as a file \
             of its own, or if it is a row, pass --header-line {first}"
        );
        Ok((is_joint || signs > 0).then_some(Doubt::HeaderNames))
    }

    /// Whether a record may be a row with no line break, and then a header with one of these names.
    /// That header's first name would be the end of the row's last cell.
    fn may_be_joint(&self, record: &Record) -> bool {
        let has_name = |(at, cell): (usize, &[u8])| {
            let cell = cell.strip_suffix(b"\"").unwrap_or(cell);
            let last_start = if at + 1 < record.width() { cell.len() } else { 0 };
            let mut starts = cell.len().saturating_sub(limits::NAME_BYTES)..=last_start;
            starts.any(|start| self.column_of(&cell[start..]).is_some())
        };
        record.width() > self.names.len()
            && labels(record).enumerate().skip(self.record.width().saturating_sub(1)).any(has_name)
    }

    /// Whether a record is too short for a row, and another delimiter sets off a name in it.
    fn has_other_delimiter(&self, record: &Record) -> bool {
        let is_delimiter = |byte: &u8| DELIMITERS.contains(byte);
        let divided = labels(record).filter(|cell| cell.iter().any(is_delimiter));
        let mut pieces = divided.flat_map(|cell| cell.split(|it| is_delimiter(it) || *it == b'"'));
        record.cells.len() < self.record.width()
            && pieces.any(|it| self.column_of(it.trim_ascii()).is_some())
    }

    /// The place of the column that a cell names, in any case.
    fn column_of(&self, cell: &[u8]) -> Option<usize> {
        let lowered = || cell.iter().map(u8::to_ascii_lowercase);
        let found = self.words.binary_search_by(|(word, _)| word.bytes().cmp(lowered()));
        found.ok().map(|nth| self.words[nth].1)
    }

    fn check_key_name(
        &self,
        record: &Record,
        columns: &[Evidence],
        options: &ImportOptions,
    ) -> Result<Option<Doubt>> {
        let (key, first, line) = (options.key.as_bytes(), self.record.line, record.line);
        if !labels(record).any(|cell| cell.eq_ignore_ascii_case(key)) {
            return Ok(None);
        }
        let named = || labels(&self.record).filter(|name| !name.is_empty());
        let shared =
            named().filter(|name| labels(record).any(|it| it.eq_ignore_ascii_case(name))).count();
        ensure!(
            shared < named().count().max(2),
            "line {line} is another header than line {first}; save each table as a file of its own"
        );
        let own_place = place_of(key, &self.record);
        let is_suspect = |place: usize| {
            // A title has a label before the key's name, and a header seldom has numbers.
            let may_follow_title = own_place != Some(0)
                && line - first < SAMPLE_RECORDS as u64
                && (named().any(|name| name.ends_with(b":")) || is_all_text(record));
            Some(place) == own_place
                || record.follows_gap
                || may_follow_title
                || columns.get(place).is_some_and(Evidence::is_typed)
        };
        let names_key = !key.is_empty() && place_of(key, record).is_some_and(is_suspect);
        ensure!(
            options.header_line.is_some() || !(shared > 1 || names_key),
            "lines {first} and {line} both name the key, and either may be the header; say which \
             with --header-line, or if both are, save each table as a file of its own"
        );
        Ok((!key.is_empty()).then_some(Doubt::KeyName))
    }
}

impl Sample {
    fn new(text: &[u8], delimiter: u8, options: &ImportOptions) -> Result<Self> {
        let has_quotes = options.quotes != Some(false);
        let dialect = Dialect { delimiter, has_quotes, is_padded: true };
        let (mut reader, mut records) = (Records::new(text, dialect), Vec::new());
        while records.len() < SAMPLE_RECORDS
            && let Some(record) = reader.next()?
        {
            if Some(record.line) >= options.header_line {
                records.push(record.clone());
            }
        }
        Ok(Self { dialect, records })
    }

    fn candidates(&self) -> impl Iterator<Item = Candidate<'_>> {
        self.records.iter().enumerate().map(|(nth, record)| {
            let (above, below) = (&self.records[..nth], &self.records[nth + 1..]);
            Candidate { dialect: self.dialect, above, record, below }
        })
    }
}

impl Candidate<'_> {
    /// Whether it is like `Sorted by,id`, above a table that is wider.
    fn is_title_of(&self, header: &Self, key: &[u8]) -> bool {
        let (own, wider) = (self.record.width(), header.record.width());
        self.record.line < header.record.line
            && own < wider
            && (own == 1 || place_of(key, self.record) != Some(0))
            && (own == 1 || self.dialect.delimiter == header.dialect.delimiter)
            && header.below.first().is_some_and(|row| row.cells.len() >= wider)
    }

    /// A record above that may be the header of a table in which this one is a row.
    fn rival_above(&self, key: &[u8]) -> Option<&Record> {
        let mut as_wide = self.above.iter().filter(|it| it.width() >= self.record.width());
        let first = as_wide.next()?;
        let is_set_apart =
            self.record.follows_gap && !self.below.first().is_some_and(|it| it.follows_gap);
        let is_title = is_set_apart
            && as_wide.next().is_none()
            && !labels(first).any(|cell| cell.eq_ignore_ascii_case(key));
        (!is_title).then_some(first)
    }

    /// A record above that would write a value if it were below, and is no title.
    fn row_above(&self, options: &ImportOptions) -> Option<&Record> {
        let key = options.key.as_bytes();
        let key_place = place_of(key, self.record)?;
        let after_gap = self.above.iter().chain([self.record]).rfind(|it| it.follows_gap);
        let rows = self.above.iter().filter(|it| {
            let is_set_apart = after_gap.is_some_and(|below| it.line < below.line);
            it.cells.len() >= self.record.width()
                && !is_blank(&it.cells[key_place])
                && filled(it) > 1
                && !it.cells[0].trim_ascii().ends_with(b":")
                && !(is_set_apart && self.is_unlike_the_rows(it, key_place, options))
        });
        match rows.exactly_one() {
            // A spreadsheet saves the title `Sorted by,id` with as many cells as the table has.
            Ok(only) => place_of(key, only).is_none().then_some(only),
            Err(mut rows) => rows.next(),
        }
    }

    /// Whether a record above has only words or dates where the table's first row has numbers, as
    /// `Depot,Oslo` has above `a,1`.
    fn is_unlike_the_rows(
        &self,
        above: &Record,
        key_place: usize,
        options: &ImportOptions,
    ) -> bool {
        let is_number =
            |cell: &[u8]| !cell.is_empty() && utf8(cell).is_ok_and(|it| !types::is_text(it));
        let pairs = labels(above).zip(self.below.iter().take(1).flat_map(labels)).enumerate();
        let mut over_numbers = pairs
            .filter(|(at, (own, below))| *at != key_place && !own.is_empty() && is_number(below))
            .peekable();
        over_numbers.peek().is_some()
            && over_numbers.all(|(at, (own, _))| {
                utf8(own).is_ok_and(|it| !options.is_null(it) && !may_stand_for_a_number(it))
                    && self.below.iter().all(|row| labels(row).nth(at) != Some(own))
            })
    }

    /// Whether the tabs that divide it only pad another delimiter, in it and in the row below.
    fn splits_at_padding(&self) -> bool {
        let is_beside_every_tab = |delimiter: &u8, record: &Record| {
            let mut sides = labels(record).tuple_windows();
            record.width() > 1
                && sides
                    .all(|(left, right)| [left.last(), right.first()].contains(&Some(delimiter)))
        };
        let is_padding = |delimiter| {
            is_beside_every_tab(delimiter, self.record)
                && self.below.first().is_some_and(|row| is_beside_every_tab(delimiter, row))
        };
        self.dialect.delimiter == b'\t' && DELIMITERS.iter().any(is_padding)
    }

    /// Names often have commas in them, but a tab outside quotes is there to divide them, unless
    /// the rows have none and fit another delimiter.
    fn splits_a_file_of_tabs(&self) -> bool {
        let (width, first_row) = (self.record.width(), self.below.first());
        let fits = width > 1 && first_row.is_some_and(|row| row.cells.len() >= width);
        has_bare_tab(self.record, labels(self.record))
            && (!fits || self.below.iter().any(|row| has_bare_tab(row, row.cells.iter())))
    }
}

/// Whether a cell is like `3`, `007`, `<5`, `12 kg`, `-` or `N/A`, and not like a name or a date.
fn may_stand_for_a_number(cell: &str) -> bool {
    let is_formula_error = cell.starts_with('#') && cell.ends_with(['!', '?']);
    let cell = cell.trim_start_matches(|it: char| !it.is_alphanumeric());
    let unit = cell.trim_start_matches(|it: char| it.is_ascii_digit() || ".,' ".contains(it));
    let is_date = cell.split('.').count() == 3 && cell.split('.').nth(1).map(str::len) < Some(3);
    let is_amount = unit.len() < cell.len() && !unit.contains(char::is_numeric) && !is_date;
    let letters = cell.replace(|it: char| !it.is_alphabetic(), "").to_lowercase();
    cell.is_empty()
        || is_formula_error
        || is_amount
        || !types::is_text(cell)
        || PLACEHOLDERS.split(' ').any(|it| it == letters)
}

/// Whether the header has a space or a tab beside each of its delimiters.
fn is_padded(text: &[u8], header: &Candidate) -> Result<bool> {
    let mut records = Records::new(text, Dialect { is_padded: false, ..header.dialect });
    while let Some(record @ Record { cells, quoted, padding, .. }) = records.next()? {
        if record.line == header.record.line {
            let bare = |place| if quoted.contains(&place) { &[][..] } else { &cells[place] };
            let pads = |byte: Option<&u8>| byte.is_some_and(|it| header.dialect.pads_with(*it));
            let has_space = |at| {
                padding.contains_key(&(at - 1))
                    || pads(bare(at - 1).last())
                    || pads(bare(at).first())
            };
            return Ok(record.width() > 1 && (1..record.width()).all(has_space));
        }
    }
    Ok(false)
}

fn has_bare_tab<'a>(record: &Record, cells: impl Iterator<Item = &'a [u8]>) -> bool {
    cells.enumerate().any(|(place, cell)| cell.contains(&b'\t') && !record.quoted.contains(&place))
}

/// A record's cells as names. Behind a byte-order mark, the parser has left quotes in place.
fn labels(record: &Record) -> impl Iterator<Item = &[u8]> {
    record.cells.iter().take(record.width()).map(|cell| match without_mark(cell) {
        rest @ [b'"', name @ .., b'"'] if rest.len() < cell.len() => name.trim_ascii(),
        name => name.trim_ascii(),
    })
}

fn is_all_text(record: &Record) -> bool {
    labels(record).all(|cell| utf8(cell).is_ok_and(types::is_text))
}

fn place_of(name: &[u8], record: &Record) -> Option<usize> {
    labels(record).position(|cell| cell == name)
}

fn filled(record: &Record) -> usize {
    record.cells.iter().filter(|cell| !is_blank(cell)).count()
}

fn names(record: &Record) -> Result<Vec<String>> {
    let names = labels(record).pad_using(record.cells.len(), |_| b"");
    let names = names.map(|name| utf8(name).map(String::from));
    names.collect::<Result<_, _>>().map_err(|why| anyhow!("line {}: {why}", record.line))
}
