//! The changes that are not flushed yet, in memory, with all their history.
//!
//! A *change* is one write to one column of one entity. Changes are numbered in log order, and
//! those of one entity and column are chained together. So a position is just a count of changes,
//! and a change is *current* there if it is among them and its successor is not.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use meridian_model::{Position, UnorderedMap};
use xxhash_rust::xxh3::xxh3_64;

use super::change_log::LoggedChange;
use super::columns::IndexColumns;
use super::lexicon::{ChangeNumber, Lexicon, Posting, Postings};
use super::page::{Bitmap, PostingList, Superseded};
use super::recent_values::{RecentValue, RecentValues};
use super::rows::{ColumnId, DocId, RowLayout, ShortDocId, Zone};
use crate::Term;
use crate::terms::OrderedTerm;

/// Changes are stored in chunks of this many, so that growth never copies them.
const CHUNK: usize = 4_096;

/// Examining a change or a posting costs one byte of effort, and copying one costs this many.
const COPY_EFFORT: usize = 16;
/// Starting a posting list costs this many.
const LIST_EFFORT: usize = 256;

/// What a change takes in `latest`, on average.
const LATEST_BYTES: usize = 8;

/// About one change in this many is a shortcut into its chain.
const SHORTCUT_EVERY: u32 = 64;
/// Nearly every walk along a chain ends within this many steps, and looks for no shortcut.
const STEPS_BEFORE_SHORTCUT: usize = 8;

struct ColumnChange {
    position: Position,
    entity: ShortDocId,
    column: ColumnId,
    /// The distances to the previous and the next change in the chain; 0 if there is none.
    previous: u32,
    next: u32,
}

/// Which of 64 consecutive changes have a successor. A search asks that of every posting of a common
/// term, and the changes themselves are too many for the CPU cache.
#[derive(Clone, Copy, Default)]
struct Successors {
    bits: u64,
    /// The last of those successors.
    newest: ChangeNumber,
}

pub(super) struct RecentChanges {
    chunks: VecDeque<Vec<ColumnChange>>,
    /// They cover the whole of every chunk.
    successors: VecDeque<Successors>,
    /// The number of the first change of the first chunk.
    origin: ChangeNumber,
    /// How many changes of the first chunk have been dropped.
    skipped: usize,
    len: usize,
    /// By column: the end of each entity's chain.
    latest: Vec<UnorderedMap<ShortDocId, ChangeNumber>>,
    /// A sample of the changes that have predecessors, so that no search walks a hot entity's whole chain.
    shortcuts: BTreeMap<(ColumnId, ShortDocId, Position), ChangeNumber>,
    lexicon: Lexicon,
    pub(super) values: RecentValues,
    /// The pages include every change through here, so any of those that are still held are ignored.
    pub(super) flushed: Position,
}

