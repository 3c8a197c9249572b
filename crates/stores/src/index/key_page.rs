//! The keys of 64 entities with consecutive doc ids, in one row.
//!
//! ```text
//! key page   end*65  prefix  suffix*      where the prefix and each key's suffix end, as two bytes
//! ```

use meridian_model::Key;
use meridian_storage::engine::Engine;

use super::rows::{DocId, RowTable, damaged};
use crate::{AnswerResult, LOOKUP_WORK, QueryMeter, Result};

pub(super) const KEYS_PER_PAGE: u64 = 64;

/// The work of taking a key from a page that has been read.
const KEY_WORK: usize = 32;

const ENDS_BYTES: usize = 2 * (1 + KEYS_PER_PAGE as usize);

/// An entity's key page, and its slot in that page.
pub(super) fn slot_of(entity: DocId) -> (u64, usize) {
    (entity / KEYS_PER_PAGE, (entity % KEYS_PER_PAGE) as usize)
}

pub(super) fn row_key(entity: DocId) -> [u8; 13] {
    RowTable::KeyPages.key(0, slot_of(entity).0)
}

/// `keys` must not be empty. Unused slots have an end offset of 0.
pub(super) fn write(keys: &[Key]) -> Vec<u8> {
    let mut prefix = keys[0].as_bytes();
    for key in keys {
        prefix = &prefix[..key.bytes().zip(prefix).take_while(|(a, b)| a == *b).count()];
    }
    let suffixes = keys.iter().map(|key| &key.as_bytes()[prefix.len()..]);
    let mut page = vec![0; ENDS_BYTES];
    for (nth, part) in [prefix].into_iter().chain(suffixes).enumerate() {
        page.extend_from_slice(part);
        let end = u16::try_from(page.len()).expect("keys are short");
        page[2 * nth..][..2].copy_from_slice(&end.to_le_bytes());
    }
    page
}

pub(super) fn read(engine: &dyn Engine, page: u64) -> Result<Vec<u8>> {
    let row = engine.get(&RowTable::KeyPages.key(0, page))?;
    Ok(row.ok_or_else(|| damaged("a key page is missing"))?.to_vec())
}

/// A key, as the page's common prefix and the key's own suffix.
pub(super) fn key_at(page: &[u8], slot: usize) -> Result<(&[u8], &[u8])> {
    let end = |nth| Some(usize::from(u16::from_le_bytes(*page.as_chunks().0.get(nth)?)));
    let parts = || Some((page.get(ENDS_BYTES..end(0)?)?, page.get(end(slot)?..end(slot + 1)?)?));
    parts().ok_or_else(|| damaged("a key page is too short"))
}

/// Bytes to prefetch for [`key_at`], located without reading the page.
pub(super) fn prefetch_targets(page: &[u8], slot: usize) -> [Option<&u8>; 4] {
    let suffix = page.len().saturating_sub(ENDS_BYTES) * slot / KEYS_PER_PAGE as usize;
    [0, 2 * slot, ENDS_BYTES, ENDS_BYTES + suffix].map(|offset| page.get(offset))
}

/// Reads keys by doc id. It is fastest if the ids ascend.
pub(super) struct KeyReader<'a> {
    engine: &'a dyn Engine,
    held: Option<u64>,
    page: Vec<u8>,
}

impl<'a> KeyReader<'a> {
    pub(super) fn new(engine: &'a dyn Engine) -> Self {
        Self { engine, held: None, page: Vec::new() }
    }

    pub(super) fn get_metered(&mut self, entity: DocId, meter: &QueryMeter) -> AnswerResult<Key> {
        meter.spend(if self.held == Some(slot_of(entity).0) {
            KEY_WORK
        } else {
            LOOKUP_WORK / 2
        })?;
        Ok(self.get(entity)?)
    }

    pub(super) fn get(&mut self, entity: DocId) -> Result<Key> {
        let (page, nth) = slot_of(entity);
        if self.held != Some(page) {
            (self.page, self.held) = (read(self.engine, page)?, Some(page));
        }
        let (prefix, suffix) = key_at(&self.page, nth)?;
        Key::from_utf8([prefix, suffix].concat()).map_err(|_| damaged("a key is not UTF-8"))
    }
}
