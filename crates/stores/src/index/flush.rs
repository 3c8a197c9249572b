//! Moves old changes out of memory and into the pages, a little with every batch.
//!
//! This is the only place where a stale posting is removed, and it is found by its entity, so no
//! write has to know the value that it replaces. One pass rewrites every page that has one; the
//! pass is put off until there are enough changes to pay for it.
//!
//! A page is rewritten only for entities that have a recent change at or before `through`, and
//! whoever asks about `through` or later takes those from memory. So a half-finished posting flush
//! shows in no answer, and one that a crash cuts short is simply begun again.

use std::iter::Peekable;
use std::sync::RwLock;

use meridian_model::Position;
use meridian_storage::engine::{Engine, Rows, Slice};

use super::page::{self, PostingList};
use super::recent::ZoneDelta;
use super::rows::{RowLayout, RowTable, Zone, number_in};
use super::{IndexShared, read, write};
use crate::StoreError;

/// What visiting a page, and forgetting a change, count for against a step's bytes.
const PAGE_EFFORT: usize = 256;
const CHANGE_EFFORT: usize = 16;

/// One zone's pages, as they would be with a [`ZoneDelta`] made.
pub(super) struct PatchedZone {
    pages: Peekable<Rows>,
    zone_delta: ZoneDelta,
}

pub(super) struct PatchedPage {
    hash: u64,
    old: Option<Slice>,
    pub(super) lists: Vec<PostingList>,
}

impl PatchedZone {
    pub(super) fn new(engine: &dyn Engine, zone: Zone, zone_delta: ZoneDelta) -> Self {
        Self { pages: RowTable::Pages.group(engine, zone).peekable(), zone_delta }
    }

    pub(super) fn next_page(&mut self) -> Result<Option<PatchedPage>, StoreError> {
        let ZoneDelta { superseded, added, .. } = &mut self.zone_delta;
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
    /// The first zone's, until that is open. Making it at one go would hold up searches.
    zone_delta: ZoneDelta,
}

impl PostingFlush {
    /// From now on, nobody may ask about a position before `through`.
    pub(super) fn begin(shared: &RwLock<IndexShared>, shape: RowLayout, through: Position) -> Self {
        let mut shared = write(shared);
        shared.floor = shared.floor.max(through);
        let zones = 0..shape.zones(shared.entities);
        Self { through, zones, open: None, zone_delta: ZoneDelta::default() }
    }

    /// Works through about `effort` bytes. Returns whether it has finished.
    pub(super) fn step(
        &mut self,
        engine: &dyn Engine,
        shared: &RwLock<IndexShared>,
        shape: RowLayout,
        mut effort: usize,
    ) -> Result<bool, StoreError> {
        while !self.zones.is_empty() {
            if effort == 0 {
                return Ok(false);
            }
            if self.open.is_some() {
                effort = effort.saturating_sub(PAGE_EFFORT + self.rewrite_page(engine, shape)?);
                continue;
            }
            let (zone, zone_delta) = (self.zones.start, &mut self.zone_delta);
            if read(shared).recent.as_of(self.through).gather(zone_delta, shape, zone, &mut effort)
            {
                self.open = Some(PatchedZone::new(engine, zone, std::mem::take(zone_delta)));
            }
        }
        let IndexShared { recent, pages, .. } = &mut *write(shared);
        pages.clear();
        let left = recent.as_of(self.through).len();
        let count = left.min(effort.div_ceil(CHANGE_EFFORT));
        recent.forget(count);
        if count == left {
            recent.tidy();
        }
        Ok(count == left)
    }

    /// Returns the page's size.
    fn rewrite_page(&mut self, engine: &dyn Engine, shape: RowLayout) -> Result<usize, StoreError> {
        let (zone, pages) = (self.zones.start, self.open.as_mut().expect("a zone is open"));
        // Every change supersedes something, so with nothing superseded the zone is up to date.
        let untouched = pages.zone_delta.superseded.is_empty();
        let Some(PatchedPage { hash, old, lists }) =
            (if untouched { None } else { pages.next_page()? })
        else {
            (self.open, self.zones.start) = (None, zone + 1);
            return Ok(0);
        };
        let (key, new) = (RowTable::Pages.key(zone, hash), page::write(shape, &lists));
        if lists.is_empty() {
            engine.delete(&key);
        } else if old.as_deref() != Some(&new) {
            engine.put(&key, &new);
        }
        Ok(new.len())
    }
}
