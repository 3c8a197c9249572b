//! The changes that came while memory was full, on disk with all their history.
//!
//! They are written blindly, so they cost the same however large the index is. There are two tables:
//!
//! ```text
//! change     by zone, entity and column; its version is its position       its sort key, if it has one
//! postings   by zone and hash, like a page; its version is its step's start  (term  (offset  column  step)*)*
//! ```
//!
//! A posting's step is its position less the row's version. It counts only while its change is the
//! last of that column, here or in memory. A flush takes these changes into the pages like any
//! others. It never ends within a step, so from then on whole rows are ignored, and compacted away.

use std::collections::{BTreeMap, VecDeque};
use std::iter::Peekable;
use std::ops::{ControlFlow, Range};

use meridian_model::Position;
use meridian_model::codec::DecodeError;
use meridian_storage::engine::{CompactionFilter, Engine, FilterDecision, Rows};
use meridian_storage::varint;

use super::change_log::LoggedChange;
use super::columns::IndexColumns;
use super::page::{Bitmap, PostingList, Superseded};
use super::recent::AsOf;
use super::rows::{ColumnId, DocId, RowLayout, RowTable, Zone, ZoneOffset, number_in};
use crate::terms::OrderedTerm;
use crate::{AnswerResult, ITEM_WORK, LOOKUP_WORK, QueryMeter, Result, Term};

/// The effort, in bytes, charged to a flush for reading one row.
const ROW_EFFORT: usize = 64;
/// The work of a search for each byte of postings.
const BYTE_WORK: usize = 8;

/// One column of one entity, within a zone.
pub(super) type Cell = (ZoneOffset, ColumnId);

fn change_key(zone: Zone, (offset, column): Cell) -> [u8; 13] {
    RowTable::OverflowChanges.key(zone, u64::from(offset) << 32 | u64::from(column))
}

fn cell_in(change_key: &[u8]) -> Result<Cell> {
    number_in(change_key).map(|number| ((number >> 32) as ZoneOffset, number as ColumnId))
}

/// The steps that have overflowed and not expired, each as the positions at which a flush would cut it.
pub(super) struct OverflowedSteps(VecDeque<Range<Position>>);

impl OverflowedSteps {
    /// The steps of an earlier boot are not known, but none goes on past any of these `ends_of_batches`.
    pub(super) fn new(
        (mut flushed, overflowed): (Position, Position),
        ends_of_batches: impl Iterator<Item = Position>,
    ) -> Self {
        let unflushed = flushed.next()..overflowed;
        let ends = ends_of_batches.filter(|end| unflushed.contains(end)).chain([overflowed]);
        Self(ends.map(|end| std::mem::replace(&mut flushed, end).next()..end).collect())
    }

    pub(super) fn push(&mut self, first: Position, last: Position) {
        self.0.push_back(first..last);
    }

    /// The latest position, up to `expired`, at which a flush may end. A horizon usually ends a batch,
    /// but a replay's floor may be anywhere.
    pub(super) fn flushable(&mut self, expired: Position) -> Position {
        while self.0.pop_front_if(|step| step.end <= expired).is_some() {}
        self.0.front().map_or(expired, |step| expired.min(step.start.previous()))
    }
}

