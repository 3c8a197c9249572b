//! The keys of 64 entities with consecutive numbers, in one row.
//!
//! ```text
//! sheet   end*65  prefix  suffix*      where the prefix and each key's suffix end, as two bytes
//! ```

use meridian_model::Key;
use meridian_storage::engine::Engine;

use super::rows::{Entity, Table, damaged};
use crate::StoreError;

pub(super) const KEYS_PER_SHEET: u32 = 64;

const ENDS_BYTES: usize = 2 * (1 + KEYS_PER_SHEET as usize);

/// An entity's sheet, and its line there.
pub(super) fn place(entity: Entity) -> (u32, usize) {
    (entity / KEYS_PER_SHEET, (entity % KEYS_PER_SHEET) as usize)
}

pub(super) fn row_key(entity: Entity) -> [u8; 13] {
    Table::Sheets.key(place(entity).0, 0)
}

/// There must be a key. The lines after the last end at 0.
pub(super) fn write(keys: &[Key]) -> Vec<u8> {
    let mut prefix = keys[0].as_bytes();
    for key in keys {
        prefix = &prefix[..key.bytes().zip(prefix).take_while(|(a, b)| a == *b).count()];
    }
    let suffixes = keys.iter().map(|key| &key.as_bytes()[prefix.len()..]);
    let mut sheet = vec![0; ENDS_BYTES];
    for (nth, part) in [prefix].into_iter().chain(suffixes).enumerate() {
        sheet.extend_from_slice(part);
        let end = u16::try_from(sheet.len()).expect("keys are short");
        sheet[2 * nth..][..2].copy_from_slice(&end.to_le_bytes());
    }
    sheet
}

pub(super) fn read(engine: &dyn Engine, sheet: u32) -> Result<Vec<u8>, StoreError> {
    let row = engine.get(&Table::Sheets.key(sheet, 0))?;
    Ok(row.ok_or_else(|| damaged("a sheet of keys is missing"))?.to_vec())
}

/// A key, in two parts.
pub(super) fn line(sheet: &[u8], line: usize) -> Result<(&[u8], &[u8]), StoreError> {
    let end = |nth| Some(usize::from(u16::from_le_bytes(*sheet.as_chunks().0.get(nth)?)));
    let parts = || Some((sheet.get(ENDS_BYTES..end(0)?)?, sheet.get(end(line)?..end(line + 1)?)?));
    parts().ok_or_else(|| damaged("a sheet of keys is too short"))
}

/// Bytes near those that [`line`] will read, found without reading any.
pub(super) fn landmarks(sheet: &[u8], line: usize) -> [Option<&u8>; 4] {
    let suffix = sheet.len().saturating_sub(ENDS_BYTES) * line / KEYS_PER_SHEET as usize;
    [0, 2 * line, ENDS_BYTES, ENDS_BYTES + suffix].map(|place| sheet.get(place))
}

/// Reads keys by number. It is quickest if the numbers rise.
pub(super) struct Keys<'a> {
    engine: &'a dyn Engine,
    held: Option<u32>,
    sheet: Vec<u8>,
}

impl<'a> Keys<'a> {
    pub(super) fn new(engine: &'a dyn Engine) -> Self {
        Self { engine, held: None, sheet: Vec::new() }
    }

    /// Whether getting it would read nothing.
    pub(super) fn has(&self, entity: Entity) -> bool {
        self.held == Some(place(entity).0)
    }

    pub(super) fn get(&mut self, entity: Entity) -> Result<Key, StoreError> {
        let (sheet, nth) = place(entity);
        if self.held != Some(sheet) {
            (self.sheet, self.held) = (read(self.engine, sheet)?, Some(sheet));
        }
        let (prefix, suffix) = line(&self.sheet, nth)?;
        Key::from_utf8([prefix, suffix].concat()).map_err(|_| damaged("a key is not UTF-8"))
    }
}