impl RecentChanges {
    pub(super) fn new(layout: RowLayout, flushed: Position) -> Self {
        let (chunks, successors, origin, skipped, len, latest, lexicon) = Default::default();
        let (shortcuts, values) = (BTreeMap::new(), RecentValues::new(layout));
        Self {
            chunks,
            successors,
            origin,
            skipped,
            len,
            latest,
            shortcuts,
            lexicon,
            values,
            flushed,
        }
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    /// Roughly the memory it takes.
    pub(super) fn bytes(&self) -> usize {
        self.len * (size_of::<ColumnChange>() + LATEST_BYTES)
            + self.lexicon.bytes()
            + self.values.bytes()
    }

    /// Adds changes, in log order. Their doc ids must be [short](ShortDocId).
    ///
    /// Nearly every step here misses the CPU cache. So each step is a short loop over all the
    /// records, in which the misses overlap.
    pub(super) fn record(&mut self, records: &[LoggedChange<'_>], columns: &IndexColumns) {
        let (start, first) = (self.len, self.first());
        let numbers = (start..).map(|nth| first.wrapping_add(nth as u32));
        self.latest.resize_with(columns.len(), UnorderedMap::default);
        let link = |(record, number): (&LoggedChange<'_>, ChangeNumber)| {
            let before =
                self.latest[record.column as usize].insert(record.entity as ShortDocId, number);
            number.wrapping_sub(before.unwrap_or(number))
        };
        let links: Vec<u32> = records.iter().zip(numbers.clone()).map(link).collect();
        for (&LoggedChange { position, entity, column, .. }, &previous) in
            records.iter().zip(&links)
        {
            let (entity, number) = (entity as ShortDocId, first.wrapping_add(self.len as u32));
            if previous != 0 && is_sampled(number) {
                self.shortcuts.insert((column, entity, position), number);
            }
            self.push(ColumnChange { position, entity, column, previous, next: 0 });
        }
        for (slot, &back) in (self.skipped + start..).zip(&links).filter(|(_, back)| **back != 0) {
            let before = slot - back as usize;
            self.chunks[before / CHUNK][before % CHUNK].next = back;
            let Successors { bits, newest } = &mut self.successors[before / 64];
            (*bits, *newest) = (*bits | 1 << (before % 64), self.origin.wrapping_add(slot as u32));
        }

        let mut scratch = Term::default();
        for (&LoggedChange { entity, column, value, .. }, change) in records.iter().zip(numbers) {
            let posting = Posting { entity: entity as ShortDocId, change };
            let add = |term: &Term| match OrderedTerm::parse(term.as_bytes()) {
                None => self.lexicon.add(term, posting),
                Some((OrderedTerm::Cut, _)) => {}
                Some(_) => self.values.push(posting, term.as_bytes()),
            };
            columns.terms(column, value, &mut scratch, add);
        }
        self.lexicon.insert_pending();
    }

    fn push(&mut self, change: ColumnChange) {
        if self.chunks.back().is_none_or(|chunk| chunk.len() == CHUNK) {
            self.chunks.push_back(Vec::with_capacity(CHUNK));
            self.successors.extend([Successors::default(); CHUNK / 64]);
        }
        self.chunks[(self.skipped + self.len) / CHUNK].push(change);
        self.len += 1;
    }

    pub(super) fn as_of(&self, position: Position) -> AsOf<'_> {
        let len = self.count_through(position);
        AsOf { recent: self, from: self.count_through(self.flushed).min(len), len }
    }

    /// Whether the entity's column has an unflushed change at or before `at`.
    pub(super) fn has_change(&self, entity: DocId, column: ColumnId, at: Position) -> bool {
        let latest = AsOf { recent: self, from: 0, len: self.len }.last_change(entity, column);
        latest.is_some_and(|latest| match latest <= at {
            true => latest > self.flushed,
            false => self.as_of(at).last(entity, column).is_some(),
        })
    }

    fn count_through(&self, position: Position) -> usize {
        let is_included = |change: &ColumnChange| change.position <= position;
        let whole =
            self.chunks.partition_point(|chunk| chunk.get(CHUNK - 1).is_some_and(is_included));
        let part = self.chunks.get(whole).map_or(0, |chunk| chunk.partition_point(is_included));
        (whole * CHUNK + part).saturating_sub(self.skipped)
    }

    /// Drops the oldest changes. Their postings are ignored, and stay until `prune`.
    pub(super) fn forget(&mut self, count: usize) {
        for nth in 0..count {
            let ColumnChange { position, entity, column, next, .. } = *self.change(nth);
            if is_sampled(self.first().wrapping_add(nth as u32)) {
                self.shortcuts.remove(&(column, entity, position));
            }
            if next == 0 {
                self.latest[column as usize].remove(&entity);
            }
        }
        self.len -= count;
        self.skipped += count;
        while self.skipped >= CHUNK {
            self.chunks.pop_front();
            self.successors.drain(..CHUNK / 64);
            self.skipped -= CHUNK;
            self.origin = self.origin.wrapping_add(CHUNK as u32);
        }
        let first = self.first();
        self.values.forget(|posting| rank(posting.change, first) < 0);
    }

    /// Prunes up to `count` of the first `terms` terms, from the last. Returns how many are left.
    pub(super) fn prune(&mut self, terms: usize, count: usize) -> usize {
        let (first, terms) = (self.first(), terms.min(self.lexicon.len()));
        let left = terms.saturating_sub(count);
        for nth in (left..terms).rev() {
            self.lexicon.prune(nth, |posting| rank(posting.change, first) < 0);
        }
        left
    }

    fn first(&self) -> ChangeNumber {
        self.origin.wrapping_add(self.skipped as u32)
    }

    fn change(&self, nth: usize) -> &ColumnChange {
        let slot = self.skipped + nth;
        &self.chunks[slot / CHUNK][slot % CHUNK]
    }
}

/// It goes by a hash, since a hot entity's changes may come at any fixed stride.
fn is_sampled(change: ChangeNumber) -> bool {
    xxh3_64(&change.to_le_bytes()).is_multiple_of(SHORTCUT_EVERY.into())
}

/// A change's index among those held; negative if it has been dropped.
fn rank(change: ChangeNumber, first: ChangeNumber) -> isize {
    change.wrapping_sub(first).cast_signed() as isize
}

/// A snapshot: the changes through one position.
#[derive(Clone, Copy)]
pub(super) struct AsOf<'a> {
    recent: &'a RecentChanges,
    /// The changes before this one are flushed.
    from: usize,
    len: usize,
}

