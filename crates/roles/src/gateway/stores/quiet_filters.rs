//! The filters that have matched nothing lately, and the calls that wait on each.
//!
//! They are indexed by *stem*: a filter's entity, or else its prefix. So finding the filters that a key
//! passes takes a few lookups, however many there are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use meridian_model::query::KeyFilter;
use meridian_model::{BucketSet, Position};

use crate::gateway::CallNumber;

/// Past these limits a filter is not kept, and its watches read for themselves.
const MOST_FILTERS: usize = 1 << 16;
const MOST_FILTERS_OF_A_STEM: usize = 256;

pub(super) struct QuietFilter {
    pub filter: KeyFilter,
    /// Every later change is checked against it.
    since: Position,
    pub calls: BTreeSet<CallNumber>,
    /// A call has needed it since the last [`QuietFilters::drop_unused`].
    is_used: bool,
}

#[derive(Default)]
pub(super) struct QuietFilters {
    /// No list is empty.
    by_stem: BTreeMap<Box<[u8]>, Vec<QuietFilter>>,
    filters: usize,
    calls: usize,
    /// Has the bucket of every key that can pass any filter.
    buckets: BucketSet,
}

fn stem(filter: &KeyFilter) -> &[u8] {
    filter.entity.as_ref().unwrap_or(&filter.prefix).as_bytes()
}

impl QuietFilters {
    pub(super) fn buckets(&self) -> &BucketSet {
        &self.buckets
    }

    pub(super) fn calls(&self) -> usize {
        self.calls
    }

    /// Returns the position after which the filter is checked, which is `head` if it is new. `None` if
    /// there is no room for it.
    pub(super) fn insert(&mut self, filter: &KeyFilter, head: Position) -> Option<Position> {
        if let Some(known) = self.find(filter) {
            known.is_used = true;
            return Some(known.since);
        }
        let siblings = self.by_stem.get(stem(filter)).map_or(0, Vec::len);
        if self.filters == MOST_FILTERS || siblings == MOST_FILTERS_OF_A_STEM {
            return None;
        }
        self.filters += 1;
        self.buckets.insert(filter.possible_buckets());
        let calls = BTreeSet::new();
        let new = QuietFilter { filter: filter.clone(), since: head, calls, is_used: true };
        self.by_stem.entry(stem(filter).into()).or_insert_with(|| Vec::with_capacity(1)).push(new);
        Some(head)
    }

    /// Lets a call wait, if every change after `after` is checked against its filter.
    pub(super) fn join(&mut self, filter: &KeyFilter, after: Position, call: CallNumber) -> bool {
        let Some(known) = self.find(filter).filter(|it| it.since <= after) else { return false };
        known.is_used = true;
        assert!(known.calls.insert(call), "a call waits only once at a time");
        self.calls += 1;
        true
    }

    pub(super) fn leave(&mut self, filter: &KeyFilter, call: CallNumber) {
        self.calls -= usize::from(self.find(filter).is_some_and(|it| it.calls.remove(&call)));
    }

    /// Drops the filters that `key` passes, and adds them to `dropped`.
    pub(super) fn remove_matching(&mut self, key: &str, dropped: &mut Vec<QuietFilter>) {
        let mut end = Bound::Included(key.as_bytes());
        while let Some((stem, filters)) =
            self.by_stem.range_mut::<[u8], _>((Bound::Unbounded, end)).next_back()
        {
            let length = stem.iter().zip(key.bytes()).take_while(|(a, b)| *a == b).count();
            let shared = &key.as_bytes()[..length];
            if length < stem.len() {
                end = Bound::Included(shared);
                continue;
            }
            for matched in filters.extract_if(.., |it| it.filter.matches(key)) {
                self.filters -= 1;
                self.calls -= matched.calls.len();
                dropped.push(matched);
            }
            if filters.is_empty() {
                self.by_stem.remove(shared);
            }
            end = Bound::Excluded(shared);
        }
    }

    /// A filter outlives its last call by at least one period, since a watch soon calls again.
    pub(super) fn drop_unused(&mut self) {
        (self.filters, self.buckets) = Default::default();
        self.by_stem.retain(|_, filters| {
            filters.retain_mut(|it| std::mem::replace(&mut it.is_used, !it.calls.is_empty()));
            filters.iter().for_each(|it| self.buckets.insert(it.filter.possible_buckets()));
            self.filters += filters.len();
            !filters.is_empty()
        });
    }

    pub(super) fn into_filters(self) -> Vec<QuietFilter> {
        self.by_stem.into_values().flatten().collect()
    }

    fn find(&mut self, filter: &KeyFilter) -> Option<&mut QuietFilter> {
        self.by_stem.get_mut(stem(filter))?.iter_mut().find(|it| it.filter == *filter)
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::{Bucket, Buckets};

    use super::*;

    /// Every word of up to three letters. Two of the letters begin with the same byte.
    fn words() -> BTreeSet<String> {
        let longer = |word: String| ["", "a", "é", "è"].map(|letter| word.clone() + letter);
        longer(String::new()).into_iter().flat_map(longer).flat_map(longer).collect()
    }

    #[test]
    fn a_key_wakes_exactly_the_calls_whose_filters_it_passes() {
        let kinds = |word: String| {
            let prefix = KeyFilter { prefix: word.as_str().into(), ..KeyFilter::default() };
            let entity = KeyFilter { entity: Some(word.into()), ..KeyFilter::default() };
            [KeyFilter { buckets: Buckets::part(0, 2), ..prefix.clone() }, prefix, entity]
        };
        for stride in 1..9 {
            let filters = Vec::from_iter(words().into_iter().flat_map(kinds).step_by(stride));
            let calls = || (0..).map(CallNumber).zip(&filters);
            for key in words() {
                let (mut quiet, mut dropped) = (QuietFilters::default(), Vec::new());
                for (call, filter) in calls() {
                    quiet.insert(filter, Position(1));
                    assert!(quiet.join(filter, Position(1), call));
                }
                quiet.drop_unused();
                let is_read = quiet.buckets().contains(Bucket::of(&key));
                quiet.remove_matching(&key, &mut dropped);
                let mut woken = Vec::from_iter(dropped.into_iter().flat_map(|it| it.calls));
                woken.sort();
                let passed = calls().filter(|(_, filter)| filter.matches(&key));
                assert_eq!(woken, Vec::from_iter(passed.map(|(call, _)| call)), "{key:?}");
                assert_eq!(quiet.calls(), filters.len() - woken.len());
                assert!(is_read || woken.is_empty());
            }
        }
    }
}
