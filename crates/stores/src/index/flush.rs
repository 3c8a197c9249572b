//! Flushes old changes from memory into the posting pages, a little with every batch.
//!
//! This is the only place where a stale posting is removed. It is found by its doc id, so no write
//! has to know the value that it replaces. One pass rewrites every page that has a stale posting,
//! and is deferred until there are enough changes to pay for it.
//!
//! A page changes only for entities that have a recent change at or before `through`, and queries
//! at `through` or later take those from memory. So a half-finished flush shows in no answer, and a
//! flush that a crash interrupts is simply restarted.

use std::iter::Peekable;
use std::sync::RwLock;

use meridian_model::Position;
use meridian_storage::engine::{Engine, Rows, Slice};

use super::IndexShared;
use super::page::{self, PostingList};
use super::recent::ZoneDelta;
use super::rows::{RowLayout, RowTable, Zone, number_in};
use crate::{Result, read, write};

/// The effort, in bytes, charged for visiting a page and for dropping a change.
const PAGE_EFFORT: usize = 256;
const CHANGE_EFFORT: usize = 16;

/// Iterates over one zone's pages with a [`ZoneDelta`] applied.
pub(super) struct PatchedZone {
    pages: Peekable<Rows>,
    delta: ZoneDelta,
}

pub(super) struct PatchedPage {
    hash: u64,
    old: Option<Slice>,
    pub(super) lists: Vec<PostingList>,
}

impl PatchedZone {
    pub(super) fn new(engine: &dyn Engine, zone: Zone, delta: ZoneDelta) -> Self {
        Self { pages: RowTable::Pages.group(engine, zone).peekable(), delta }
    }

    pub(super) fn next_page(&mut self) -> Result<Option<PatchedPage>> {
        let ZoneDelta { superseded, added, .. } = &mut self.delta;
        let stored = match self.pages.peek() {
            Some(row) => Some(number_in(&row.as_ref().map_err(Clone::clone)?.key)?),
            None => None,
        };
        let Some(hash) = stored.into_iter().chain(added.keys().next().copied()).min() else {
            return Ok(None);
        };
        let old = self.pages.next_if(|_| stored == Some(hash)).transpose()?.map(|row| row.value);
        let lists =
            page::amend(old.as_deref(), superseded, added.remove(&hash).unwrap_or_default())?;
        Ok(Some(PatchedPage { hash, old, lists }))
    }
}

pub(super) struct PostingFlush {
    pub(super) through: Position,
    /// The zones still to be rewritten, the first of which may be `open`.
    zones: std::ops::Range<Zone>,
    open: Option<PatchedZone>,
    /// The first zone's delta, built in steps because building it at once would block searches.
    delta: ZoneDelta,
}

impl PostingFlush {
    /// From now on, positions before `through` cannot be read.
    pub(super) fn begin(lock: &RwLock<IndexShared>, layout: RowLayout, through: Position) -> Self {
        let mut shared = write(lock);
        shared.floor = shared.floor.max(through);
        let zones = 0..layout.zones(shared.entities);
        Self { through, zones, open: None, delta: ZoneDelta::default() }
    }

    /// Does about `effort` bytes of work. Returns whether the flush is complete.
    pub(super) fn step(
        &mut self,
        engine: &dyn Engine,
        shared: &RwLock<IndexShared>,
        layout: RowLayout,
        mut effort: usize,
    ) -> Result<bool> {
        while !self.zones.is_empty() {
            if effort == 0 {
                return Ok(false);
            }
            if self.open.is_some() {
                effort = effort.saturating_sub(PAGE_EFFORT + self.rewrite_page(engine, layout)?);
                continue;
            }
            let (zone, delta) = (self.zones.start, &mut self.delta);
            if read(shared).recent.as_of(self.through).gather(delta, layout, zone, &mut effort) {
                self.open = Some(PatchedZone::new(engine, zone, std::mem::take(delta)));
            }
        }
        let IndexShared { recent, pages, .. } = &mut *write(shared);
        pages.clear();
        let left = recent.as_of(self.through).len();
        let count = left.min(effort.div_ceil(CHANGE_EFFORT));
        recent.forget(count);
        if count == left {
            recent.prune();
        }
        Ok(count == left)
    }

    /// Returns the page's size.
    fn rewrite_page(&mut self, engine: &dyn Engine, layout: RowLayout) -> Result<usize> {
        let (zone, pages) = (self.zones.start, self.open.as_mut().expect("a zone is open"));
        // Every change supersedes something, so with nothing superseded the zone is up to date.
        let page = if pages.delta.superseded.is_empty() { None } else { pages.next_page()? };
        let Some(PatchedPage { hash, old, lists }) = page else {
            (self.open, self.zones.start) = (None, zone + 1);
            return Ok(0);
        };
        let (key, new) = (RowTable::Pages.key(zone, hash), page::write(layout, &lists));
        if lists.is_empty() {
            engine.delete(&key);
        } else if old.as_deref() != Some(&new) {
            engine.put(&key, &new);
        }
        Ok(new.len())
    }
}
