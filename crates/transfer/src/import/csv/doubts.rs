//! Doubts about rows that are too slight to refuse a file for. Each is listed or counted.

use std::collections::BTreeMap;

use super::records::Record;

/// How many rows one note lists.
const LISTED_ROWS: usize = 10;

/// The gravest comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Doubt {
    Filler,
    QuotedRows,
    HeaderNames,
    KeyName,
    QuotedLines,
}

/// For each doubt, the lines of its first rows, and how many more there are.
#[derive(Default)]
pub(super) struct Doubts(BTreeMap<Doubt, (Vec<String>, u64)>);

impl Doubts {
    pub(super) fn add(&mut self, doubt: Option<Doubt>, Record { line, last_line, .. }: &Record) {
        let Some(doubt) = doubt else { return };
        let (listed, more) = self.0.entry(doubt).or_default();
        if listed.len() == LISTED_ROWS {
            *more += 1;
        } else if line == last_line {
            listed.push(format!("line {line}"));
        } else {
            listed.push(format!("lines {line} to {last_line}"));
        }
    }

    pub(super) fn notes(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|(doubt, (listed, more))| {
            let first = &listed[0];
            let quotes = |likeness| {
                format!(
                    "quotes make one row of {first}, which {likeness} rows of their own; pass \
                     --quotes text if they are"
                )
            };
            let note = match doubt {
                Doubt::Filler => {
                    format!("{first} has a NUL or Ctrl-Z, which is kept, but may be damage")
                }
                Doubt::QuotedRows => quotes("look like"),
                Doubt::HeaderNames => format!("{first} has names of columns, but is read as a row"),
                Doubt::KeyName => format!("{first} has the key's name, but is read as a row"),
                Doubt::QuotedLines => quotes("may be"),
            };
            match (&*listed[1..].join(", "), more) {
                ("", _) => note,
                (others, 0) => format!("{note}. Likewise {others}"),
                (others, _) => format!("{note}. Likewise {others}, and {more} more"),
            }
        })
    }
}
