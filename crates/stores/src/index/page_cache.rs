//! Keeps the pages of common terms in memory. Such a page is a bitmap of a whole zone, and a search
//! may want one bit of it, so reading and checking them was most of what searches cost.
//!
//! A page here may be older than a posting flush that is under way, which shows in no answer. But
//! all must be dropped before that posting flush forgets a change.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::{Mutex, MutexGuard};

use meridian_model::Position;
use meridian_model::codec::DecodeError;
use meridian_storage::engine::{Engine, Slice};

use super::rows::{RowLayout, RowTable, Zone};
use crate::StoreError;

/// A page is kept if it is at least this share of a bitmap.
const LEAST_SHARE: usize = 4;

pub(super) struct PageCache {
    least_bytes: usize,
    /// It starts afresh at this size. The commonest terms are the first to come back.
    limit: usize,
    held: Mutex<CachedPostingPages>,
}

#[derive(Default)]
struct CachedPostingPages {
    pages: BTreeMap<(Zone, u64), Slice>,
    bytes: usize,
}

impl PageCache {
    pub(super) fn new(shape: RowLayout, limit: usize) -> Self {
        Self { least_bytes: shape.zone_size() / 8 / LEAST_SHARE, limit, held: Mutex::default() }
    }

    /// Shows `visit` any page, common or not, if it exists.
    pub(super) fn read(
        &self,
        engine: &dyn Engine,
        (zone, hash): (Zone, u64),
        mut visit: impl FnMut(&[u8]) -> Result<(), DecodeError>,
    ) -> Result<(), StoreError> {
        let known = self.held().pages.get(&(zone, hash)).cloned();
        if let Some(page) = known {
            return Ok(visit(&page)?);
        }
        engine.versions(&RowTable::Pages.key(zone, hash), Position::ZERO, &mut |_, page| {
            if page.len() >= self.least_bytes {
                let held = &mut *self.held();
                if held.bytes + page.len() > self.limit {
                    *held = CachedPostingPages::default();
                }
                held.bytes += page.len();
                held.pages.insert((zone, hash), page.into());
            }
            visit(page).map(ControlFlow::Break)
        })
    }

    /// No search may be under way, which is what `&mut` proves.
    pub(super) fn clear(&mut self) {
        self.held = Mutex::default();
    }

    fn held(&self) -> MutexGuard<'_, CachedPostingPages> {
        self.held.lock().expect("no holder panics")
    }
}
