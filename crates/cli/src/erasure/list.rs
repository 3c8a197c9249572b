//! A list of erasures in JSON Lines, as `erasure list` prints it, and `erase` and `restore` read it.
//!
//! A list that `--to` has saved begins with its [`Lineage`], and ends with its count. So it is known whose
//! it is, and that it is whole. Any other list is *bare*.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use meridian_model::api::Call;
use meridian_model::{Date, Erase, Erasure, Key, Lineage, Position, Transaction, WriteIntent};
use meridian_transfer::import::{TextFile, without_mark};
use serde::{Deserialize, Serialize};

/// Far more than a key takes, even if each of its bytes is escaped.
const LINE_BYTES: u64 = 16 << 10;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Line {
    entity: Key,
    erased_at: Option<String>,
    #[serde(default)]
    position: Position,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct End {
    erasures: usize,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum AnyLine {
    Erasure(Line),
    Start(Lineage),
    End(End),
}

impl From<Erasure> for Line {
    fn from(Erasure { entity, erased_at, position }: Erasure) -> Self {
        Self { entity, erased_at: Some(erased_at.to_string()), position }
    }
}

#[derive(Default)]
pub(crate) struct ErasureList {
    /// The lines that have a date, and so record an erasure that has been made.
    pub(crate) made: Vec<Erasure>,
    /// The lines that have only a key.
    pub(crate) wanted: Vec<Key>,
    /// `None` for a bare list.
    pub(crate) lineage: Option<Lineage>,
}

impl ErasureList {
    /// Reads and checks the whole file, so that a bad line stops a command before it erases anything.
    /// `-` is standard input.
    pub(crate) fn read(path: &Path) -> Result<Self> {
        let unreadable = || format!("cannot read {}", path.display());
        let file: Box<dyn Read + Send> = if path == "-" {
            Box::new(io::stdin())
        } else {
            Box::new(File::open(path).with_context(unreadable)?)
        };
        let mut file = BufReader::new(TextFile::new(file, None));
        let (mut list, mut line, mut has_ended) = (Self::default(), Vec::new(), false);
        for number in 1.. {
            line.clear();
            let length = (&mut file).take(LINE_BYTES).read_until(b'\n', &mut line);
            if length.with_context(unreadable)? == 0 {
                break;
            }
            let added = list.add(&line, &mut has_ended);
            added.with_context(|| format!("{}:{number}", path.display()))?;
        }
        ensure!(
            has_ended || list.lineage.is_none(),
            "{} is cut short: it lacks the last line, which has the count",
            path.display()
        );
        Ok(list)
    }

    fn add(&mut self, line: &[u8], has_ended: &mut bool) -> Result<()> {
        ensure!(line.len() < LINE_BYTES as usize, "the line is too long");
        let line =
            str::from_utf8(without_mark(line).trim_ascii()).ok().filter(|it| !it.contains('\0'));
        let line = line.context("it is neither UTF-8, nor UTF-16 with a byte-order mark")?;
        if line.is_empty() {
            return Ok(());
        }
        ensure!(!*has_ended, "it comes after the list's last line");
        let count = self.made.len() + self.wanted.len();
        match serde_json::from_str(line).ok() {
            Some(AnyLine::Erasure(Line { entity, erased_at, position })) => {
                require_erasable(&entity)?;
                match erased_at.as_deref().map(Date::parse_exactly).transpose()? {
                    Some(erased_at) => self.made.push(Erasure { entity, erased_at, position }),
                    None => self.wanted.push(entity),
                }
            }
            Some(AnyLine::Start(lineage)) => {
                ensure!(count == 0 && self.lineage.is_none(), "another list begins here");
                self.lineage = Some(lineage);
            }
            Some(AnyLine::End(End { erasures })) => {
                ensure!(erasures == count, "the list had {erasures} erasures, and has {count}");
                *has_ended = true;
            }
            None => bail!(
                r#"expected a line of `meridian erasure list`, or one like {{"entity": "person/7"}}"#
            ),
        }
        Ok(())
    }
}

/// Replaces the file in one step, so a failure leaves the last list as it was.
pub(super) fn save(path: &Path, lineage: Lineage, erasures: Vec<Erasure>) -> Result<()> {
    let (end, mut text) = (End { erasures: erasures.len() }, Vec::new());
    let lines = erasures.into_iter().map(|it| AnyLine::Erasure(it.into()));
    for line in [AnyLine::Start(lineage)].into_iter().chain(lines).chain([AnyLine::End(end)]) {
        serde_json::to_writer(&mut text, &line)?;
        text.push(b'\n');
    }
    meridian_server::write_durably(&std::path::absolute(path)?, &text)
        .with_context(|| format!("cannot write {}", path.display()))
}

pub(super) fn require_erasable(entity: &Key) -> Result<()> {
    let writes = vec![WriteIntent::erasure(entity.clone(), Erase::Now)];
    let transaction = Transaction { writes, ..Transaction::default() };
    Ok(Call::Transact { idempotency_key: None, transaction }.validate(&Default::default())?)
}
