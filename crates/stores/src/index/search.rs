//! Runs a conjunctive search one zone at a time, and stops as soon as its page of hits is full.
//!
//! In each zone the rarest term proposes candidates, and the other terms cheaply eliminate most of
//! them. Neither step checks whether a flushed posting is stale: the few candidates that are left
//! are each checked exactly.
//!
//! The writer waits while a search reads the recent changes, so a long search yields between steps.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use meridian_model::query::{Hit, Ordinal, QueryAnswer, QueryBudget, QueryError};
use meridian_model::{Key, KeyScope, Position, limits};
use meridian_protocol::planted::Bug;
use meridian_storage::engine::Engine;

use super::key_page::KeyReader;
use super::lexicon::{Posting, Postings};
use super::overflow::{Cell, Overflow};
use super::page::{self, Bitmap, PackedList};
use super::page_cache::PageCache;
use super::recent::AsOf;
use super::rows::{ColumnId, DocId, RowLayout, Zone, ZoneOffset};
use crate::{AnswerResult, ITEM_WORK, LOOKUP_WORK, QueryMeter, Term};

/// Checking a candidate exactly costs about as much as scanning this many recent postings.
const CHECK_COST: usize = 64;

/// The work of scanning one posting.
const POSTING_WORK: usize = 2;

/// A zone in which every entity is a candidate takes this many steps.
const ZONE_STEPS: usize = 32;

/// A search yields at the end of the step in which it has done this much work.
const YIELD_WORK: u64 = QueryBudget::Medium.work() / 4;

/// After so many zones, a search expects each of the others to cost as much as the cheapest so far.
const SAMPLED_ZONES: Zone = 4;

/// A hit's size in a page, beyond its key.
pub(super) const HIT_OVERHEAD: usize = 32;

/// Builds one page of hits.
pub(super) struct HitPage<'a> {
    key_scope: &'a KeyScope,
    limit: usize,
    /// The first doc id that has not been examined.
    next: DocId,
    found: Vec<(Ordinal, Key)>,
    bytes: usize,
}

impl<'a> HitPage<'a> {
    pub(super) fn new(key_scope: &'a KeyScope, next: DocId, limit: u32) -> Self {
        let limit = limit.clamp(1, limits::PAGE) as usize;
        Self { key_scope, limit, next, found: Vec::new(), bytes: 0 }
    }

    /// Returns false if the hit belongs to the next page.
    pub(super) fn offer(
        &mut self,
        entity: DocId,
        key: Key,
        meter: &QueryMeter,
    ) -> Result<bool, QueryError> {
        if !self.key_scope.admits(&key) && !Bug::SearchOutsideScope.is_planted() {
            return Ok(true);
        } else if self.found.len() == self.limit || self.bytes >= limits::PAGE_BYTES {
            return Ok(false);
        }
        self.bytes += HIT_OVERHEAD + key.len();
        meter.hold(self.bytes)?;
        self.found.push((Ordinal(entity), key));
        Ok(true)
    }

    /// About how many more zones fill the page, if its hits so far came from `searched` of them.
    fn zones_to_fill(&self, searched: Zone) -> Zone {
        ((self.limit - self.found.len()) * searched as usize / (self.found.len() + 1)) as Zone
    }

    pub(super) fn into_hits(self) -> Vec<Hit> {
        self.found.into_iter().map(|(_, key)| Hit { key, value: None }).collect()
    }

    fn answer(&mut self, more: bool) -> QueryAnswer {
        QueryAnswer::Hits { hits: std::mem::take(&mut self.found), more }
    }
}

/// The index at one position.
pub(super) struct Searcher<'a> {
    pub(super) engine: &'a dyn Engine,
    pub(super) pages: &'a PageCache,
    pub(super) layout: RowLayout,
    pub(super) zones: Zone,
    pub(super) recent: AsOf<'a>,
    pub(super) overflow: Option<Overflow<'a>>,
    pub(super) meter: &'a QueryMeter,
}

/// A term that a hit must have, in any of these columns.
struct Clause<'a> {
    term: &'a Term,
    columns: &'a [ColumnId],
    postings: &'a Postings,
    by_zone: OnceCell<Vec<Vec<Posting>>>,
    /// Roughly how many postings the term has in the zone whose page was read last.
    size: usize,
    /// For each column, the candidates of that zone that the page has, in order.
    flushed: Vec<(ColumnId, Vec<ZoneOffset>)>,
    /// For each column of those candidates, the last change in the overflow that gave it the term.
    overflowed: BTreeMap<Cell, Position>,
}

