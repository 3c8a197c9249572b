//! Reads a whole column at one position: the entities that have some term, or every ordered value.
//!
//! The writer waits for a reader's lock, so that is taken for one short step at a time, and a flush
//! may finish between two steps. The unflushed changes are therefore read first, and the pages last:
//! a change that moves in between is seen twice, and never missed.

use std::collections::BTreeMap;
use std::ops::Range;

use meridian_model::Position;

use super::doc_set::{DocSet, DocWord};
use super::lexicon::Posting;
use super::overflow::Overflow;
use super::recent::AsOf;
use super::recent_values::RunEntry;
use super::rows::{ColumnId, DocId, RowTable, Zone, damaged};
use super::sketch::{Sketch, WantedCodes};
use super::spans::{KeyPrefix, Span};
use super::{Index, IndexShared, page};
use crate::terms::OrderedTerm;
use crate::{AnswerResult, ITEM_WORK, LOOKUP_WORK, QueryView, Term};

/// How many recent changes, postings or values one step reads.
pub(super) const STEP: usize = 1 << 16;
/// The same, while each may need a lookup in the overflow.
const OVERFLOW_STEP: usize = 1 << 9;

/// The work of passing over one change; and of examining a value or a recent posting.
pub(super) const SCAN_WORK: usize = 2;
pub(super) const EXAMINE_WORK: usize = 16;
/// The work of taking one word of flushed postings.
const WORD_WORK: usize = 6;
/// The work of finding an entity's last change in memory.
const CHECK_WORK: usize = 64;

/// Takes a column's values, in any order. One may come twice.
pub(super) trait ValueSink {
    /// It wants no value outside this, which may narrow as it takes more.
    fn span(&self) -> Span;

    fn wants(&self, value: &[u8]) -> bool;

    fn take(&mut self, entity: DocId, value: &[u8]) -> AnswerResult<()>;

    /// Where its entities go, if it needs no values and wants all that are strictly inside its span.
    fn matches(&mut self) -> Option<&mut DocSet> {
        None
    }

    /// Whether to give it a block's greatest values first.
    fn is_descending(&self) -> bool {
        false
    }

    /// The pages of a zone are read in ascending order of this.
    fn urgency(&self, _page: Span) -> KeyPrefix {
        KeyPrefix::default()
    }

    /// Whether it can tell, reading nothing, that it wants none of these values from this entity.
    fn rules_out(&self, _entity: DocId, _values: Span) -> bool {
        false
    }

    /// For a block whose span overlaps the sink's.
    fn wants_block(&mut self, _block: &Range<DocId>, _page: Span) -> AnswerResult<bool> {
        Ok(true)
    }
}

struct BlockToRead {
    entities: Range<DocId>,
    /// It holds every value of the block that may be wanted.
    span: Span,
    /// Whether the span of its whole page has been learnt.
    is_span_known: bool,
}

pub(super) struct ColumnReader<'a> {
    pub(super) index: &'a Index,
    pub(super) view: &'a QueryView<'a>,
    pub(super) entities: DocId,
    pub(super) column: ColumnId,
    /// No other entity is read.
    pub(super) among: &'a DocSet,
}

