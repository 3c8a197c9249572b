//! One answer to [`Query::Events`](meridian_model::query::Query::Events), as it is gathered.

use std::ops::ControlFlow;

use meridian_model::query::{Answer, Filter};
use meridian_model::{Bucket, Buckets, Entry, Position, cost, limits};

use super::block::Block;
use crate::{AnswerError, Gauge, ITEM_WORK};

/// An answer looks through no more blocks than this, however few of their writes match.
const PAGE_BLOCKS: usize = 64;

pub(super) struct Page<'a> {
    filter: &'a Filter,
    gauge: &'a Gauge,
    /// No write outside these can match.
    buckets: Buckets,
    limit: usize,
    newest: Position,
    entries: Vec<Entry>,
    bytes: usize,
    blocks: usize,
    /// Where it stopped, if that was short of `newest`.
    stopped: Option<Position>,
}

impl<'a> Page<'a> {
    pub(super) fn new(filter: &'a Filter, gauge: &'a Gauge, limit: u32, newest: Position) -> Self {
        let Buckets { start, end } = filter.buckets;
        let buckets = match filter.entity.as_deref().map(Bucket::of) {
            Some(Bucket(only)) => Buckets { start: start.max(only), end: end.min(only + 1) },
            None => filter.buckets,
        };
        let (limit, entries) = (limit.max(1) as usize, Vec::new());
        Self { filter, gauge, buckets, limit, newest, entries, bytes: 0, blocks: 0, stopped: None }
    }

    /// Takes the matches in `block` that are after `after`. It has had all those before.
    pub(super) fn gather(
        &mut self,
        block: &Block,
        after: Position,
    ) -> Result<ControlFlow<()>, AnswerError> {
        if self.blocks == PAGE_BLOCKS {
            return Ok(self.stop(after));
        }
        self.blocks += 1;
        let Filter { entity, prefix, .. } = self.filter;
        for record in block.select(self.buckets, after, self.newest) {
            self.gauge.spend(ITEM_WORK / 8)?;
            let (position, key) = (record.position, record.entity()?);
            if entity.as_ref().is_some_and(|only| only != key) || !key.starts_with(&**prefix) {
                continue;
            }
            let is_new = self.entries.last().is_none_or(|last| last.position != position);
            // An entry is never split, so the last may overfill the page.
            if is_new && (self.entries.len() == self.limit || self.bytes >= limits::PAGE_BYTES) {
                return Ok(self.stop(position.previous()));
            }
            self.bytes += cost::PART + record.bytes();
            self.gauge.spend(ITEM_WORK + record.bytes()).and(self.gauge.hold(self.bytes))?;
            let (write, origin, id) = record.decode()?;
            match self.entries.last_mut().filter(|_| !is_new) {
                Some(entry) => entry.writes.push(write),
                None => self.entries.push(Entry { position, origin, id, writes: vec![write] }),
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn stop(&mut self, through: Position) -> ControlFlow<()> {
        self.stopped = Some(through);
        ControlFlow::Break(())
    }

    pub(super) fn finish(self) -> Answer {
        Answer::Events { entries: self.entries, through: self.stopped.unwrap_or(self.newest) }
    }
}
