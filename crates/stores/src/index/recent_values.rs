//! The values that the recent changes gave to ordered columns. Few are alike, so they skip the lexicon.
//!
//! They are held in the order of their changes. Each full *run* of them is also indexed by value, so
//! that a sort or a narrow range passes over most unread.

use std::collections::VecDeque;
use std::ops::Range;

use smallvec::SmallVec;

use super::lexicon::Posting;
use super::rows::{RowLayout, ShortDocId};
use super::spans::{KeyPrefix, Span};
use crate::terms::OrderedTerm;

/// A value's memory beyond its bytes, most of which it takes while it is being flushed.
const VALUE_BYTES: usize = 128;

/// A run's index has the prefix of one value in this many, which divides the length of any run.
const FENCE_EVERY: usize = 8;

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

#[derive(Clone, Copy)]
pub(super) struct RunEntry {
    pub(super) entity: ShortDocId,
    /// Of its value, from the start of the run.
    pub(super) offset: u16,
}

/// The index of a full run. A search of it reads no value, since each would miss the CPU cache.
struct SortedRun {
    /// In the order of their values' prefixes.
    entries: Vec<RunEntry>,
    /// The prefix of the first of each [`FENCE_EVERY`] entries.
    fences: Vec<KeyPrefix>,
    span: Span,
}

impl SortedRun {
    /// Every entry whose value is in `span`, and a few at each end that may not be.
    fn around(&self, span: Span) -> &[RunEntry] {
        let first = match span.least <= self.span.least {
            true => 0,
            false => self.fences.partition_point(|it| *it < span.least) - 1,
        };
        let end = match span.greatest >= self.span.greatest {
            true => self.fences.len(),
            false => self.fences.partition_point(|it| *it <= span.greatest),
        };
        if span.is_empty() { &[] } else { &self.entries[first * FENCE_EVERY..end * FENCE_EVERY] }
    }
}

pub(super) struct RecentValues {
    held: VecDeque<RecentValue>,
    bytes: usize,
    run_length: usize,
    /// The index of the first run's first value. Those before it are what is left of an earlier run.
    first_run: usize,
    runs: VecDeque<SortedRun>,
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
            let prefix = |it: &RunEntry| self.prefix(start, it.offset);
            let mut entries = self.entries(start..self.held.len());
            entries.sort_by_cached_key(prefix);
            let fences = Vec::from_iter(entries.iter().step_by(FENCE_EVERY).map(prefix));
            let span = Span { least: fences[0], greatest: prefix(&entries[self.run_length - 1]) };
            self.runs.push_back(SortedRun { entries, fences, span });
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

    /// Takes the first of these indexes, as far as the end of a run. Returns their entries, but for
    /// some whose values are not `wanted`; and a span that holds all of the wanted values.
    pub(super) fn take_run(
        &self,
        indexes: &mut Range<usize>,
        wanted: Span,
    ) -> (Span, Vec<RunEntry>) {
        let start = indexes.start;
        let nth = start.checked_sub(self.first_run).map(|it| it / self.run_length);
        let end = self.first_run + nth.map_or(0, |nth| (nth + 1) * self.run_length);
        indexes.start = end.min(indexes.end);
        let is_whole = indexes.start - start == self.run_length;
        let Some(run) = nth.and_then(|nth| self.runs.get(nth)).filter(|_| is_whole) else {
            return (wanted, self.entries(start..indexes.start));
        };
        let span = run.span.intersect(wanted);
        (span, run.around(span).to_vec())
    }

    /// As if a run began at the first of these indexes.
    fn entries(&self, indexes: Range<usize>) -> Vec<RunEntry> {
        let values = self.held.range(indexes).zip(0..);
        values.map(|(it, offset)| RunEntry { entity: it.posting.entity, offset }).collect()
    }

    fn prefix(&self, run_start: usize, offset: u16) -> KeyPrefix {
        KeyPrefix::of(self.held[run_start + usize::from(offset)].sort_key())
    }
}
