//! Gives each entry of a watch's page the state in which it leaves its entities.
//!
//! Every entity of the page is read once, at the position of the first entry. The page has all the
//! later writes to those entities, so their later states follow from the rule.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::api::Error;
use meridian_model::query::{ChangeEvent, EntityState, QueryAnswer, QueryError};
use meridian_model::{Key, Position, Selection, StoreKind, limits};

use super::Context;
use crate::gateway::gone;
use crate::gateway::stores::plans::{self, GetLayout};
use crate::gateway::stores::{Gather, kept_range};

/// A get from the archive takes milliseconds for each entity, so it is asked for few at a time.
const ARCHIVE_ENTITIES: usize = 64;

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
    layout: GetLayout,
    pub gather: Gather,
}

impl ValueFetch {
    pub(super) fn begin(page: EventPage, cx: &mut Context) -> Result<Self, Error> {
        cx.charge(&page.entries)?;
        Self::ask(page, StoreKind::Kv, cx)
    }

    fn ask(mut page: EventPage, store: StoreKind, cx: &mut Context) -> Result<Self, Error> {
        page.limit_entities(if store == StoreKind::Kv {
            limits::ENTITIES
        } else {
            ARCHIVE_ENTITIES
        });
        let wanted =
            Vec::from_iter(page.keys().into_iter().map(|key| (key.clone(), Selection::All)));
        let (layout, queries) = plans::plan_get(cx.region.cluster(), store, &wanted);
        let gather = cx.ask(page.entries[0].position, store == StoreKind::Archive, queries)?;
        Ok(Self { page, store, layout, gather })
    }

    /// Asks for less if the answer was too large, or asks the archive if the position was too old.
    pub(super) fn retry(self, error: QueryError, cx: &mut Context) -> Result<Self, Error> {
        let Self { mut page, store, gather, .. } = self;
        if error == QueryError::TooLarge {
            if let [only] = &page.entries[..] {
                return Err(Error::invalid(format!(
                    "the entities that the entry at position {} writes are larger than 16 MiB, so \
                     they cannot be watched with `values`; use `marks`, or a narrower filter",
                    only.position
                )));
            }
            page.truncate(page.entries.len() / 2);
            return Self::ask(page, store, cx);
        }
        let (oldest, newest) = kept_range(error, gather.at)?;
        match store {
            StoreKind::Kv => Self::ask(page, StoreKind::Archive, cx),
            _ => Err(gone(oldest, newest)),
        }
    }

    /// The page with its values. `head` is how far the watch could have read.
    pub(super) fn finish(
        self,
        answers: Vec<QueryAnswer>,
        head: Position,
        cx: &mut Context,
    ) -> Result<EventPage, Error> {
        let Self { mut page, store, layout, gather } = self;
        let keys = page.keys().into_iter().cloned();
        let mut states = BTreeMap::from_iter(keys.zip(plans::entities(&layout, answers)?));
        let (mut bytes, mut count) = (0, 0);
        while bytes < plans::MERGED_PAGE_BYTES
            && let Some(ChangeEvent { position, writes, values, .. }) = page.entries.get_mut(count)
        {
            for write in writes {
                let state = states.get_mut(&write.entity).ok_or_else(plans::mismatch)?;
                if *position > gather.at {
                    state.apply(*position, write);
                }
                let cells =
                    state.cells.iter().filter(|cell| cell.value.is_some()).cloned().collect();
                bytes += state.weight();
                values.push(EntityState { cells, removed_at: None });
            }
            count += 1;
        }
        page.truncate(count);
        if store == StoreKind::Kv && page.through < head {
            cx.stores.keep_values(page.through);
        }
        Ok(page)
    }
}
