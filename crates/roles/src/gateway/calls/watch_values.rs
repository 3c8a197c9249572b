//! Gives each entry of a watch's page the state in which it leaves its entities.
//!
//! Every entity of the page is read once, at the position of the first entry. The page has all the
//! later writes to those entities, so their later states follow from the rule.
//!
//! That read is admitted like any other. Each later entry is charged for before its states are copied, and
//! the page ends where there is no room.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::api::Error;
use meridian_model::query::{Cell, ChangeEvent, EntityState, QueryAnswer, QueryError};
use meridian_model::{Key, Position, Selection, StoreKind, limits};

use super::Context;
use crate::gateway::admission::read_claim;
use crate::gateway::gone;
use crate::gateway::stores::plans::{self, GetLayout};
use crate::gateway::stores::{Gather, kept_range};

/// A get from the archive takes milliseconds for each entity, so it is asked for few at a time.
const ARCHIVE_ENTITIES: usize = 64;
/// The most that one entry's entities may hold. No page can have a part of an entry.
const ENTRY_BYTES: usize = 4 * limits::ANSWER_BYTES;

/// Every matching entry through a position.
pub(super) struct EventPage {
    pub entries: Vec<ChangeEvent>,
    pub through: Position,
}

impl EventPage {
    /// Leaves all but the first `count` entries for the next page.
    pub(super) fn truncate(&mut self, count: usize) {
        if let Some(first_left_out) = self.entries.get(count) {
            self.through = first_left_out.position.previous();
            self.entries.truncate(count);
        }
    }

    fn keys(&self) -> BTreeSet<&Key> {
        self.entries.iter().flat_map(|entry| &entry.writes).map(|write| &write.entity).collect()
    }

    /// Keeps the first entry, and as many more as write no more than `most` entities in all.
    fn limit_entities(&mut self, most: usize) {
        let mut keys = BTreeSet::new();
        let fitting = self.entries.iter().take_while(|entry| {
            keys.extend(entry.writes.iter().map(|write| &write.entity));
            keys.len() <= most
        });
        self.truncate(fitting.count().max(1));
    }
}

/// A page that has entries, and waits for their entities.
pub(super) struct ValueFetch {
    page: EventPage,
    store: StoreKind,
    /// The states of the page's first entities, in key order. Only a page of one entry takes several gets.
    fetched: Vec<EntityState>,
    /// The most entities to ask for in one get.
    per_get: usize,
    layout: GetLayout,
    /// `None` while it waits for admission.
    pub gather: Option<Gather>,
}

impl ValueFetch {
    pub(super) fn begin(mut page: EventPage, cx: &mut Context) -> Result<Self, Error> {
        page.limit_entities(limits::ENTITIES);
        cx.charge(&page.entries)?;
        let (store, (fetched, layout, gather)) = (StoreKind::Kv, Default::default());
        let mut fetch = Self { page, store, fetched, per_get: usize::MAX, layout, gather };
        fetch.ask(cx)?;
        Ok(fetch)
    }

    fn position(&self) -> Position {
        self.page.entries[0].position
    }

    /// Asks for the next entities, or queues to.
    pub(super) fn ask(&mut self, cx: &mut Context) -> Result<(), Error> {
        let keys = self.page.keys().into_iter().skip(self.fetched.len()).take(self.per_get);
        let wanted = Vec::from_iter(keys.map(|key| (key.clone(), Selection::All)));
        let (layout, queries) = plans::plan_get(cx.region.cluster(), self.store, &wanted);
        (self.layout, cx.call.proceeded) = (layout, cx.now);
        if let Some(claim) = cx.admit(&queries, read_claim) {
            return cx.enqueue(claim, None).map(drop);
        }
        self.gather = Some(cx.ask(self.position(), self.store == StoreKind::Archive, queries)?);
        Ok(())
    }

    /// Asks for less if the answer was too large, or asks the archive if the position was too old.
    pub(super) fn retry(&mut self, error: QueryError, cx: &mut Context) -> Result<(), Error> {
        match (error, self.page.entries.len(), self.layout.len()) {
            (QueryError::TooLarge, 1, 1) => {
                return Err(self.too_large("an entity of over 16 MiB"));
            }
            (QueryError::TooLarge, 1, entities) => self.per_get = entities / 2,
            (QueryError::TooLarge, entries, _) => self.page.truncate(entries / 2),
            (error, ..) => {
                let (oldest, newest) = kept_range(error, self.position())?;
                if std::mem::replace(&mut self.store, StoreKind::Archive) == StoreKind::Archive {
                    return Err(gone(oldest, newest));
                }
                self.page.limit_entities(ARCHIVE_ENTITIES);
            }
        }
        self.ask(cx)
    }

    fn too_large(&self, what: &str) -> Error {
        Error::invalid(format!(
            "the entry at position {} writes {what}, so it cannot be watched with `values`; use \
             `marks`, or a narrower filter",
            self.position()
        ))
    }

    /// Returns whether it now has every entity. Otherwise it has asked for more.
    pub(super) fn take(
        &mut self,
        answers: Vec<QueryAnswer>,
        cx: &mut Context,
    ) -> Result<bool, Error> {
        let earlier = self.fetched.len();
        self.fetched.extend(plans::entities(&self.layout, answers)?);
        let weight = |states: &[EntityState]| states.iter().map(EntityState::weight).sum();
        if earlier > 0 && weight(&self.fetched) > ENTRY_BYTES {
            return Err(self.too_large("entities of over 64 MiB in all"));
        } else if self.fetched.len() == self.page.keys().len() {
            return Ok(true);
        }
        cx.admission.charge(&mut cx.call.permit, weight(&self.fetched[earlier..]))?;
        self.ask(cx).and(Ok(false))
    }

    /// The page with its values. `head` is how far the watch could have read.
    pub(super) fn finish(self, head: Position, cx: &mut Context) -> Result<EventPage, Error> {
        let Self { mut page, store, fetched, .. } = self;
        let mut states = BTreeMap::from_iter(page.keys().into_iter().cloned().zip(fetched));
        let (mut bytes, mut count) = (0, 0);
        while bytes < plans::MERGED_PAGE_BYTES
            && let Some(ChangeEvent { position, writes, values, .. }) = page.entries.get_mut(count)
        {
            let before = bytes;
            for write in &*writes {
                let state = states.get_mut(&write.entity).ok_or_else(plans::mismatch)?;
                if count > 0 {
                    state.apply(*position, write);
                }
                bytes += state.weight();
            }
            // The first is no more than what the stores have sent, as the reply to a read is.
            if count > 0 && !cx.admission.try_charge(&mut cx.call.permit, bytes - before) {
                break;
            }
            values.extend(writes.iter().map(|write| {
                let is_present = |cell: &&Cell| cell.value.is_some();
                let cells = states[&write.entity].cells.iter().filter(is_present).cloned();
                EntityState { cells: cells.collect(), removed_at: None }
            }));
            count += 1;
        }
        page.truncate(count);
        if store == StoreKind::Kv && page.through < head {
            cx.stores.keep_values(page.through);
        }
        Ok(page)
    }
}