/// The postings to remove from and add to one zone's pages, to bring them to some position.
pub(super) struct ZoneDelta {
    pub(super) superseded: Superseded,
    /// By page.
    pub(super) added: BTreeMap<u64, Vec<PostingList>>,
    /// How many terms, values and changes are still to be processed. All count down.
    terms: usize,
    values: usize,
    changes: usize,
}

impl Default for ZoneDelta {
    fn default() -> Self {
        let (superseded, added) = Default::default();
        Self { superseded, added, terms: usize::MAX, values: usize::MAX, changes: usize::MAX }
    }
}

impl<'a> AsOf<'a> {
    pub(super) fn len(self) -> usize {
        self.len
    }

    pub(super) fn unflushed(self) -> usize {
        self.len - self.from
    }

    /// As if the changes through `after` were flushed too.
    pub(super) fn since(self, after: Position) -> Self {
        Self { from: self.recent.count_through(after).clamp(self.from, self.len), ..self }
    }

    /// That of the change before the last `count`; 0 if there is none.
    pub(super) fn position_before(self, count: usize) -> Position {
        self.len.checked_sub(count + 1).map_or(Position::ZERO, |it| self.recent.change(it).position)
    }

    /// All the postings held for a term, to be passed to the methods below.
    pub(super) fn postings(self, term: &Term) -> &'a Postings {
        static NONE: Postings = Postings::new();
        self.recent.lexicon.get(term).unwrap_or(&NONE)
    }

    /// The postings within the snapshot, including stale ones.
    pub(super) fn visible(self, postings: &Postings) -> impl Iterator<Item = Posting> {
        postings.range(self.visible_after(postings, |it| it.change, None)).copied()
    }

    /// Their indexes, for any list in the order of its changes, from where an earlier step stopped.
    pub(super) fn visible_after<T>(
        self,
        list: &VecDeque<T>,
        change: impl Fn(&T) -> ChangeNumber,
        after: Option<ChangeNumber>,
    ) -> Range<usize> {
        let (first, from, len) = (self.recent.first(), self.from as isize, self.len as isize);
        let edge = |nth: isize| list.partition_point(|it| rank(change(it), first) < nth);
        let start = after.map_or(from, |after| (rank(after, first) + 1).clamp(from, len));
        edge(start)..edge(len)
    }

    /// The indexes of the values of every ordered column, including stale ones.
    pub(super) fn values_after(self, after: Option<ChangeNumber>) -> Range<usize> {
        self.visible_after(self.recent.values.held(), |it| it.posting.change, after)
    }

    /// Visits the column's entities in up to `count` of the first `left` changes. Returns how many
    /// are left. Like [`Self::gather`] it goes backwards, so that dropping makes it miss none.
    pub(super) fn visit_changed(
        self,
        column: ColumnId,
        left: usize,
        count: usize,
        mut visit: impl FnMut(DocId),
    ) -> usize {
        let end = left.min(self.len);
        let start = end.saturating_sub(count).max(self.from);
        let changes = (start..end).map(|nth| self.recent.change(nth));
        changes.filter(|it| it.column == column).for_each(|it| visit(it.entity.into()));
        if start == self.from { 0 } else { start }
    }

    /// The column of a posting that is `visible`, unless a later change has superseded it.
    pub(super) fn current(self, posting: Posting) -> Option<ColumnId> {
        let nth = rank(posting.change, self.recent.first()) as usize;
        let ColumnChange { column, next, .. } = *self.recent.change(nth);
        (next == 0 || nth + next as usize >= self.len).then_some(column)
    }

    /// Whether [`Self::current`] has a column. In a recent snapshot, it seldom reads the change.
    pub(super) fn is_current(self, posting: Posting) -> bool {
        let slot = posting.change.wrapping_sub(self.recent.origin) as usize;
        let Successors { bits, newest } = self.recent.successors[slot / 64];
        let is_last = bits >> (slot % 64) & 1 == 0;
        if rank(newest, self.recent.first()) < self.len as isize {
            is_last
        } else {
            is_last || self.current(posting).is_some()
        }
    }

    /// Whether the column's last change gave it the term; `None` if it has no change here.
    pub(super) fn has(self, postings: &Postings, entity: DocId, column: ColumnId) -> Option<bool> {
        let (first, nth) = (self.recent.first(), self.last(entity, column)?);
        Some(postings.binary_search_by_key(&(nth as isize), |p| rank(p.change, first)).is_ok())
    }

    pub(super) fn last_change(self, entity: DocId, column: ColumnId) -> Option<Position> {
        self.last(entity, column).map(|nth| self.recent.change(nth).position)
    }

    fn last(self, entity: DocId, column: ColumnId) -> Option<usize> {
        self.walk_back(entity, column).find(|nth| *nth < self.len).filter(|nth| *nth >= self.from)
    }

    /// The indexes of a chain's changes, from its end. It may skip those that are past the snapshot.
    fn walk_back(self, entity: DocId, column: ColumnId) -> impl Iterator<Item = usize> {
        let (recent, first) = (self.recent, self.recent.first());
        let latest = move || recent.latest.get(column as usize)?.get(&entity.try_into().ok()?);
        let (mut at, mut steps) = (None::<usize>, 0);
        std::iter::from_fn(move || {
            steps += 1;
            let Some(nth) = at else {
                at = Some(rank(*latest()?, first) as usize);
                return at;
            };
            let ColumnChange { position, entity, previous, .. } = *recent.change(nth);
            let shortcut = || {
                let past = recent.change(self.len.min(nth)).position;
                let (_, to) = recent
                    .shortcuts
                    .range((column, entity, past)..(column, entity, position))
                    .next()?;
                Some(rank(*to, first) as usize)
            };
            let back = || nth.checked_sub(previous as usize).filter(|_| previous != 0);
            at = Some((steps == STEPS_BEFORE_SHORTCUT).then(shortcut).flatten().or_else(back)?);
            at
        })
    }

    /// Spends some `effort` on building a zone's delta, and returns whether it is complete.
    ///
    /// Changes may be flushed and dropped between two calls, provided that the pages are read after
    /// the last call. Dropping lowers the indexes of the rest, so this goes backwards and misses
    /// none. It processes terms before changes, so it has a replacement for whatever it supersedes.
    /// But it may then add a posting twice, or one that the pages already have.
    pub(super) fn gather(
        self,
        delta: &mut ZoneDelta,
        layout: RowLayout,
        zone: Zone,
        effort: &mut usize,
    ) -> bool {
        let ZoneDelta { superseded, added, terms, values, changes } = delta;
        *values = self.recent.values.held().len().min(*values);
        (*terms, *changes) = (self.recent.lexicon.len().min(*terms), self.len.min(*changes));
        let offset_of = |entity: ShortDocId| {
            Some(layout.split(entity.into())).filter(|at| at.0 == zone).map(|at| at.1)
        };
        let mut found = Vec::new();
        while *terms > 0 && *effort > 0 {
            *terms -= 1;
            let (term, postings) = self.recent.lexicon.nth(*terms).expect("it has that many");
            found.clear();
            self.visible(postings).for_each(|posting| {
                let offset = offset_of(posting.entity);
                found.extend(offset.and_then(|offset| Some((self.current(posting)?, offset))));
            });
            found.sort_unstable();
            for list in PostingList::by_column(term, &found) {
                list.add_to(layout, added);
                *effort = effort.saturating_sub(LIST_EFFORT);
            }
            *effort = effort.saturating_sub(postings.len() + (found.len() + 1) * COPY_EFFORT);
        }
        let visible = self.from as isize..self.len as isize;
        while *values > 0 && *effort > 0 {
            let (RecentValue { posting, term }, mut cost) =
                (&self.recent.values.held()[*values - 1], 1);
            if let Some(offset) = offset_of(posting.entity)
                && visible.contains(&rank(posting.change, self.recent.first()))
                && let Some(column) = self.current(*posting)
            {
                for term in OrderedTerm::cut(term).into_iter().chain([term.to_vec()]) {
                    let page = added.entry(layout.page(&term, column, offset)).or_default();
                    page.push(PostingList { term, column, offsets: vec![offset] });
                }
                cost = LIST_EFFORT + term.len();
            }
            (*values, *effort) = (*values - 1, effort.saturating_sub(cost));
        }
        while *changes > self.from && *effort > 0 {
            let (change, mut cost) = (self.recent.change(*changes - 1), 1);
            if let Some(offset) = offset_of(change.entity) {
                let bitmap = superseded.entry(change.column).or_insert_with(|| Bitmap::new(layout));
                bitmap.insert(offset);
                cost = COPY_EFFORT;
            }
            (*changes, *effort) = (*changes - 1, effort.saturating_sub(cost));
        }
        *terms == 0 && *values == 0 && *changes <= self.from
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::{Attributes, ValueRef};

    use super::*;

    #[test]
    fn a_zone_delta_goes_on_in_small_steps_whenever_changes_are_forgotten() {
        let attributes = Attributes { text: ["notes".into()].into(), ..Attributes::default() };
        let words = Vec::from_iter((0..20).map(|nth| format!("word{nth}")));
        let records = Vec::from_iter((0..).zip(&words).map(|(entity, word)| {
            let (position, value) = (Position(entity + 1), Some(ValueRef::String(word)));
            LoggedChange { position, entity, column: 0, value }
        }));
        let gather = |recent: &RecentChanges, delta: &mut ZoneDelta, mut effort| {
            recent.as_of(Position(15)).gather(delta, RowLayout::TINY, 0, &mut effort)
        };
        for steps in 0..35 {
            let mut recent = RecentChanges::new(RowLayout::TINY, Position::ZERO);
            let mut delta = ZoneDelta::default();
            recent.record(&records, &IndexColumns::new(&attributes));
            assert!((0..steps).all(|_| !gather(&recent, &mut delta, 1)));
            recent.forget(5);
            recent.prune(usize::MAX, usize::MAX);
            let more = (1..).find(|_| gather(&recent, &mut delta, 1)).unwrap();
            assert!((25..=35).contains(&(steps + more)), "{steps} steps and then {more}");
            for (offset, word) in (0..).zip(&words) {
                let is_it = |list: &PostingList| {
                    list.term == Term::word(word).as_bytes() && list.offsets == [offset]
                };
                let is_added = delta.added.values().flatten().any(is_it);
                let is_superseded = delta.superseded[&0].contains(offset);
                match offset {
                    // The pages have these by now.
                    ..5 => assert!(is_added || !is_superseded),
                    5..15 => assert!(is_added && is_superseded),
                    15.. => assert!(!is_added && !is_superseded),
                }
            }
        }
    }

    #[test]
    fn a_hot_entitys_last_change_at_any_position_is_found_in_few_steps() {
        let mut recent = RecentChanges::new(RowLayout::TINY, Position::ZERO);
        let change = |nth: u64| LoggedChange {
            position: Position(nth + 1),
            entity: nth % 2,
            column: 0,
            value: None,
        };
        let attributes = Attributes { text: ["notes".into()].into(), ..Attributes::default() };
        recent.record(&Vec::from_iter((0..200_000).map(change)), &IndexColumns::new(&attributes));
        recent.forget(10_000);
        for position in (9_990..10_010).chain((10_010..=200_000).step_by(997)) {
            for entity in [0, 1] {
                let then = recent.as_of(Position(position));
                let last = Some(position - (position - 1 - entity) % 2).filter(|it| *it > 10_000);
                assert_eq!(then.last_change(entity, 0), last.map(Position));
                let steps = then.walk_back(entity, 0).take_while(|nth| *nth >= then.len).count();
                assert!(steps < 1_000, "{steps} steps to position {position}");
            }
        }
        recent.forget(recent.len());
        assert!(recent.shortcuts.is_empty());
    }

    #[test]
    fn numbers_may_wrap() {
        let mut recent = RecentChanges {
            origin: ChangeNumber::MAX - CHUNK as u32,
            ..RecentChanges::new(RowLayout::TINY, Position::ZERO)
        };
        let records = (1..=3 * CHUNK).map(|nth| {
            let value = Some(ValueRef::String(["even", "odd"][nth % 2]));
            LoggedChange { position: Position(nth as u64), entity: 7, column: 0, value }
        });
        let attributes = Attributes { text: ["notes".into()].into(), ..Attributes::default() };
        recent.record(&records.collect::<Vec<_>>(), &IndexColumns::new(&attributes));
        recent.forget(CHUNK - 5);
        for position in CHUNK - 10..CHUNK + 10 {
            let then = recent.as_of(Position(position as u64));
            let (even, held) = (then.postings(&Term::word("even")), position > CHUNK - 5);
            assert_eq!(then.has(even, 7, 0), held.then_some(position % 2 == 0));
            let current = then.visible(even).filter_map(|posting| then.current(posting));
            assert_eq!(current.count(), usize::from(held && position % 2 == 0));
            assert!(then.visible(even).all(|it| then.is_current(it) == then.current(it).is_some()));
        }
    }
}
