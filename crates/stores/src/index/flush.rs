//! Flushes old changes into the posting pages, a little with every batch.
//!
//! This is the only place where a stale posting is removed. It is found by its doc id, so no write
//! has to know the value that it replaces. One pass rewrites every page that has a stale posting,
//! and is deferred until there are enough changes to pay for it. Nothing ever waits for it: it does a
//! fixed amount of work for each change that is applied, and meanwhile memory may overflow.
//!
//! A page changes only for entities that have a recent change at or before `through`, and queries
//! at `through` or later take those from the changes. So a half-finished flush shows in no answer, and a
//! flush that a crash interrupts is simply restarted.

use std::iter::Peekable;
use std::sync::RwLock;

use meridian_model::Position;
use meridian_storage::engine::{Engine, Rows, Slice};

use super::IndexShared;
use super::overflow::OverflowDelta;
use super::page::{self, PostingList};
use super::recent::ZoneDelta;
use super::rows::{RowLayout, RowTable, Zone, peek_number};
use crate::{Result, read, write};

/// The effort, in bytes, charged for visiting a page, dropping a change and pruning a term.
const PAGE_EFFORT: usize = 256;
const CHANGE_EFFORT: usize = 16;
const TERM_EFFORT: usize = 128;

/// What brings one zone's pages to a position, from memory and from the overflow. It is gathered in
/// steps, because doing that at once would block the writer or the searches.
pub(super) struct ZoneChanges {
    zone: Zone,
    at: Position,
    recent: ZoneDelta,
    overflow: Option<OverflowDelta>,
}

impl ZoneChanges {
    pub(super) fn new(engine: &dyn Engine, shared: &IndexShared, zone: Zone, at: Position) -> Self {
        let overflow = shared.overflow(engine, at).map(|overflow| overflow.delta(zone));
        Self { zone, at, recent: ZoneDelta::default(), overflow }
    }

    /// Returns whether they are complete.
    pub(super) fn gather(
        &mut self,
        engine: &dyn Engine,
        shared: &IndexShared,
        effort: &mut usize,
    ) -> Result<bool> {
        // Memory has lost changes that the overflow's were to be compared with.
        if self.overflow.as_ref().is_some_and(|it| it.flushed != shared.recent.flushed) {
            *self = Self::new(engine, shared, self.zone, self.at);
        }
        let (recent, layout) = (shared.recent.as_of(self.at), shared.layout);
        if !recent.gather(&mut self.recent, layout, self.zone, effort) {
            return Ok(false);
        }
        let Some(overflow) = &mut self.overflow else { return Ok(true) };
        overflow.gather(recent, (layout, self.zone), &mut self.recent.superseded, effort)
    }
}

/// Iterates over one zone's pages with its [`ZoneChanges`] applied.
pub(super) struct PatchedZone {
    pages: Peekable<Rows>,
    changes: ZoneChanges,
}

pub(super) struct PatchedPage {
    hash: u64,
    old: Option<Slice>,
    pub(super) lists: Vec<PostingList>,
    /// Of reading the overflow.
    effort: usize,
}

impl PatchedZone {
    pub(super) fn new(engine: &dyn Engine, changes: ZoneChanges) -> Self {
        Self { pages: RowTable::Pages.group(engine, changes.zone).peekable(), changes }
    }

    pub(super) fn next_page(&mut self) -> Result<Option<PatchedPage>> {
        let ZoneChanges { recent: ZoneDelta { superseded, added, .. }, overflow, .. } =
            &mut self.changes;
        let stored = peek_number(&mut self.pages)?;
        let overflowed = overflow.as_mut().map_or(Ok(None), OverflowDelta::next_hash)?;
        let Some(hash) =
            [stored, overflowed, added.keys().next().copied()].into_iter().flatten().min()
        else {
            return Ok(None);
        };
        let old = self.pages.next_if(|_| stored == Some(hash)).transpose()?.map(|row| row.value);
        let mut added = added.remove(&hash).unwrap_or_default();
        let effort = overflow.as_mut().map_or(Ok(0), |it| it.amend(hash, &mut added))?;
        let lists = page::amend(old.as_deref(), superseded, added)?;
        Ok(Some(PatchedPage { hash, old, lists, effort }))
    }
}

pub(super) struct PostingFlush {
    through: Position,
    /// The zones still to be rewritten, the first of which may be `gathering` or `open`.
    zones: std::ops::Range<Zone>,
    gathering: Option<ZoneChanges>,
    open: Option<PatchedZone>,
    /// How many of the terms in memory are still to be pruned.
    terms: usize,
}

impl PostingFlush {
    /// From now on, positions before `through` cannot be read.
    pub(super) fn begin(lock: &RwLock<IndexShared>, through: Position) -> Self {
        let mut shared = write(lock);
        shared.floor = shared.floor.max(through);
        let zones = 0..shared.layout.zones(shared.entities);
        Self { through, zones, gathering: None, open: None, terms: usize::MAX }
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
                effort = effort.saturating_sub(self.rewrite_page(engine, layout)?);
                continue;
            }
            let (shared, zone) = (&*read(shared), self.zones.start);
            let begin = || ZoneChanges::new(engine, shared, zone, self.through);
            if self.gathering.get_or_insert_with(begin).gather(engine, shared, &mut effort)? {
                self.open = self.gathering.take().map(|changes| PatchedZone::new(engine, changes));
            }
        }
        let IndexShared { recent, pages, .. } = &mut *write(shared);
        if recent.flushed < self.through {
            pages.clear();
            recent.flushed = self.through;
        }
        let left = recent.as_of(self.through).len();
        let count = left.min(effort.div_ceil(CHANGE_EFFORT));
        recent.forget(count);
        if count == left {
            self.terms = recent.prune(self.terms, effort.div_ceil(TERM_EFFORT));
        }
        Ok(self.terms == 0)
    }

    /// Returns the effort that it took.
    fn rewrite_page(&mut self, engine: &dyn Engine, layout: RowLayout) -> Result<usize> {
        let (zone, pages) = (self.zones.start, self.open.as_mut().expect("a zone is open"));
        // Every change supersedes something, so with nothing superseded the zone is up to date.
        let page =
            if pages.changes.recent.superseded.is_empty() { None } else { pages.next_page()? };
        let Some(PatchedPage { hash, old, lists, effort }) = page else {
            (self.open, self.zones.start) = (None, zone + 1);
            return Ok(PAGE_EFFORT);
        };
        if lists.is_empty() && old.is_none() {
            return Ok(effort.max(CHANGE_EFFORT));
        }
        let (key, new) = (RowTable::Pages.key(zone, hash), page::write(layout, &lists));
        if lists.is_empty() {
            engine.delete(&key);
        } else if old.as_deref() != Some(&new) {
            engine.put(&key, &new);
        }
        Ok(PAGE_EFFORT + effort + new.len())
    }
}