/// Writes one step's changes, which must have whole positions. Returns the number of rows.
pub(super) fn write(
    engine: &dyn Engine,
    layout: RowLayout,
    columns: &IndexColumns,
    records: &[LoggedChange<'_>],
) -> usize {
    let (mut scratch, mut text) = (Term::default(), Vec::new());
    let mut postings = Vec::<((Zone, u64), Range<usize>, &LoggedChange<'_>)>::new();
    for record in records {
        let (zone, offset) = layout.split(record.entity);
        let mut own = Vec::new();
        columns.terms(record.column, record.value, &mut scratch, |term| {
            own.push((
                layout.page(term.as_bytes(), record.column, offset),
                text.len()..text.len() + term.as_bytes().len(),
            ));
            text.extend_from_slice(term.as_bytes());
        });
        let term = |(hash, range): &(u64, Range<usize>)| (*hash, &text[range.clone()]);
        let ordered = own.iter().find_map(|it| OrderedTerm::parse(term(it).1));
        let sort_key = ordered.map_or(&[][..], |(_, key)| key);
        engine.put_version(&change_key(zone, (offset, record.column)), record.position, sort_key);
        own.sort_unstable_by(|a, b| term(a).cmp(&term(b)));
        own.dedup_by(|a, b| term(a) == term(b));
        postings.extend(own.into_iter().map(|(hash, range)| ((zone, hash), range, record)));
    }
    let term = |range: &Range<usize>| &text[range.clone()];
    postings.sort_by(|a, b| a.0.cmp(&b.0).then_with(|| term(&a.1).cmp(term(&b.1))));
    let (mut rows, mut row, mut list) = (records.len(), Vec::new(), Vec::new());
    for page in postings.chunk_by(|a, b| a.0 == b.0) {
        let ((zone, hash), version) = (page[0].0, records[0].position);
        row.clear();
        for same in page.chunk_by(|a, b| term(&a.1) == term(&b.1)) {
            list.clear();
            for (.., LoggedChange { position, entity, column, .. }) in same {
                let step = position.0.wrapping_sub(version.0);
                for number in [layout.split(*entity).1.into(), (*column).into(), step] {
                    varint::put(number, &mut list);
                }
            }
            varint::put_bytes(term(&same[0].1), &mut row);
            varint::put_bytes(&list, &mut row);
        }
        engine.put_version(&RowTable::OverflowPostings.key(zone, hash), version, &row);
        rows += 1;
    }
    rows
}

/// Visits a row's postings at or before `through`.
fn decode<'a>(
    mut row: &'a [u8],
    version: Position,
    through: Position,
    mut visit: impl FnMut(&'a [u8], Cell, Position),
) -> Result<(), DecodeError> {
    while !row.is_empty() {
        let (term, mut list) = (varint::take_bytes(&mut row)?, varint::take_bytes(&mut row)?);
        while !list.is_empty() {
            let mut narrow = || varint::take(&mut list)?.try_into().or(Err(DecodeError::Malformed));
            let cell = (narrow()?, narrow()?);
            let position = Position(version.0.wrapping_add(varint::take(&mut list)?));
            if position <= through {
                visit(term, cell, position);
            }
        }
    }
    Ok(())
}

/// A snapshot: the changes after `flushed` and through `at`.
#[derive(Clone, Copy)]
pub(super) struct Overflow<'a> {
    pub(super) engine: &'a dyn Engine,
    pub(super) layout: RowLayout,
    pub(super) flushed: Position,
    pub(super) at: Position,
}

impl Overflow<'_> {
    pub(super) fn last_change(self, zone: Zone, cell: Cell) -> Result<Option<Position>> {
        let mut last = None;
        self.engine.versions(&change_key(zone, cell), self.at, &mut |position, _| {
            last = Some(position).filter(|it| *it > self.flushed);
            Ok(ControlFlow::Break(()))
        })?;
        Ok(last)
    }

    /// Visits a term's postings in one zone, including stale ones.
    pub(super) fn postings(
        self,
        zone: Zone,
        term: &[u8],
        meter: &QueryMeter,
        mut visit: impl FnMut(Cell, Position),
    ) -> AnswerResult<()> {
        let key = RowTable::OverflowPostings.key(zone, self.layout.hash(term));
        let mut work = LOOKUP_WORK;
        self.engine.versions(&key, self.at, &mut |version, row| {
            work += ITEM_WORK + BYTE_WORK * row.len();
            if version <= self.flushed || work > meter.left() {
                return Ok(ControlFlow::Break(()));
            }
            decode(row, version, self.at, |its, cell, position| {
                if its == term {
                    visit(cell, position);
                }
            })
            .map(ControlFlow::Continue)
        })?;
        Ok(meter.spend(work)?)
    }

    /// Visits a column's changes in one zone, including stale ones, each with its sort key.
    pub(super) fn changes(
        self,
        zone: Zone,
        column: ColumnId,
        meter: &QueryMeter,
        mut visit: impl FnMut(DocId, Position, &[u8]) -> AnswerResult<()>,
    ) -> AnswerResult<()> {
        for row in RowTable::OverflowChanges.group(self.engine, zone) {
            let row = row?;
            meter.spend(ITEM_WORK + row.value.len())?;
            let (offset, its) = cell_in(&row.key)?;
            if its == column && self.flushed < row.version && row.version <= self.at {
                visit(self.layout.join(zone, offset), row.version, &row.value)?;
            }
        }
        Ok(())
    }

    pub(super) fn delta(self, zone: Zone) -> OverflowDelta {
        let Self { engine, flushed, at, .. } = self;
        OverflowDelta {
            flushed,
            at,
            changes: RowTable::OverflowChanges.group(engine, zone),
            postings: RowTable::OverflowPostings.group(engine, zone).peekable(),
            previous: None,
            is_last: Superseded::new(),
            rewritten: Vec::new(),
        }
    }
}

