//! A list of erasures in JSON Lines, as `erasure list` prints it, and `erase` and `restore` read it.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use meridian_model::api::Call;
use meridian_model::{Erase, Erasure, Key, Position, Transaction, WriteIntent};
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
}

impl ErasureList {
    /// Reads and checks the whole file, so that a bad line stops a command before it erases anything.
    /// `-` is standard input.
    pub(crate) fn read(path: &Path) -> Result<Self> {
        let unreadable = || format!("cannot read {}", path.display());
        let mut file: Box<dyn BufRead> = if path == "-" {
            Box::new(io::stdin().lock())
        } else {
            Box::new(BufReader::new(File::open(path).with_context(unreadable)?))
        };
        let (mut list, mut line) = (Self::default(), Vec::new());
        for number in 1.. {
            line.clear();
            let length = (&mut file).take(LINE_BYTES).read_until(b'\n', &mut line);
            if length.with_context(unreadable)? == 0 {
                break;
            }
            list.add(&line).with_context(|| format!("{}:{number}", path.display()))?;
        }
        Ok(list)
    }

    fn add(&mut self, line: &[u8]) -> Result<()> {
        ensure!(line.len() < LINE_BYTES as usize, "the line is too long");
        if line.trim_ascii().is_empty() {
            return Ok(());
        }
        let Line { entity, erased_at, position } = serde_json::from_slice(line).context(
            r#"expected a line of `meridian erasure list`, or one like {"entity": "person/7"}"#,
        )?;
        require_erasable(&entity)?;
        match erased_at {
            Some(date) => self.made.push(Erasure { entity, erased_at: date.parse()?, position }),
            None => self.wanted.push(entity),
        }
        Ok(())
    }
}

pub(super) fn require_erasable(entity: &Key) -> Result<()> {
    let writes = vec![WriteIntent::erasure(entity.clone(), Erase::Now)];
    let transaction = Transaction { writes, ..Transaction::default() };
    Ok(Call::Transact { idempotency_key: None, transaction }.validate(&Default::default())?)
}
