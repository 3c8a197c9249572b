//! CSV records, with their lines as an editor numbers them.
//!
//! The parser accepts any quoting, so a stray quote would silently make one cell of the rows after
//! it. Each record's own text is kept to notice that, and to bound its size.

use std::collections::VecDeque;
use std::io::{self, Read};

use anyhow::{Context, Result};
use csv::{ByteRecord, Reader, ReaderBuilder};

use crate::import::source::ROW_BYTES;

pub(super) struct Records<R> {
    reader: Reader<Recorder<R>>,
    delimiter: u8,
    lines: LineCounter,
    record: Record,
}

#[derive(Clone, Default)]
pub(super) struct Record {
    pub cells: ByteRecord,
    pub line: u64,
    /// If a stray quote has made it run on: the line that it ends on.
    pub runs_on_to: Option<u64>,
    /// A cell goes on after its closing quote, so the parser has dropped quotes that may be text.
    pub has_stray_quote: bool,
}

impl<R: Read> Records<R> {
    pub(super) fn new(text: R, delimiter: u8) -> Self {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(delimiter).has_headers(false).flexible(true);
        let reader = builder.from_reader(Recorder { text, unparsed: VecDeque::new() });
        let lines = LineCounter { line: 1, previous: 0 };
        Self { reader, delimiter, lines, record: Record::default() }
    }

    /// The next record that is not blank.
    pub(super) fn next(&mut self) -> Result<Option<&Record>> {
        let Self { reader, delimiter, lines, record } = self;
        loop {
            let start = reader.position().byte();
            let has_read = reader.read_byte_record(&mut record.cells);
            if !has_read.with_context(|| format!("line {}", lines.line))? {
                return Ok(None);
            }
            let length = (reader.position().byte() - start) as usize;
            let (mut span, mut quoting, mut is_loose) = (None, Quoting::CellStart, false);
            for byte in reader.get_mut().unparsed.drain(..length) {
                if !lines.ends_line(byte) {
                    span.get_or_insert((lines.line, 0)).1 = lines.line;
                }
                quoting = quoting.after(byte, *delimiter);
                is_loose |= matches!(quoting, Quoting::Padded | Quoting::Stray);
            }
            if let Some((first, last)) = span.filter(|_| !record.cells.iter().all(is_blank)) {
                record.has_stray_quote = quoting == Quoting::Stray;
                let runs_on = quoting == Quoting::Open || (is_loose && last > first);
                (record.line, record.runs_on_to) = (first, runs_on.then_some(last));
                return Ok(Some(record));
            }
        }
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
    /// Some cell went on after its closing quote.
    Stray,
}

impl Quoting {
    fn after(self, byte: u8, delimiter: u8) -> Self {
        match (self, byte) {
            (Self::Open, b'"') => Self::Closed,
            (Self::Open | Self::Stray, _) => self,
            (Self::CellStart | Self::Closed, b'"') => Self::Open,
            _ if byte == delimiter || byte == b'\r' || byte == b'\n' => Self::CellStart,
            (Self::Closed | Self::Padded, b' ') => Self::Padded,
            (Self::Closed | Self::Padded, _) => Self::Stray,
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

/// Keeps a copy of what the parser has read and not yet returned as a record.
struct Recorder<R> {
    text: R,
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
        let length = self.text.read(buffer)?;
        self.unparsed.extend(&buffer[..length]);
        Ok(length)
    }
}
