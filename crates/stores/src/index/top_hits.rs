//! Builds one page of a sorted search from hits that come in any order, holding only that page.

use std::collections::BTreeSet;
use std::ops::Range;

use meridian_model::query::{Hit, Sort, SortKey, SortRank};
use meridian_model::{Key, limits};

use super::column_reader::{EXAMINE_WORK, ValueSink};
use super::key_page::KeyReader;
use super::rows::DocId;
use super::search::HIT_OVERHEAD;
use super::select::{Selector, ValueRange};
use super::spans::{KeyPrefix, LeastKeys, Span};
use crate::{AnswerResult, LOOKUP_WORK, QueryMeter, lock};

/// The work of reading all of a block's keys.
const BLOCK_KEYS_WORK: usize = 3 * LOOKUP_WORK;

type RankedHit = (SortRank<SortKey>, Key);

pub(super) struct TopHits<'a> {
    sort: &'a Sort,
    selector: &'a Selector<'a>,
    range: &'a ValueRange<'a>,
    /// The page lies strictly between this and `cutoff`.
    after: Option<&'a Hit>,
    /// The first of the hits that did not fit.
    cutoff: Option<Hit>,
    /// The prefix of its value, if no other value has that.
    tied: Option<KeyPrefix>,
    least_keys: LeastKeys,
    limit: usize,
    best: BTreeSet<RankedHit>,
    bytes: usize,
    keys: KeyReader<'a>,
    meter: &'a QueryMeter,
}

fn size((rank, key): &RankedHit) -> usize {
    HIT_OVERHEAD + key.len() + rank.value().map_or(0, |it| it.0.len())
}

fn unranked((rank, key): RankedHit) -> Hit {
    Hit { key, value: rank.value().cloned() }
}

impl<'a> TopHits<'a> {
    pub(super) fn new(
        selector: &'a Selector<'a>,
        sort: &'a Sort,
        range: &'a ValueRange<'a>,
        after: Option<&'a Hit>,
        limit: u32,
    ) -> Self {
        let (keys, meter) = (KeyReader::new(&*selector.index.engine), selector.view.meter);
        let (limit, (cutoff, tied, best, bytes)) = (limit as usize, Default::default());
        let least_keys = lock(&selector.index.least_keys).covering(selector.entities);
        Self {
            sort,
            selector,
            range,
            after,
            cutoff,
            tied,
            least_keys,
            limit,
            best,
            bytes,
            keys,
            meter,
        }
    }

    pub(super) fn offer(&mut self, entity: DocId, value: Option<&[u8]>) -> AnswerResult<()> {
        if self.loses_tie(entity, value) {
            return Ok(self.meter.spend(EXAMINE_WORK)?);
        }
        let key = self.keys.get_metered(entity, self.meter)?;
        let place = (self.sort.rank(value), &key);
        if !self.selector.search.key_scope.admits(&key)
            || self.after.is_some_and(|after| place <= self.sort.place(after))
            || self.cutoff.as_ref().is_some_and(|cutoff| place >= self.sort.place(cutoff))
        {
            return Ok(());
        }
        let hit = (self.sort.rank(value.map(|it| SortKey(it.to_vec()))), key);
        let bytes = size(&hit);
        self.meter.spend(bytes)?;
        self.bytes += if self.best.insert(hit) { bytes } else { 0 };
        while self.best.len() > if self.bytes > limits::PAGE_BYTES { 1 } else { self.limit } {
            let last = self.best.pop_last().expect("it is not empty");
            self.bytes -= size(&last);
            let short = last.0.value().filter(|it| it.0.len() <= KeyPrefix::BYTES);
            self.tied = short.map(|it| KeyPrefix::of(&it.0));
            self.cutoff = Some(unranked(last));
        }
        Ok(self.meter.hold(self.bytes)?)
    }

    /// Whether it ties with the cutoff, in a block that is known to have no lesser key.
    fn loses_tie(&self, entity: DocId, value: Option<&[u8]>) -> bool {
        let Some(cutoff) = &self.cutoff else { return false };
        cutoff.value.as_ref().map(|it| &it.0[..]) == value
            && self.least_keys.has_key_before(entity, &cutoff.key) == Some(false)
    }

    /// The cutoff's key, if these values can at best tie with it.
    fn key_to_beat(&self, values: Span) -> Option<&Key> {
        let best = if self.sort.descending { values.greatest } else { values.least };
        self.cutoff.as_ref().filter(|_| self.tied == Some(best)).map(|it| &it.key)
    }

    pub(super) fn has_more(&self) -> bool {
        self.cutoff.is_some()
    }

    /// With whether there is another.
    pub(super) fn into_page(self) -> (Vec<Hit>, bool) {
        (self.best.into_iter().map(unranked).collect(), self.cutoff.is_some())
    }
}

impl ValueSink for TopHits<'_> {
    fn span(&self) -> Span {
        let onwards = |it: &SortKey| Span::beyond(&it.0, !self.sort.descending);
        let start =
            self.after.map_or(Span::ALL, |it| it.value.as_ref().map_or(Span::EMPTY, onwards));
        let cutoff = self.cutoff.as_ref().and_then(|it| it.value.as_ref());
        let end = cutoff.map_or(Span::ALL, |it| Span::beyond(&it.0, self.sort.descending));
        self.range.span().intersect(start).intersect(end)
    }

    fn wants(&self, value: &[u8]) -> bool {
        let rank = self.sort.rank(Some(value));
        self.cutoff.as_ref().is_none_or(|cutoff| rank <= self.sort.place(cutoff).0)
            && self.after.is_none_or(|after| rank >= self.sort.place(after).0)
            && self.range.contains(value)
    }

    fn take(&mut self, entity: DocId, value: &[u8]) -> AnswerResult<()> {
        self.offer(entity, Some(value))
    }

    fn is_descending(&self) -> bool {
        self.sort.descending
    }

    fn urgency(&self, page: Span) -> KeyPrefix {
        if self.sort.descending { page.greatest.reversed() } else { page.least }
    }

    fn rules_out(&self, entity: DocId, values: Span) -> bool {
        let has_lesser = |key| self.least_keys.has_key_before(entity, key);
        self.key_to_beat(values).and_then(has_lesser) == Some(false)
    }

    /// A block whose values can at best tie with the cutoff needs a lesser key.
    fn wants_block(&mut self, block: &Range<DocId>, page: Span) -> AnswerResult<bool> {
        let is_full = block.end <= self.selector.entities;
        let Some(key) = self.key_to_beat(page).filter(|_| is_full) else { return Ok(true) };
        if let Some(has_lesser) = self.least_keys.has_key_before(block.start, key) {
            return Ok(has_lesser);
        }
        self.meter.spend(BLOCK_KEYS_WORK)?;
        self.least_keys.learn(block, &mut self.keys)?;
        Ok(!self.rules_out(block.start, page))
    }
}
