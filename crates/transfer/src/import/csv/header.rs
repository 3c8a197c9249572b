//! Finds a CSV file's delimiter and header, from the one thing known: the header names the key.

use std::cmp::Reverse;
use std::io::Read;

use anyhow::{Result, anyhow, bail, ensure};

use super::records::{Record, Records, is_blank};
use crate::import::ImportOptions;
use crate::import::source::utf8;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header is looked for in this much of the file.
const SAMPLE_BYTES: u64 = 2 << 20;
const SAMPLE_RECORDS: usize = 100;

pub(super) struct Header {
    pub delimiter: u8,
    pub line: u64,
    pub names: Vec<String>,
    /// Something other than blank lines comes before it.
    pub has_title: bool,
}

struct Candidate {
    delimiter: u8,
    record: Record,
    has_title: bool,
    /// The next record has more cells filled, as it would after a title.
    is_outdone: bool,
}

impl Header {
    pub(super) fn find(text: impl Read, options: &ImportOptions) -> Result<Self> {
        let mut sample = Vec::new();
        text.take(SAMPLE_BYTES).read_to_end(&mut sample)?;
        let candidates = candidates(&sample)?;
        let is_key = |cell: &[u8]| cell.trim_ascii() == options.key.as_bytes();
        let mut keyed =
            Vec::from_iter(candidates.iter().filter(|it| it.record.cells.iter().any(is_key)));
        keyed.sort_by_key(|it| (it.record.line, Reverse(filled(&it.record)), !it.is_outdone));
        keyed.dedup_by_key(|it| it.record.line);
        // A title may have the key's name in it too. But so may a row, and that must not be taken
        // for the header just because the real one leaves a column unnamed.
        let is_title = |it: &Candidate| {
            it.is_outdone && it.record.cells.iter().skip(filled(&it.record)).all(is_blank)
        };
        let Some(found) = keyed.iter().find(|it| !is_title(it)).or(keyed.first()) else {
            ensure!(
                !sample.contains(&0),
                "it is not text, or is UTF-16 with no byte-order mark and needs --encoding utf-16le"
            );
            let widest =
                candidates.iter().min_by_key(|it| (Reverse(filled(&it.record)), it.record.line));
            let Some(widest) = widest else { bail!("it is empty") };
            bail!(options.no_key_among(&names(&widest.record)?));
        };
        let Candidate { delimiter, ref record, has_title, .. } = **found;
        ensure!(record.runs_on_to.is_none(), "line {}: a quote is left open", record.line);
        Ok(Self { delimiter, line: record.line, names: names(record)?, has_title })
    }
}

/// The first records, as each delimiter divides them.
fn candidates(sample: &[u8]) -> Result<Vec<Candidate>> {
    let mut all = Vec::new();
    for delimiter in DELIMITERS {
        let (mut records, mut found) = (Records::new(sample, delimiter), Vec::<Candidate>::new());
        while found.len() < SAMPLE_RECORDS
            && let Some(record) = records.next()?.cloned()
        {
            if let Some(previous) = found.last_mut() {
                previous.is_outdone = filled(&record) > filled(&previous.record);
            }
            let has_title = !found.is_empty();
            found.push(Candidate { delimiter, record, has_title, is_outdone: false });
        }
        all.append(&mut found);
    }
    Ok(all)
}

fn filled(record: &Record) -> usize {
    record.cells.iter().filter(|cell| !is_blank(cell)).count()
}

fn names(record: &Record) -> Result<Vec<String>> {
    let names = record.cells.iter().map(|cell| utf8(cell.trim_ascii()).map(String::from));
    names.collect::<Result<_, _>>().map_err(|why| anyhow!("line {}: {why}", record.line))
}