/// What one zone's overflow adds to its pages. Its changes are read first, and then its postings.
pub(super) struct OverflowDelta {
    /// It is void once the pages include more than this, until [`Self::gather`] is complete.
    pub(super) flushed: Position,
    at: Position,
    changes: Rows,
    postings: Peekable<Rows>,
    /// The last change of the cell that was read last.
    previous: Option<(Cell, Position)>,
    /// The cells whose last change is here, and not in memory.
    is_last: Superseded,
    /// The last change of each cell that has several, in order.
    rewritten: Vec<(Cell, Position)>,
}

impl OverflowDelta {
    /// Spends some `effort` on adding its changes to `superseded`. Returns whether that is complete.
    pub(super) fn gather(
        &mut self,
        recent: AsOf<'_>,
        (layout, zone): (RowLayout, Zone),
        superseded: &mut Superseded,
        effort: &mut usize,
    ) -> Result<bool> {
        while *effort > 0 {
            let Some(row) = self.changes.next().transpose()? else { return Ok(true) };
            *effort = effort.saturating_sub(ROW_EFFORT);
            let cell @ (offset, column) = cell_in(&row.key)?;
            if row.version <= self.flushed || row.version > self.at {
                continue;
            } else if let Some(last) = self.previous.filter(|(its, _)| *its == cell) {
                if self.rewritten.last() != Some(&last) {
                    self.rewritten.push(last);
                }
                continue;
            }
            self.previous = Some((cell, row.version));
            let mark = |cells: &mut Superseded| {
                cells.entry(column).or_insert_with(|| Bitmap::new(layout)).insert(offset);
            };
            mark(superseded);
            if recent.last_change(layout.join(zone, offset), column) < Some(row.version) {
                mark(&mut self.is_last);
            }
        }
        Ok(false)
    }

    pub(super) fn next_hash(&mut self) -> Result<Option<u64>> {
        super::rows::peek_number(&mut self.postings)
    }

    /// Corrects the lists that memory adds to the next page, and adds its own. Returns the effort.
    pub(super) fn amend(&mut self, hash: u64, added: &mut Vec<PostingList>) -> Result<usize> {
        let is_last = |cells: &Superseded, (offset, column): Cell| {
            cells.get(&column).is_some_and(|bitmap| bitmap.contains(offset))
        };
        for PostingList { column, offsets, .. } in added.iter_mut() {
            offsets.retain(|offset| !is_last(&self.is_last, (*offset, *column)));
        }
        let (mut lists, mut effort) = (BTreeMap::<Vec<u8>, Vec<(ColumnId, ZoneOffset)>>::new(), 0);
        while self.next_hash()? == Some(hash)
            && let Some(row) = self.postings.next().transpose()?
        {
            effort += ROW_EFFORT + row.value.len();
            if row.version <= self.flushed {
                continue;
            }
            decode(&row.value, row.version, self.at, |term, cell @ (offset, column), position| {
                let found = self.rewritten.binary_search_by_key(&cell, |(cell, _)| *cell).ok();
                if is_last(&self.is_last, cell)
                    && found.is_none_or(|nth| self.rewritten[nth].1 == position)
                {
                    match lists.get_mut(term) {
                        Some(list) => list.push((column, offset)),
                        None => drop(lists.insert(term.to_vec(), vec![(column, offset)])),
                    }
                }
            })?;
        }
        for (term, mut postings) in lists {
            postings.sort_unstable();
            added.extend(PostingList::by_column(&term, &postings));
        }
        Ok(effort)
    }
}

/// Drops the rows that a saved flush has taken, which is those through this position.
pub(super) struct FlushedRows(pub(super) Position);

impl CompactionFilter for FlushedRows {
    fn decide(&mut self, key: &[u8], version: Position, _: &[u8]) -> FilterDecision {
        let tables = [RowTable::OverflowChanges as u8, RowTable::OverflowPostings as u8];
        let is_flushed = key.first().is_some_and(|it| tables.contains(it)) && version <= self.0;
        if is_flushed { FilterDecision::Remove } else { FilterDecision::Keep }
    }
}
