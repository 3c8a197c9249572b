//! CSV records, with their lines as an editor numbers them.
//!
//! The parser accepts any quoting, so a stray quote would silently make one cell of the rows after
//! it. Each record's own text is kept to notice that, and to bound its size.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, Read};
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use csv::{ByteRecord, Reader, ReaderBuilder};

use crate::import::source::ROW_BYTES;

#[derive(Clone, Copy)]
pub(super) struct Dialect {
    pub delimiter: u8,
    /// A quote at the start of a cell encloses it.
    pub has_quotes: bool,
    /// The spaces and tabs around a delimiter are no part of any cell.
    pub is_padded: bool,
}

impl Dialect {
    pub(super) fn pads_with(self, byte: u8) -> bool {
        b" \t".contains(&byte) && byte != self.delimiter
    }
}

pub(super) struct Records<R> {
    reader: Reader<Recorder<R>>,
    dialect: Dialect,
    lines: LineCounter,
    record: Record,
}

#[derive(Clone, Default)]
pub(super) struct Record {
    pub cells: ByteRecord,
    pub line: u64,
    pub last_line: u64,
    /// The places of the cells that are enclosed in quotes.
    pub quoted: Vec<usize>,
    /// How many spaces followed the closing quote at each such place. They are not in `cells`.
    pub padding: BTreeMap<usize, usize>,
    /// An empty row comes just before it.
    pub follows_gap: bool,
    /// A stray quote has made it take in what follows.
    pub runs_on: bool,
    /// A cell goes on after its closing quote, so the parser has dropped quotes that may be text.
    pub has_stray_quote: bool,
}

impl<R: Read> Records<R> {
    pub(super) fn new(text: R, dialect: Dialect) -> Self {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(dialect.delimiter).quoting(dialect.has_quotes);
        builder.has_headers(false).flexible(true);
        let reader = builder.from_reader(Recorder {
            text,
            dialect,
            quoting: Quoting::CellStart,
            unparsed: VecDeque::new(),
        });
        let lines = LineCounter { line: 1, previous: 0 };
        Self { reader, dialect, lines, record: Record::default() }
    }

    /// The next record that is not blank.
    pub(super) fn next(&mut self) -> Result<Option<&Record>> {
        let Self { reader, dialect, lines, record } = self;
        loop {
            let start = reader.position().byte();
            let has_read = reader.read_byte_record(&mut record.cells);
            if !has_read.with_context(|| format!("line {}", lines.line))? {
                return Ok(None);
            }
            let length = (reader.position().byte() - start) as usize;
            let (mut span, mut quoting, mut is_loose) = (None, Quoting::CellStart, false);
            let (mut place, mut has_stray_quote) = (0, false);
            record.quoted.clear();
            record.padding.clear();
            for byte in reader.get_mut().unparsed.drain(..length) {
                if !lines.ends_line(byte) {
                    span.get_or_insert((lines.line, 0)).1 = lines.line;
                }
                let next = quoting.after(byte, *dialect);
                if quoting.is_closed() && next == Quoting::CellStart {
                    record.quoted.push(place);
                } else if next == Quoting::Padded {
                    *record.padding.entry(place).or_default() += 1;
                }
                place += usize::from(next == Quoting::CellStart && byte == dialect.delimiter);
                quoting = next;
                has_stray_quote |= quoting == Quoting::Stray;
                is_loose |= has_stray_quote || (quoting == Quoting::Padded && !dialect.is_padded);
            }
            record.quoted.extend(quoting.is_closed().then_some(place));
            record.drop_padding();
            if let Some((first, last)) = span.filter(|_| !record.cells.iter().all(is_blank)) {
                record.has_stray_quote = has_stray_quote;
                record.runs_on = quoting == Quoting::Open || (is_loose && last > first);
                record.follows_gap = first > record.last_line + 1;
                (record.line, record.last_line) = (first, last);
                return Ok(Some(record));
            }
        }
    }
}

impl Record {
    fn drop_padding(&mut self) {
        self.padding.retain(|place, _| self.quoted.binary_search(place).is_ok());
        if !self.padding.is_empty() {
            let spaces = |place| self.padding.get(&place).copied().unwrap_or(0);
            let cells = self.cells.iter().enumerate();
            self.cells = cells.map(|(at, it)| &it[..it.len().saturating_sub(spaces(at))]).collect();
        }
    }

