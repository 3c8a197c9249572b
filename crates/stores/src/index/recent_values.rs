//! The values that the recent changes gave to ordered columns. Few are alike, so they skip the lexicon.
//!
//! They are held in the order of their changes. Each full *run* of them is also indexed by value, so
//! that a sort or a narrow range passes over most unread.

use std::collections::VecDeque;
use std::ops::Range;

use smallvec::SmallVec;

use super::doc_set::DocSet;
use super::lexicon::Posting;
use super::rows::{DocId, RowLayout};
use super::spans::{KeyPrefix, Span};
use crate::terms::OrderedTerm;

/// A value's memory beyond its bytes, most of which it takes while it is being flushed.
const VALUE_BYTES: usize = 128;

pub(super) struct RecentValue {
    pub(super) posting: Posting,
    /// Never [cut](OrderedTerm::Cut).
    pub(super) term: SmallVec<[u8; 16]>,
}

impl RecentValue {
    pub(super) fn sort_key(&self) -> &[u8] {
        OrderedTerm::parse(&self.term).expect("it is an ordered term").1
    }
}

pub(super) struct RecentValues {
    held: VecDeque<RecentValue>,
    bytes: usize,
    run_length: usize,
    /// The index of the first run's first value. Those before it are what is left of an earlier run.
    first_run: usize,
    /// For each full run: the offsets in it, in the order of their values' prefixes.
    runs: VecDeque<Vec<u16>>,
}

impl RecentValues {
    pub(super) fn new(layout: RowLayout) -> Self {
        let (held, runs) = Default::default();
        Self { held, bytes: 0, run_length: layout.run_length(), first_run: 0, runs }
    }

    pub(super) fn held(&self) -> &VecDeque<RecentValue> {
        &self.held
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn push(&mut self, posting: Posting, term: &[u8]) {
        self.bytes += VALUE_BYTES + term.len();
        self.held.push_back(RecentValue { posting, term: term.into() });
        let start = self.first_run + self.runs.len() * self.run_length;
        if self.held.len() == start + self.run_length {
            let mut offsets = Vec::from_iter(0..self.run_length as u16);
            offsets.sort_by_cached_key(|offset| self.prefix(start, *offset));
            self.runs.push_back(offsets);
        }
    }

    /// Drops the oldest values, for as long as they are `is_dropped`.
    pub(super) fn forget(&mut self, is_dropped: impl Fn(Posting) -> bool) {
        while let Some(value) = self.held.pop_front_if(|it| is_dropped(it.posting)) {
            self.bytes -= VALUE_BYTES + value.term.len();
            if self.first_run == 0 && self.runs.pop_front().is_some() {
                self.first_run = self.run_length;
            }
            self.first_run = self.first_run.saturating_sub(1);
        }
    }

    /// Takes the first of these indexes, as far as the end of a run. Returns them in order, but for
    /// some whose values are outside `span`.
    pub(super) fn take_run(&self, indexes: &mut Range<usize>, span: Span) -> Vec<usize> {
        let start = indexes.start;
        let nth = start.checked_sub(self.first_run).map(|it| it / self.run_length);
        let end = self.first_run + nth.map_or(0, |nth| (nth + 1) * self.run_length);
        indexes.start = end.min(indexes.end);
        let is_whole = indexes.start - start == self.run_length;
        let Some(offsets) = nth.and_then(|nth| self.runs.get(nth)).filter(|_| is_whole) else {
            return (start..indexes.start).collect();
        };
        let rest = &offsets[offsets.partition_point(|it| self.prefix(start, *it) < span.least)..];
        let inside = &rest[..rest.partition_point(|it| self.prefix(start, *it) <= span.greatest)];
        let mut found = DocSet::empty(self.run_length as DocId);
        inside.iter().for_each(|offset| found.insert((*offset).into()));
        found.iter_from(0).map(|offset| start + offset as usize).collect()
    }

    fn prefix(&self, run_start: usize, offset: u16) -> KeyPrefix {
        KeyPrefix::of(self.held[run_start + usize::from(offset)].sort_key())
    }
}
