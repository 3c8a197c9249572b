//! Builds one answer to [`Query::Events`](meridian_model::query::Query::Events).

use std::ops::ControlFlow;

use bytes::Bytes;
use meridian_model::codec::{RawBytes, Trailing};
use meridian_model::query::{ChangeEvent, KeyFilter, QueryAnswer, QueryBudget, QueryError};
use meridian_model::{Buckets, Changes, Position, Write, cost, limits};

use super::block::EventBlock;
use crate::{AnswerError, AnswerResult, ITEM_WORK, QueryMeter};

pub(super) struct EventPage<'a> {
    filter: &'a KeyFilter,
    meter: &'a QueryMeter,
    /// No write outside these can match.
    pub(super) buckets: Buckets,
    limit: usize,
    newest: Position,
    entries: Vec<ChangeEvent>,
    /// The changes of all their writes, and where each ends. The writes get slices of it at the end.
    changes: Vec<u8>,
    ends: Vec<usize>,
    bytes: usize,
    after: Position,
    /// The page has every match through here.
    through: Position,
}

impl<'a> EventPage<'a> {
    pub(super) fn new(
        filter: &'a KeyFilter,
        meter: &'a QueryMeter,
        limit: u32,
        (after, newest): (Position, Position),
    ) -> Self {
        let buckets = filter.possible_buckets();
        let (limit, (entries, changes, ends)) = (limit.max(1) as usize, Default::default());
        Self {
            filter,
            meter,
            buckets,
            limit,
            newest,
            entries,
            changes,
            ends,
            bytes: 0,
            after,
            through: after,
        }
    }

    /// Adds the matches in `block` that are after `after`. Earlier ones have been added already.
    pub(super) fn gather(
        &mut self,
        block: &EventBlock,
        after: Position,
    ) -> AnswerResult<ControlFlow<()>> {
        let KeyFilter { entity, prefix, .. } = self.filter;
        let buckets = self.buckets;
        for record in block.select(|bucket| buckets.contains(bucket), after, self.newest) {
            self.through = record.position.previous();
            self.meter.spend(ITEM_WORK / 8)?;
            let (position, key) = (record.position, record.entity()?);
            if entity.as_ref().is_some_and(|only| only != key) || !key.starts_with(&**prefix) {
                continue;
            }
            let is_new = self.entries.last().is_none_or(|last| last.position != position);
            // An entry is never split, so the last may overfill the page.
            if is_new && (self.entries.len() == self.limit || self.bytes >= limits::PAGE_BYTES) {
                return Ok(ControlFlow::Break(()));
            }
            self.bytes += cost::ATTRIBUTE_OVERHEAD + record.bytes();
            self.meter.spend(ITEM_WORK + record.bytes()).and(self.meter.hold(self.bytes))?;
            let (entity, removed, RawBytes(changes), origin, id, Trailing(time)) =
                record.decode()?;
            self.changes.extend_from_slice(changes);
            self.ends.push(self.changes.len());
            let write = Write { entity, removed, changes: Changes::default() };
            match self.entries.last_mut().filter(|_| !is_new) {
                Some(entry) => entry.writes.push(write),
                None => self.entries.push(ChangeEvent {
                    position,
                    time,
                    origin,
                    id,
                    writes: vec![write],
                    values: Vec::new(),
                }),
            }
        }
        self.through = block.last().unwrap_or(after).clamp(after, self.newest);
        Ok(ControlFlow::Continue(()))
    }

    /// A page can end anywhere, so a query that has spent its budget returns what it has. But a
    /// light budget is too small for a subscriber to catch up with, so that one fails and is
    /// retried with more.
    pub(super) fn finish(mut self, walked: AnswerResult<ControlFlow<()>>) -> AnswerResult {
        let through = match walked {
            Ok(ControlFlow::Continue(())) => self.newest,
            Ok(ControlFlow::Break(())) => self.through,
            Err(AnswerError::Query(QueryError::OverBudget(spent)))
                if spent > QueryBudget::Light && self.through > self.after =>
            {
                self.through
            }
            Err(error) => return Err(error),
        };
        self.entries.pop_if(|unfinished| unfinished.position > through);
        self.changes.shrink_to_fit();
        let (changes, mut start) = (Bytes::from(self.changes), 0);
        for (write, end) in self.entries.iter_mut().flat_map(|it| &mut it.writes).zip(self.ends) {
            write.changes = Changes::from_bytes(changes.slice(start..end))?;
            start = end;
        }
        Ok(QueryAnswer::Events { entries: self.entries, through })
    }
}
