//! Caches the pages of common terms. Such a page is a bitmap of a whole zone, of which a search may
//! need one bit, so reading and verifying these pages was most of a search's cost.
//!
//! A cached page may predate a flush in progress, which changes no answer. But the cache must be
//! cleared before that flush drops any change from memory.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Mutex;

use meridian_model::Position;
use meridian_model::codec::DecodeError;
use meridian_storage::engine::{Engine, Slice};

use super::rows::{RowLayout, RowTable, Zone};
use crate::{Result, lock};

/// A page is cached if its size is at least this fraction of a bitmap's.
const MIN_FRACTION: usize = 4;

pub(super) struct PageCache {
    min_bytes: usize,
    /// The cache is emptied at this size. The commonest terms are the first to come back.
    limit: usize,
    held: Mutex<CachedPostingPages>,
}

#[derive(Default)]
struct CachedPostingPages {
    pages: BTreeMap<(Zone, u64), Slice>,
    bytes: usize,
}

impl PageCache {
    pub(super) fn new(layout: RowLayout, limit: usize) -> Self {
        Self { min_bytes: layout.zone_size() / 8 / MIN_FRACTION, limit, held: Mutex::default() }
    }

    /// Visits a page, cached or not, if it exists.
    pub(super) fn read(
        &self,
        engine: &dyn Engine,
        (zone, hash): (Zone, u64),
        mut visit: impl FnMut(&[u8]) -> Result<(), DecodeError>,
    ) -> Result<()> {
        let known = lock(&self.held).pages.get(&(zone, hash)).cloned();
        if let Some(page) = known {
            return Ok(visit(&page)?);
        }
        engine.versions(&RowTable::Pages.key(zone, hash), Position::ZERO, &mut |_, page| {
            if page.len() >= self.min_bytes {
                let held = &mut *lock(&self.held);
                if held.bytes + page.len() > self.limit {
                    *held = CachedPostingPages::default();
                }
                held.bytes += page.len();
                held.pages.insert((zone, hash), page.into());
            }
            visit(page).map(ControlFlow::Break)
        })
    }

    /// `&mut` proves that no search is in progress.
    pub(super) fn clear(&mut self) {
        self.held = Mutex::default();
    }
}