    /// How many cells it has, through the last that is not blank.
    pub(super) fn width(&self) -> usize {
        self.cells.iter().rposition(|cell| !is_blank(cell)).map_or(0, |last| last + 1)
    }

    /// Whether a cell has both a line break and the delimiter.
    pub(super) fn has_divided_lines(&self, delimiter: u8) -> bool {
        let mut cells = self.cells.iter();
        cells.any(|cell| cell.contains(&delimiter) && cell.iter().any(|it| b"\r\n".contains(it)))
    }

    /// The cells of several lines, most of which would be as wide as a row if quotes were text.
    pub(super) fn cells_of_rows(&self, delimiter: u8, row: RangeInclusive<usize>) -> Vec<&[u8]> {
        let has_rows = |&(place, cell): &(usize, &[u8])| {
            let lines = Vec::from_iter(cell.split(|byte| b"\r\n".contains(byte)));
            let (last, mut rows, mut others) = (lines.len() - 1, 0, 0);
            for (nth, line) in lines.into_iter().enumerate() {
                let before = if nth == 0 { place } else { 0 };
                let after = if nth == last { self.cells.len() - 1 - place } else { 0 };
                if row.contains(&(before + line.split(|it| *it == delimiter).count() + after)) {
                    rows += 1;
                } else if nth == 0 || nth == last || !is_blank(line) {
                    others += 1;
                }
            }
            rows > 1 && rows >= others
        };
        self.cells.iter().enumerate().filter(has_rows).map(|(_, cell)| cell).collect()
    }
}

pub(super) fn is_blank(cell: &[u8]) -> bool {
    cell.trim_ascii().is_empty()
}

#[derive(Clone, Copy, PartialEq)]
enum Quoting {
    CellStart,
    Unquoted,
    Open,
    Closed,
    /// Only spaces have followed the closing quote.
    Padded,
    /// The cell went on after its closing quote.
    Stray,
}

impl Quoting {
    fn is_closed(self) -> bool {
        matches!(self, Self::Closed | Self::Padded)
    }

    fn after(self, byte: u8, Dialect { delimiter, has_quotes, .. }: Dialect) -> Self {
        match (self, byte) {
            (Self::Open, b'"') => Self::Closed,
            (Self::Open, _) => self,
            (Self::CellStart | Self::Closed, b'"') if has_quotes => Self::Open,
            _ if byte == delimiter || byte == b'\r' || byte == b'\n' => Self::CellStart,
            (Self::Closed | Self::Padded, b' ' | b'\t') => Self::Padded,
            (Self::Closed | Self::Padded | Self::Stray, _) => Self::Stray,
            (Self::CellStart | Self::Unquoted, _) => Self::Unquoted,
        }
    }
}

struct LineCounter {
    line: u64,
    previous: u8,
}

impl LineCounter {
    fn ends_line(&mut self, byte: u8) -> bool {
        let previous = std::mem::replace(&mut self.previous, byte);
        self.line += u64::from(byte == b'\r' || (byte == b'\n' && previous != b'\r'));
        byte == b'\r' || byte == b'\n'
    }
}

/// Keeps a copy of what the parser has read and not yet returned as a record. It drops the padding
/// before a cell, behind which the parser would see no quote.
struct Recorder<R> {
    text: R,
    dialect: Dialect,
    quoting: Quoting,
    unparsed: VecDeque<u8>,
}

impl<R: Read> Read for Recorder<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unparsed.len() > ROW_BYTES {
            let most = ROW_BYTES >> 20;
            return Err(io::Error::other(format!(
                "the row is over {most} MiB; is a quote left open?"
            )));
        }
        let length = if self.dialect.is_padded {
            self.read_unpadded(buffer)?
        } else {
            self.text.read(buffer)?
        };
        self.unparsed.extend(&buffer[..length]);
        Ok(length)
    }
}

impl<R: Read> Recorder<R> {
    fn read_unpadded(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let (length, mut kept) = (self.text.read(buffer)?, 0);
            for at in 0..length {
                if self.quoting != Quoting::CellStart || !self.dialect.pads_with(buffer[at]) {
                    self.quoting = self.quoting.after(buffer[at], self.dialect);
                    buffer[kept] = buffer[at];
                    kept += 1;
                }
            }
            if kept > 0 || length == 0 {
                return Ok(kept);
            }
        }
    }
}
