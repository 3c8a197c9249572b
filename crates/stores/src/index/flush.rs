//! Flushes old changes into the posting pages, beside the applies.
//!
//! This is the only place where a stale posting is removed. It is found by its doc id, so no write
//! has to know the value that it replaces. One pass rewrites every page that has a stale posting,
//! and is deferred until there are enough changes to pay for it. Each change that is applied
//! meanwhile *owes* it a fixed effort, which paces it. Nothing waits for it: memory may overflow. While
//! there is an overflow, the passing of time pays for it too.
//!
//! A page changes only for entities that have a recent change at or before `through`, and queries
//! at `through` or later take those from the changes. So a half-finished flush shows in no answer, and a
//! flush that a crash interrupts is simply restarted.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::sync::{Arc, RwLock};

use meridian_model::Position;
use meridian_storage::engine::{Engine, Rows, Slice};

use super::IndexShared;
use super::overflow::OverflowDelta;
use super::page::{self, PostingList};
use super::recent::{RecentChanges, ZoneDelta};
use super::rows::{ColumnId, RowLayout, RowTable, Zone, peek_number};
use super::sketch::SketchBuilder;
use crate::{Result, read, write};

/// The effort, in bytes, charged for visiting a page, dropping a change and pruning a term.
const PAGE_EFFORT: usize = 256;
const CHANGE_EFFORT: usize = 16;
const TERM_EFFORT: usize = 128;

/// A flush holds up the writer for about this much effort at a time.
const LOCKED_EFFORT: usize = 64 << 10;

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
    /// For each ordered column, of the open zone.
    sketches: BTreeMap<ColumnId, SketchBuilder>,
    /// How many of the terms in memory are still to be pruned.
    terms: usize,
    /// The pages for the next [`Self::commit`], by key. `None` deletes one.
    rewritten: Vec<([u8; 13], Option<Vec<u8>>)>,
}

impl PostingFlush {
    /// From now on, positions before `through` cannot be read.
    pub(super) fn begin(
        lock: &RwLock<IndexShared>,
        through: Position,
        ordered: impl Iterator<Item = ColumnId>,
    ) -> Self {
        let mut shared = write(lock);
        shared.floor = shared.floor.max(through);
        let zones = 0..shared.layout.zones(shared.entities);
        let (gathering, open, rewritten) = Default::default();
        let sketches = ordered.map(|column| (column, SketchBuilder::new(shared.layout))).collect();
        Self { through, zones, gathering, open, sketches, terms: usize::MAX, rewritten }
    }

    /// Does about `effort` bytes of work. It only reads the engine, so it may overlap an apply.
    pub(super) fn step(
        &mut self,
        engine: &dyn Engine,
        shared: &RwLock<IndexShared>,
        layout: RowLayout,
        mut effort: usize,
    ) -> Result<()> {
        while effort > 0 && self.terms > 0 {
            let most = effort.min(LOCKED_EFFORT);
            effort = effort.saturating_sub(if self.open.is_some() {
                self.rewrite_page(shared, layout)?
            } else if !self.zones.is_empty() {
                self.gather(engine, &read(shared), most)?
            } else if read(shared).recent.flushed >= self.through {
                self.forget(&mut write(shared).recent, most)
            } else {
                break;
            });
        }
        Ok(())
    }

    /// Writes what the steps have prepared, so it must overlap no apply or seal. Returns whether the
    /// flush is complete.
    pub(super) fn commit(&mut self, engine: &dyn Engine, shared: &RwLock<IndexShared>) -> bool {
        for (key, page) in self.rewritten.drain(..) {
            page.map_or_else(|| engine.delete(&key), |page| engine.put(&key, &page));
        }
        if self.zones.is_empty() && read(shared).recent.flushed < self.through {
            let IndexShared { recent, pages, .. } = &mut *write(shared);
            pages.clear();
            recent.flushed = self.through;
        }
        self.terms == 0
    }

    /// Opens the next zone, once it has its changes. Returns the effort that it took.
    fn gather(&mut self, engine: &dyn Engine, shared: &IndexShared, most: usize) -> Result<usize> {
        let (zone, mut left) = (self.zones.start, most);
        let begin = || ZoneChanges::new(engine, shared, zone, self.through);
        if self.gathering.get_or_insert_with(begin).gather(engine, shared, &mut left)? {
            self.open = self.gathering.take().map(|changes| PatchedZone::new(engine, changes));
        }
        Ok(most - left)
    }

    /// Drops flushed changes from memory, and then their terms. Returns the effort that it took.
    fn forget(&mut self, recent: &mut RecentChanges, most: usize) -> usize {
        let count = recent.as_of(self.through).len().min(most.div_ceil(CHANGE_EFFORT));
        if count > 0 {
            recent.forget(count);
            return count * CHANGE_EFFORT;
        }
        self.terms = recent.prune(self.terms, most.div_ceil(TERM_EFFORT));
        most
    }

    /// Returns the effort that it took.
    fn rewrite_page(&mut self, shared: &RwLock<IndexShared>, layout: RowLayout) -> Result<usize> {
        let (zone, pages) = (self.zones.start, self.open.as_mut().expect("a zone is open"));
        // Every change supersedes something, so with nothing superseded the zone is up to date.
        let is_current = pages.changes.recent.superseded.is_empty();
        let page = if is_current { None } else { pages.next_page()? };
        let Some(PatchedPage { hash, old, lists, effort }) = page else {
            for (column, builder) in self.sketches.iter_mut().filter(|_| !is_current) {
                let sketch = std::mem::replace(builder, SketchBuilder::new(layout)).finish();
                write(shared).sketches.insert((zone, *column), Arc::new(sketch));
            }
            (self.open, self.zones.start) = (None, zone + 1);
            return Ok(PAGE_EFFORT);
        };
        if lists.is_empty() && old.is_none() {
            return Ok(effort.max(CHANGE_EFFORT));
        }
        let (key, new) = (RowTable::Pages.key(zone, hash), page::write(layout, &lists));
        let effort = PAGE_EFFORT + effort + new.len();
        // Until the flush ends, queries take from a page only the values that both versions have.
        read(shared).spans.note_rewritten(layout, zone, &lists);
        for PostingList { term, column, offsets } in &lists {
            self.sketches.get_mut(column).into_iter().for_each(|it| it.add(term, offsets));
        }
        if old.as_deref() != Some(&new) {
            self.rewritten.push((key, (!lists.is_empty()).then_some(new)));
        }
        Ok(effort)
    }
}