impl ColumnReader<'_> {
    /// Adds the entities that have any of these terms. Some may have a word in another column.
    pub(super) fn find(&self, terms: &[Term], found: &mut DocSet) -> AnswerResult<()> {
        for term in terms {
            self.find_recent(term, found)?;
            self.find_overflowed(term, found)?;
        }
        // Postings are checked one by one, until it would be cheaper to list every changed entity.
        let mut allowance = self.index.retained(self.view)?.recent.len() * SCAN_WORK;
        let mut changed = None::<DocSet>;
        for (zone, term) in self.zones().flat_map(|zone| terms.iter().map(move |it| (zone, it))) {
            if changed.is_none() {
                let shared = self.index.retained(self.view)?;
                let flushed = self.flushed(&shared, zone, term)?;
                let count = flushed.iter().map(|it| it.bits.count_ones() as usize).sum::<usize>();
                if count <= step(&shared)
                    && let Some(left) = allowance.checked_sub(count * CHECK_WORK)
                {
                    allowance = left;
                    for entity in flushed.into_iter().flat_map(DocWord::members) {
                        if !self.has_changed(&shared, entity)? {
                            found.insert(entity);
                        }
                    }
                    continue;
                }
            }
            let changed = match &changed {
                Some(changed) => changed,
                None => changed.insert(self.changed()?),
            };
            self.visit_flushed(&*self.index.retained(self.view)?, zone, term, |first, list| {
                found.insert_bitmap(first, list.dense_words(), self.among, changed);
                for DocWord { nth, bits } in list.sparse_words() {
                    let nth = first + nth;
                    let bits = bits & self.among.word(nth) & !changed.word(nth);
                    found.insert_word(DocWord { nth, bits });
                }
            })?;
        }
        Ok(())
    }

    /// Gives the sink each value that it wants.
    pub(super) fn read_values(&self, sink: &mut impl ValueSink) -> AnswerResult<()> {
        self.read_recent_values(sink)?;
        self.zones().try_for_each(|zone| self.read_overflowed_values(zone, sink))?;
        // Taking entities unread needs the list of the changed ones, which a few pages are not worth.
        let listing = self.index.retained(self.view)?.recent.len() * SCAN_WORK;
        let takes_unread =
            sink.matches().is_some() && self.among.len() as usize * LOOKUP_WORK > listing;
        let changed = takes_unread.then(|| self.changed()).transpose()?;
        for zone in self.zones() {
            let mut wanted = sink.span();
            let mut blocks = self.blocks(zone, changed.as_ref(), sink)?;
            blocks.sort_by_key(|block| sink.urgency(block.span));
            for BlockToRead { entities, span, is_span_known } in blocks {
                if !is_span_known
                    || (!span.intersect(wanted).is_empty() && sink.wants_block(&entities, span)?)
                {
                    self.read_block(entities, is_span_known, sink)?;
                    wanted = sink.span();
                }
            }
        }
        Ok(())
    }

    fn zones(&self) -> Range<Zone> {
        0..self.index.layout.zones(self.entities)
    }

    fn overflow(&self, shared: &IndexShared) -> Option<Overflow<'_>> {
        shared.overflow(&*self.index.engine, self.view.at)
    }

    /// The position of the entity's last change, if that is in the overflow.
    fn last_overflowed(
        &self,
        shared: &IndexShared,
        entity: DocId,
    ) -> AnswerResult<Option<Position>> {
        let Some(overflow) = self.overflow(shared) else { return Ok(None) };
        self.view.meter.spend(LOOKUP_WORK / 2)?;
        let (zone, offset) = self.index.layout.split(entity);
        let in_memory = shared.recent.as_of(self.view.at).last_change(entity, self.column);
        Ok(overflow.last_change(zone, (offset, self.column))?.filter(|it| Some(*it) > in_memory))
    }

    /// Whether what the pages say of the entity is stale.
    fn has_changed(&self, shared: &IndexShared, entity: DocId) -> AnswerResult<bool> {
        self.view.meter.spend(CHECK_WORK)?;
        Ok(shared.recent.has_change(entity, self.column, self.view.at)
            || self.last_overflowed(shared, entity)?.is_some())
    }

    fn is_current(
        &self,
        shared: &IndexShared,
        recent: AsOf<'_>,
        it: Posting,
    ) -> AnswerResult<bool> {
        Ok(self.among.contains(it.entity.into())
            && recent.current(it) == Some(self.column)
            && self.last_overflowed(shared, it.entity.into())?.is_none())
    }

    fn find_recent(&self, term: &Term, found: &mut DocSet) -> AnswerResult<()> {
        let mut last = None;
        loop {
            let (shared, after) = (self.index.retained(self.view)?, last.take());
            let recent = shared.recent.as_of(self.view.at);
            let postings = recent.postings(term);
            let postings = postings.range(recent.visible_after(postings, |it| it.change, after));
            self.view.meter.spend(ITEM_WORK + EXAMINE_WORK * postings.len().min(step(&shared)))?;
            let has_overflow = shared.has_overflow();
            for posting in postings.take(step(&shared)) {
                let is_current = match has_overflow {
                    true => self.is_current(&shared, recent, *posting)?,
                    false => recent.is_current(*posting),
                };
                let DocWord { nth, bits } = DocWord::only(posting.entity.into());
                let bits = (bits * u64::from(is_current)) & self.among.word(nth);
                found.insert_word(DocWord { nth, bits });
                last = Some(posting.change);
            }
            if last.is_none() {
                return Ok(());
            }
        }
    }

    fn find_overflowed(&self, term: &Term, found: &mut DocSet) -> AnswerResult<()> {
        let Some(overflow) = self.overflow(&*self.index.retained(self.view)?) else {
            return Ok(());
        };
        for zone in self.zones() {
            let mut posted = BTreeMap::new();
            overflow.postings(zone, term.as_bytes(), self.view.meter, |(offset, column), at| {
                let entity = self.index.layout.join(zone, offset);
                if column == self.column && self.among.contains(entity) {
                    let last = posted.entry(entity).or_insert(at);
                    *last = at.max(*last);
                }
            })?;
            for (entity, at) in posted {
                if self.last_overflowed(&*self.index.retained(self.view)?, entity)? == Some(at) {
                    found.insert(entity);
                }
            }
        }
        Ok(())
    }

    /// The entities that the zone's page lists, including stale ones.
    fn flushed(&self, shared: &IndexShared, zone: Zone, term: &Term) -> AnswerResult<Vec<DocWord>> {
        let mut words = Vec::new();
        self.visit_flushed(shared, zone, term, |first, list| {
            list.words().for_each(|word| {
                let (nth, bits) = (first + word.nth, word.bits & self.among.word(first + word.nth));
                words.extend((bits != 0).then_some(DocWord { nth, bits }));
            });
        })?;
        Ok(words)
    }

    /// Visits the term's list on the zone's page, with the number of the zone's first word.
    fn visit_flushed(
        &self,
        shared: &IndexShared,
        zone: Zone,
        term: &Term,
        mut visit: impl FnMut(usize, &page::PackedList<'_>),
    ) -> AnswerResult<()> {
        let (Index { engine, layout, .. }, term) = (self.index, term.as_bytes());
        let (first, mut read) = (DocWord::only(layout.join(zone, 0)).nth, 0);
        shared.pages.read(&**engine, (zone, layout.hash(term)), |page| {
            let lists = page::read(page)?;
            for list in lists.iter().filter(|it| (it.term.0, it.column) == (term, self.column)) {
                visit(first, list);
                read += list.dense_words().len() + list.sparse_words().len();
            }
            Ok(())
        })?;
        Ok(self.view.meter.spend(LOOKUP_WORK + term.len() + WORD_WORK * read)?)
    }

    /// Every entity that [has changed](Self::has_changed). It holds for pages that are read later.
    fn changed(&self) -> AnswerResult<DocSet> {
        let mut changed = self.changed_in_memory()?;
        let overflow = self.overflow(&*self.index.retained(self.view)?);
        for (overflow, zone) in overflow.iter().cycle().zip(self.zones()) {
            overflow.changes(zone, self.column, self.view.meter, |entity, _, _| {
                changed.insert(entity);
                Ok(())
            })?;
        }
        Ok(changed)
    }

    fn read_recent_values(&self, sink: &mut impl ValueSink) -> AnswerResult<()> {
        let mut last = None;
        loop {
            let (shared, after) = (self.index.retained(self.view)?, last.take());
            let (recent, meter) = (shared.recent.as_of(self.view.at), self.view.meter);
            let until = meter.spent() + (STEP * EXAMINE_WORK) as u64;
            let (values, mut left) = (&shared.recent.values, recent.values_after(after));
            left.end = left.end.min(left.start + step(&shared));
            'step: while !left.is_empty() {
                let start = left.start;
                let (span, mut candidates) = values.take_run(&mut left, sink.span());
                meter.spend(ITEM_WORK + SCAN_WORK * candidates.len())?;
                candidates.retain(|it| self.among.contains(it.entity.into()));
                candidates.sort_unstable_by_key(|it| it.offset);
                for RunEntry { entity, offset } in candidates {
                    let it = &values.held()[start + usize::from(offset)];
                    meter.spend(EXAMINE_WORK)?;
                    if !sink.rules_out(entity.into(), span)
                        && sink.wants(it.sort_key())
                        && self.is_current(&shared, recent, it.posting)?
                    {
                        sink.take(entity.into(), it.sort_key())?;
                    }
                    if meter.spent() >= until {
                        last = Some(it.posting.change);
                        break 'step;
                    }
                }
                last = Some(values.held()[left.start - 1].posting.change);
            }
            if last.is_none() {
                return Ok(());
            }
        }
    }

    fn read_overflowed_values(&self, zone: Zone, sink: &mut impl ValueSink) -> AnswerResult<()> {
        let Some(overflow) = self.overflow(&*self.index.retained(self.view)?) else {
            return Ok(());
        };
        overflow.changes(zone, self.column, self.view.meter, |entity, at, value| {
            let is_taken = !value.is_empty()
                && self.among.contains(entity)
                && sink.wants(value)
                && self.last_overflowed(&*self.index.retained(self.view)?, entity)? == Some(at);
            if is_taken { sink.take(entity, value) } else { Ok(()) }
        })
    }

    fn page_of(&self, kind: OrderedTerm, entity: DocId) -> (Zone, u64) {
        let (zone, offset) = self.index.layout.split(entity);
        (zone, self.index.layout.ordered_page(kind, self.column, offset))
    }

    /// The zone's blocks that may have a value for the sink. Given the `changed` entities, it adds
    /// the others that the sketch is certain of to the sink's matches, and needs no block for those.
    fn blocks(
        &self,
        zone: Zone,
        changed: Option<&DocSet>,
        sink: &mut impl ValueSink,
    ) -> AnswerResult<Vec<BlockToRead>> {
        let (layout, shared) = (self.index.layout, self.index.retained(self.view)?);
        let spans = shared.spans.of(zone, self.column);
        let sketch = shared.sketches.get(&(zone, self.column)).cloned();
        drop(shared);
        let (wanted, mut blocks) = (sink.span(), Vec::new());
        let sketch = sketch.as_deref().map(|it| (it, it.wanted(wanted, |value| sink.wants(value))));
        for (nth, entities) in layout.blocks(zone, self.entities).enumerate() {
            if !self.among.may_overlap(&entities) {
                continue;
            }
            self.view.meter.spend(CHECK_WORK)?;
            let known = spans.get(nth).copied().flatten();
            let mut span = known.unwrap_or(Span::ALL).intersect(wanted);
            // The sink is asked again before the block is read. Asking now saves sifting it.
            if span.is_empty() || (known.is_some() && !sink.wants_block(&entities, span)?) {
                continue;
            }
            if let Some((sketch, codes)) = &sketch {
                let unread = changed.zip(sink.matches());
                span = span.intersect(self.sift(&entities, sketch, codes, unread)?);
            }
            if !span.is_empty() {
                blocks.push(BlockToRead { entities, span, is_span_known: known.is_some() });
            }
        }
        Ok(blocks)
    }

    /// The span of the block's values that may be wanted, and have not been taken unread.
    fn sift(
        &self,
        block: &Range<DocId>,
        sketch: &Sketch,
        WantedCodes { possible, certain }: &WantedCodes,
        mut unread: Option<(&DocSet, &mut DocSet)>,
    ) -> AnswerResult<Span> {
        let zone_words = self.index.layout.zone_size() / 64;
        let certain = if unread.is_some() { certain } else { &(0..0) };
        let (mut least, mut greatest, mut count) = (u32::MAX, 0, 0);
        for nth in (block.start / 64) as usize..block.end.div_ceil(64) as usize {
            let offsets = DocWord { nth: nth & (zone_words - 1), bits: self.among.word(nth) };
            let mut taken = 0;
            sketch.visit(offsets, |bit, code| {
                // Half of the codes may be certain, so a branch on that would often be mispredicted.
                let is_in = |codes: &Range<u32>| (codes.start <= code) & (code < codes.end);
                (taken, count) = (taken | (bit * u64::from(is_in(certain))), count + 1);
                if is_in(possible) != is_in(certain) {
                    (least, greatest) = (least.min(code), greatest.max(code));
                }
            });
            if let Some((changed, matches)) = &mut unread {
                matches.insert_word(DocWord { nth, bits: taken & !changed.word(nth) });
            }
        }
        self.view.meter.spend(SCAN_WORK * count)?;
        Ok(if least > greatest { Span::EMPTY } else { sketch.span(least, greatest) })
    }

    fn read_block(
        &self,
        block: Range<DocId>,
        is_span_known: bool,
        sink: &mut impl ValueSink,
    ) -> AnswerResult<()> {
        let shared = self.index.retained(self.view)?;
        let (zone, number) = self.page_of(OrderedTerm::Short, block.start);
        let row = self.index.engine.get(&RowTable::Pages.key(zone, number))?;
        let mut lists = read_lists(row.as_deref())?;
        if sink.is_descending() {
            lists.reverse();
        }
        if !is_span_known {
            let span = Span::of(lists.iter().map(|list| list.term.0));
            shared.spans.note_read(self.index.layout, block.start, self.column, span);
        }
        self.view.meter.spend(LOOKUP_WORK + EXAMINE_WORK * lists.len())?;
        let mut offsets = Vec::new();
        for list in lists.iter().filter(|list| list.column == self.column) {
            let short = match OrderedTerm::parse(list.term.0) {
                Some((OrderedTerm::Short, value)) if sink.wants(value) => Some(value),
                Some((OrderedTerm::Cut, _)) => None,
                _ => continue,
            };
            list.unpack_into(&mut offsets);
            for entity in offsets.drain(..).map(|offset| self.index.layout.join(zone, offset)) {
                if block.contains(&entity)
                    && self.among.contains(entity)
                    && !self.has_changed(&shared, entity)?
                {
                    match short {
                        Some(value) => sink.take(entity, value)?,
                        None => self.read_long_value(entity, sink)?,
                    }
                }
            }
        }
        Ok(())
    }

    fn read_long_value(&self, entity: DocId, sink: &mut impl ValueSink) -> AnswerResult<()> {
        let (zone, number) = self.page_of(OrderedTerm::Long, entity);
        let row = self.index.engine.get(&RowTable::Pages.key(zone, number))?;
        self.view.meter.spend(LOOKUP_WORK + row.as_deref().map_or(0, <[u8]>::len))?;
        for list in read_lists(row.as_deref())?.iter().filter(|list| list.column == self.column) {
            let Some((OrderedTerm::Long, value)) = OrderedTerm::parse(list.term.0) else {
                continue;
            };
            let mut offsets = Vec::new();
            list.unpack_into(&mut offsets);
            if offsets.contains(&self.index.layout.split(entity).1) {
                return if sink.wants(value) { sink.take(entity, value) } else { Ok(()) };
            }
        }
        Err(damaged("a long ordered value is missing").into())
    }
}

fn step(shared: &IndexShared) -> usize {
    if shared.has_overflow() { OVERFLOW_STEP } else { STEP }
}

fn read_lists(row: Option<&[u8]>) -> crate::Result<Vec<page::PackedList<'_>>> {
    Ok(row.map_or(Ok(Vec::new()), page::read)?)
}
