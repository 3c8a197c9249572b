//! Remembers the ranges of keys in which scans have found only removed entities, so that later scans leap them.
//!
//! A removed entity's rows must stay for as long as a snapshot or an old read may need them. Without this, a
//! range that is used as a queue would cost each scan all that has passed through it in the last hour. Nothing
//! here is saved, so the first scan after a restart walks the range once (journal/empty-ranges.md).
//!
//! **A range has nothing to list from its `since` through the last position applied.** The writer cuts each
//! key that it writes out of the ranges, after it has put the row and before that position can be read. A scan
//! begins its [`Survey`] before it opens the rows. So it sees a row, or its survey is told of it.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Mutex;

use meridian_model::Position;
use meridian_storage::engine::KeyBuf;

use super::row;
use crate::lock;

/// When there are more, the one that saves least is forgotten.
const MOST_RANGES: usize = 256;

#[derive(Clone)]
struct EmptyRange {
    end: KeyBuf,
    since: Position,
    /// About how many removed entities it has.
    entities: usize,
}

pub(super) struct EmptyRanges {
    /// A range of fewer entities is not worth a leap.
    pub(super) least_entities: usize,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// By their first keys. No two overlap.
    ranges: BTreeMap<KeyBuf, EmptyRange>,
    /// For each survey, its first key, and the least from there on that has been written since it began.
    surveys: BTreeMap<u64, (KeyBuf, Option<KeyBuf>)>,
    next_survey: u64,
}

impl Known {
    /// Takes these keys out of all ranges.
    fn cut(&mut self, start: &KeyBuf, end: &KeyBuf, least_entities: usize) {
        while let Some((first, _)) =
            self.ranges.range::<KeyBuf, _>(..end).next_back().filter(|(_, it)| it.end > *start)
        {
            let first = first.clone();
            let whole = self.ranges.remove(&first).expect("it was just found");
            let part = EmptyRange { entities: whole.entities / 2, ..whole };
            if part.entities >= least_entities && first < *start {
                self.ranges.insert(first, EmptyRange { end: start.clone(), ..part });
            }
            if part.entities >= least_entities && *end < part.end {
                self.ranges.insert(end.clone(), part);
            }
        }
    }

    fn forget_excess(&mut self) {
        while self.ranges.len() > MOST_RANGES {
            let least = self.ranges.iter().min_by_key(|(_, it)| it.entities);
            self.ranges.remove(&least.expect("there are many").0.clone());
        }
    }
}

impl EmptyRanges {
    pub(super) fn new(least_entities: usize) -> Self {
        Self { least_entities, known: Mutex::default() }
    }

    pub(super) fn on_written<'a>(&self, entities: impl Iterator<Item = &'a str>) {
        let known = &mut *lock(&self.known);
        if known.ranges.is_empty() && known.surveys.is_empty() {
            return;
        }
        for entity in entities {
            let key = row::key(entity);
            for (_, written) in known.surveys.values_mut().filter(|(start, _)| *start <= key) {
                written.take_if(|least| key < *least);
                written.get_or_insert_with(|| key.clone());
            }
            known.cut(&key, &row::key_after(entity), self.least_entities);
            known.forget_excess();
        }
    }

    /// For a scan at `at`, which is about to open the rows from `start` on.
    pub(super) fn survey(&self, start: KeyBuf, at: Position) -> Survey<'_> {
        let known = &mut *lock(&self.known);
        let id = known.next_survey;
        known.next_survey += 1;
        known.surveys.insert(id, (start.clone(), None));
        let found = EmptyRange { end: start, since: Position::ZERO, entities: 0 };
        Survey { ranges: self, id, at, found, next_known: Some(KeyBuf::new()) }
    }
}

/// A scan's way through a run of removed entities. When it is dropped, what it has passed is remembered.
pub(super) struct Survey<'a> {
    ranges: &'a EmptyRanges,
    id: u64,
    at: Position,
    found: EmptyRange,
    /// No known range that it has yet to meet begins before this key. With `None`, there are no more.
    next_known: Option<KeyBuf>,
}

impl Survey<'_> {
    /// The first key that it has not passed.
    pub(super) fn end(&self) -> &KeyBuf {
        &self.found.end
    }

    /// The next entity has nothing to list, and its last row is of position `since`.
    pub(super) fn pass(&mut self, key: &[u8], since: Position) {
        self.found.end = key.iter().copied().chain([0]).collect();
        self.found.since = self.found.since.max(since);
        self.found.entities += 1;
    }

    /// Passes the known ranges that it has reached, and returns whether there were any.
    pub(super) fn leap(&mut self) -> bool {
        if self.next_known.as_ref().is_none_or(|next| *next > self.found.end) {
            return false;
        }
        let (Known { ranges, .. }, found) = (&*lock(&self.ranges.known), &mut self.found);
        let mut has_leapt = false;
        while let Some((_, range)) = ranges.range::<KeyBuf, _>(..=&found.end).next_back()
            && (range.end > found.end && range.since <= self.at)
        {
            let (since, entities) = (found.since.max(range.since), found.entities + range.entities);
            (*found, has_leapt) = (EmptyRange { end: range.end.clone(), since, entities }, true);
        }
        let mut later = ranges.range::<KeyBuf, _>((Excluded(&found.end), Unbounded));
        self.next_known = later.next().map(|(start, _)| start.clone());
        has_leapt
    }
}

impl Drop for Survey<'_> {
    fn drop(&mut self) {
        let (known, least_entities) = (&mut *lock(&self.ranges.known), self.ranges.least_entities);
        let (start, written) = known.surveys.remove(&self.id).expect("it has begun");
        let end = written.into_iter().fold(self.found.end.clone(), KeyBuf::min);
        if start < end && self.found.entities >= least_entities {
            known.cut(&start, &end, least_entities);
            known.ranges.insert(start, EmptyRange { end, ..self.found });
            known.forget_excess();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where a scan from `start` that reads no row gets to.
    fn leap(ranges: &EmptyRanges, start: &str, at: u64) -> KeyBuf {
        let mut survey = ranges.survey(row::key(start), Position(at));
        survey.leap();
        survey.end().clone()
    }

    #[test]
    fn a_range_ends_before_a_key_that_was_written_while_it_was_being_walked() {
        let ranges = EmptyRanges::new(1);
        let mut survey = ranges.survey(row::key("b"), Position(9));
        ["b", "d", "f", "h"].iter().for_each(|key| survey.pass(&row::key(key), Position(7)));
        ranges.on_written(["g", "a", "e", "z"].into_iter());
        drop(survey);
        assert_eq!(leap(&ranges, "b", 6), row::key("b"));
        assert_eq!(leap(&ranges, "b", 7), row::key("e"));
        ranges.on_written(["c"].into_iter());
        assert_eq!(leap(&ranges, "b", 10), row::key("c"));
        assert_eq!(leap(&ranges, "d", 10), row::key("e"));
    }
}