impl Searcher<'_> {
    /// There must be at least one term. Returns `None` if it has yielded, and must be called again.
    pub(super) fn search(
        &self,
        terms: &[(Term, &[ColumnId])],
        hits: &mut HitPage<'_>,
    ) -> AnswerResult<Option<QueryAnswer>> {
        hits.next = hits.next.min(self.layout.join(self.zones, 0));
        let (began, first) = (self.meter.spent(), self.layout.split(hits.next).0);
        let clauses = terms.iter().map(|(term, columns)| self.clause(first, term, columns));
        let mut clauses = clauses.collect::<Result<Vec<_>, _>>()?;
        let (mut keys, mut marks) = (KeyReader::new(self.engine), Bitmap::new(self.layout));
        let mut least_work = u64::MAX;
        while let (zone, from) = self.layout.split(hits.next)
            && zone < self.zones
        {
            let spent_before = self.meter.spent();
            clauses.sort_by_key(|clause| clause.size);
            let (proposed, rest) = self.propose(zone, from, &mut clauses[0])?;
            for offset in self.eliminate(zone, proposed, &mut clauses[1..], &mut marks)? {
                let entity = self.layout.join(zone, offset);
                self.meter.spend(ITEM_WORK * clauses.len())?;
                if self.is_hit(&clauses, entity)?
                    && !hits.offer(entity, keys.get_metered(entity, self.meter)?, self.meter)?
                {
                    return Ok(Some(hits.answer(true)));
                }
            }
            hits.next = match rest {
                Some(offset) => self.layout.join(zone, offset),
                None if zone + 1 < self.zones => self.layout.join(zone + 1, 0),
                None => break,
            };
            if (from, rest) == (0, None) {
                least_work = least_work.min(self.meter.spent() - spent_before);
                let searched = zone - first + 1;
                let to_come = hits.zones_to_fill(searched).min(self.zones - zone - 1);
                if searched >= SAMPLED_ZONES {
                    self.meter.foresee(least_work * u64::from(to_come))?;
                }
            }
            if self.meter.spent() - began >= YIELD_WORK {
                return Ok(None);
            }
        }
        Ok(Some(hits.answer(false)))
    }

    fn clause<'a>(
        &'a self,
        zone: Zone,
        term: &'a Term,
        columns: &'a [ColumnId],
    ) -> AnswerResult<Clause<'a>> {
        let (postings, by_zone) = (self.recent.postings(term), OnceCell::new());
        let (size, flushed, overflowed) = Default::default();
        let mut clause = Clause { term, columns, postings, by_zone, size, flushed, overflowed };
        self.read(zone, &mut clause, |_| Vec::new())?;
        self.read_overflow(zone, &mut clause, usize::MAX, |_| false)?;
        Ok(clause)
    }

    /// Reads the clause's page, and records the size of its lists and what `choose` takes from
    /// each.
    fn read(
        &self,
        zone: Zone,
        clause: &mut Clause<'_>,
        choose: impl Fn(&PackedList<'_>) -> Vec<ZoneOffset>,
    ) -> AnswerResult<()> {
        let term = clause.term.as_bytes();
        self.meter.spend(LOOKUP_WORK + term.len())?;
        clause.size = clause.postings.len() / self.zones.max(1) as usize;
        clause.flushed.clear();
        self.pages.read(self.engine, (zone, self.layout.hash(term)), |page| {
            for list in page::read(page)?.iter().filter(|list| list.term.0 == term) {
                clause.size += list.count;
                clause.flushed.push((list.column, choose(list)));
            }
            Ok(())
        })?;
        Ok(())
    }

    /// Likewise for the overflow, taking about the first `most` of the entities that are wanted.
    /// Returns where the rest of them begin, if any do.
    fn read_overflow(
        &self,
        zone: Zone,
        clause: &mut Clause<'_>,
        most: usize,
        is_wanted: impl Fn(ZoneOffset) -> bool,
    ) -> AnswerResult<Option<ZoneOffset>> {
        let (Clause { term, columns, size, overflowed, .. }, mut rest) = (clause, None);
        let Some(overflow) = self.overflow else { return Ok(None) };
        overflowed.clear();
        overflow.postings(
            zone,
            term.as_bytes(),
            self.meter,
            |cell @ (offset, column), position| {
                *size += 1;
                if is_wanted(offset)
                    && rest.is_none_or(|it| offset < it)
                    && columns.contains(&column)
                {
                    let last = overflowed.entry(cell).or_default();
                    *last = position.max(*last);
                    if overflowed.len().saturating_sub(columns.len()) > most {
                        rest = overflowed.pop_last().map(|((offset, _), _)| offset);
                    }
                }
            },
        )?;
        Ok(rest)
    }

    /// The next candidates of the zone, in order; and where the rest of them begin, if any do.
    fn propose(
        &self,
        zone: Zone,
        from: ZoneOffset,
        rarest: &mut Clause<'_>,
    ) -> AnswerResult<(Vec<ZoneOffset>, Option<ZoneOffset>)> {
        let most = self.layout.zone_size() / ZONE_STEPS;
        self.meter.spend(rarest.size)?;
        self.read(zone, rarest, |list| {
            let mut offsets = Vec::new();
            list.unpack_into(&mut offsets);
            offsets.drain(..offsets.partition_point(|offset| *offset < from));
            offsets.truncate(most + 1);
            offsets
        })?;
        let unread = self.read_overflow(zone, rarest, most, |offset| offset >= from)?;
        let mut candidates: Vec<ZoneOffset> = rarest.on_disk().collect();
        // A busy entity has had every term at some time, so only current postings count.
        let is_current = |posting: &&Posting| self.recent.current(**posting).is_some();
        let recent = self.recent_in(zone, rarest)?.iter().filter(is_current);
        let offsets = recent.map(|posting| self.layout.split(posting.entity.into()).1);
        candidates.extend(offsets.filter(|offset| *offset >= from));
        let mut candidates = distinct(candidates);
        let rest = candidates.get(most).copied().into_iter().chain(unread).min();
        candidates.retain(|offset| rest.is_none_or(|rest| *offset < rest));
        Ok((candidates, rest))
    }

    /// Keeps every hit and a few false positives, in order. The last and largest pages are not read
    /// if no candidate gets that far. `marks` is empty before and after.
    fn eliminate(
        &self,
        zone: Zone,
        mut candidates: Vec<ZoneOffset>,
        others: &mut [Clause<'_>],
        marks: &mut Bitmap,
    ) -> AnswerResult<Vec<ZoneOffset>> {
        for clause in others {
            if candidates.is_empty() {
                break;
            }
            self.meter.spend(POSTING_WORK * candidates.len())?;
            candidates.iter().for_each(|offset| marks.insert(*offset));
            self.read(zone, clause, |list| list.among(&candidates, marks))?;
            self.read_overflow(zone, clause, usize::MAX, |offset| marks.contains(offset))?;
            let mut left: Vec<ZoneOffset> = clause.on_disk().collect();
            if clause.postings.len() < candidates.len() * CHECK_COST * self.zones as usize {
                let offset = |posting: &Posting| self.layout.split(posting.entity.into()).1;
                let recent = self.recent_in(zone, clause)?.iter().map(offset);
                left.extend(recent.filter(|offset| marks.contains(*offset)));
            } else {
                self.meter.spend(POSTING_WORK * CHECK_COST * candidates.len())?;
                left.extend(candidates.iter().filter(|offset| {
                    let entity = self.layout.join(zone, **offset);
                    let has = |column: &_| self.recent.has(clause.postings, entity, *column);
                    clause.columns.iter().any(|column| has(column) == Some(true))
                }));
            }
            marks.clear(&candidates);
            candidates = distinct(left);
        }
        Ok(candidates)
    }

    fn recent_in<'a>(&self, zone: Zone, clause: &'a Clause<'_>) -> AnswerResult<&'a [Posting]> {
        let in_zone = clause.by_zone.get().map(|by_zone| by_zone[zone as usize].len());
        self.meter.spend(POSTING_WORK * in_zone.unwrap_or(clause.postings.len()))?;
        let by_zone = clause.by_zone.get_or_init(|| {
            let usual = clause.postings.len() / self.zones as usize;
            let mut by_zone = Vec::from_iter((0..self.zones).map(|_| Vec::with_capacity(usual)));
            self.recent.visible(clause.postings).for_each(|posting| {
                by_zone[self.layout.split(posting.entity.into()).0 as usize].push(posting);
            });
            by_zone
        });
        Ok(&by_zone[zone as usize])
    }

    /// The exact check, for a candidate of the zone whose page was read last.
    fn is_hit(&self, clauses: &[Clause<'_>], entity: DocId) -> AnswerResult<bool> {
        'clauses: for clause in clauses {
            for column in clause.columns {
                if self.has(clause, entity, *column)? {
                    continue 'clauses;
                }
            }
            return Ok(false);
        }
        Ok(true)
    }

    fn has(&self, clause: &Clause<'_>, entity: DocId, column: ColumnId) -> AnswerResult<bool> {
        let (zone, offset) = self.layout.split(entity);
        let has = |(its, list): &(_, Vec<_>)| *its == column && list.binary_search(&offset).is_ok();
        let flushed = || clause.flushed.iter().any(has);
        let otherwise = self.recent.has(clause.postings, entity, column).unwrap_or_else(flushed);
        let posted = clause.overflowed.get(&(offset, column)).copied();
        let Some(overflow) = self.overflow.filter(|_| otherwise || posted.is_some()) else {
            return Ok(otherwise);
        };
        self.meter.spend(LOOKUP_WORK / 2)?;
        let last = overflow.last_change(zone, (offset, column))?;
        Ok(if last > self.recent.last_change(entity, column) { last == posted } else { otherwise })
    }
}

impl Clause<'_> {
    fn on_disk(&self) -> impl Iterator<Item = ZoneOffset> {
        let overflowed = self.overflowed.keys().map(|(offset, _)| offset);
        self.flushed.iter().flat_map(|(_, offsets)| offsets).chain(overflowed).copied()
    }
}

fn distinct(mut offsets: Vec<ZoneOffset>) -> Vec<ZoneOffset> {
    offsets.sort();
    offsets.dedup();
    offsets
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use meridian_model::query::Query;
    use meridian_model::{Changes, Key, Position, StoreKind, ValueRef};

    use super::*;
    use crate::index::Index;
    use crate::index::rows::RowTable;
    use crate::{AnswerError, EngineStore, Medium, MemoryDisk, Store, StoreError, Tuning};

    #[test]
    fn a_search_of_too_many_zones_for_its_budget_gives_up_after_a_few() {
        let tuning = Tuning::tiny();
        let spec = crate::common::spec(StoreKind::Index, tuning);
        let engine = Medium::Memory(&MemoryDisk::default()).engine(&tuning).unwrap();
        let store = EngineStore::<Index>::open(engine, &spec).unwrap();
        let fish = Changes::from_iter([("description", Some(ValueRef::String("fish")))]);
        let entities = (0..30_000).map(|number| (Key::from(number.to_string()), fish.clone()));
        store.import(&entities.collect::<BTreeMap<_, _>>(), &0.into()).unwrap();

        let ask = |text, meter: &QueryMeter| {
            let query =
                Query::Search { search: crate::common::by_text(text), after: None, limit: 100 };
            store.answer_under(meter, Position::ZERO, &query)
        };
        let light = QueryMeter::new(QueryBudget::Light);
        assert_eq!(ask("rice", &light), Err(QueryError::OverBudget(QueryBudget::Light).into()));
        assert!(light.spent() < QueryBudget::Light.work() / 10);
        assert!(ask("rice", &QueryMeter::new(QueryBudget::Medium)).is_ok());
        assert!(ask("fish", &QueryMeter::new(QueryBudget::Light)).is_ok());
    }

    #[test]
    fn a_common_term_is_read_only_where_the_page_lies() {
        let tuning = Tuning::tiny();
        let spec = crate::common::spec(StoreKind::Index, tuning);
        let engine = Medium::Memory(&MemoryDisk::default()).engine(&tuning).unwrap();
        let store = EngineStore::<Index>::open(engine.clone(), &spec).unwrap();
        let fish = Changes::from_iter([("description", Some(ValueRef::String("fish")))]);
        let keys = BTreeSet::from_iter((0..1_000).map(|number| Key::from(number.to_string())));
        let entities = keys.iter().map(|key| (key.clone(), fish.clone()));
        store.import(&entities.collect::<BTreeMap<_, _>>(), &0.into()).unwrap();
        let layout = tuning.index.layout;
        for zone in (0..layout.zones(1_000)).filter(|zone| *zone != 3) {
            engine
                .put(&RowTable::Pages.key(zone, layout.hash(Term::word("fish").as_bytes())), &[9]);
        }

        let ask = |limit| {
            let search = crate::common::by_text("fish");
            let after = keys.iter().nth(layout.join(3, 0) as usize).cloned();
            store.answer(Position::ZERO, &Query::Search { search, after, limit })
        };
        assert!(
            matches!(ask(100), Ok(QueryAnswer::Hits { hits, more: true }) if hits.len() == 100)
        );
        assert!(matches!(ask(200), Err(AnswerError::Store(StoreError::Damaged(_)))));
    }
}
