//! Answers a search one zone at a time, and stops as soon as its page is full.
//!
//! In each zone the rarest term proposes candidates, and the others cheaply strike out most of
//! them. Neither step cares whether a settled posting is stale: the few candidates that are left are each
//! checked exactly.

use std::cell::OnceCell;

use meridian_model::Fence;
use meridian_model::query::{Answer, Ordinal};
use meridian_protocol::planted::Bug;

use super::common::CommonPages;
use super::lexicon::{Posting, Postings};
use super::page::{self, Bitmap, Packed};
use super::recent::AsOf;
use super::rows::{Column, Entity, Offset, Shape, Zone};
use super::sheet::Keys;
use crate::engine::Engine;
use crate::{StoreError, Term};

/// Checking a candidate exactly costs about as much as passing over this many recent postings.
const CHECK_COST: usize = 64;

/// The index at one position.
pub(super) struct Searcher<'a> {
    pub(super) engine: &'a dyn Engine,
    pub(super) pages: &'a CommonPages,
    pub(super) shape: Shape,
    pub(super) zones: Zone,
    pub(super) recent: AsOf<'a>,
}

/// A term that a hit must have, in any of these columns.
struct Clause<'a> {
    term: &'a Term,
    columns: &'a [Column],
    postings: &'a Postings,
    by_zone: OnceCell<Vec<Vec<Posting>>>,
    /// About how many postings it had in the zone where its page was last read.
    size: usize,
    /// For each column, the candidates of that zone that the page has, in order.
    settled: Vec<(Column, Vec<Offset>)>,
}

impl Searcher<'_> {
    /// There must be at least one term.
    pub(super) fn search(
        &self,
        terms: &[(Term, &[Column])],
        fence: &Fence,
        after: Option<Ordinal>,
        limit: usize,
    ) -> Result<Answer, StoreError> {
        let from = after.map_or(0, |after| after.0.saturating_add(1));
        let from = Entity::try_from(from).unwrap_or(Entity::MAX);
        let first = self.shape.split(from).0;
        let clauses = terms.iter().map(|(term, columns)| self.clause(first, term, columns));
        let mut clauses = clauses.collect::<Result<Vec<_>, _>>()?;
        let (mut hits, mut marks) = (Vec::new(), Bitmap::new(self.shape));
        let mut keys = Keys::new(self.engine);
        for zone in first..self.zones {
            clauses.sort_by_key(|clause| clause.size);
            let candidates = self.candidates(zone, &mut clauses, &mut marks)?;
            let is_hit = |entity: &Entity| {
                *entity >= from && clauses.iter().all(|clause| self.holds(clause, *entity))
            };
            let candidates = candidates.into_iter().map(|offset| self.shape.join(zone, offset));
            for entity in candidates.filter(is_hit) {
                let key = keys.get(entity)?;
                match fence.admits(&key) || Bug::SearchPastFence.is_planted() {
                    true if hits.len() == limit => return Ok(Answer::Hits { hits, more: true }),
                    true => hits.push((Ordinal(entity.into()), key)),
                    false => {}
                }
            }
        }
        Ok(Answer::Hits { hits, more: false })
    }

    fn clause<'a>(
        &'a self,
        zone: Zone,
        term: &'a Term,
        columns: &'a [Column],
    ) -> Result<Clause<'a>, StoreError> {
        let (postings, by_zone) = (self.recent.postings(term), OnceCell::new());
        let mut clause = Clause { term, columns, postings, by_zone, size: 0, settled: Vec::new() };
        self.read(zone, &mut clause, |_| Vec::new())?;
        Ok(clause)
    }

    /// Notes the size of the clause's lists, and what `choose` takes from each.
    fn read(
        &self,
        zone: Zone,
        clause: &mut Clause<'_>,
        choose: impl Fn(&Packed<'_>) -> Vec<Offset>,
    ) -> Result<(), StoreError> {
        let term = clause.term.as_bytes();
        clause.size = clause.postings.len() / self.zones.max(1) as usize;
        clause.settled.clear();
        self.pages.read(self.engine, (zone, self.shape.hash(term)), |page| {
            for list in page::read(page)?.iter().filter(|list| list.term == term) {
                clause.size += list.count;
                clause.settled.push((list.column, choose(list)));
            }
            Ok(())
        })
    }

    /// Every hit in the zone and a few that are not, in order. The last and largest pages are not
    /// read at all if no candidate gets that far. `marks` is empty before and after.
    fn candidates(
        &self,
        zone: Zone,
        clauses: &mut [Clause<'_>],
        marks: &mut Bitmap,
    ) -> Result<Vec<Offset>, StoreError> {
        let (rarest, others) = clauses.split_first_mut().expect("there is a term");
        self.read(zone, rarest, |list| {
            let mut offsets = Vec::new();
            list.unpack_into(&mut offsets);
            offsets
        })?;
        let mut candidates: Vec<Offset> = rarest.settled().collect();
        // A busy entity has had every term at some time. Only those that stand count.
        let stands = |posting: &&Posting| self.recent.standing(**posting).is_some();
        let offset = |posting: &Posting| self.shape.split(posting.entity).1;
        candidates.extend(self.recent_in(zone, rarest).iter().filter(stands).map(offset));
        for clause in others {
            if candidates.is_empty() {
                break;
            }
            candidates.iter().for_each(|offset| marks.insert(*offset));
            self.read(zone, clause, |list| list.among(&candidates, marks))?;
            let mut left: Vec<Offset> = clause.settled().collect();
            if clause.postings.len() < candidates.len() * CHECK_COST * self.zones as usize {
                let recent = self.recent_in(zone, clause).iter().map(offset);
                left.extend(recent.filter(|offset| marks.contains(*offset)));
            } else {
                let holds = |offset: &&Offset| self.holds(clause, self.shape.join(zone, **offset));
                left.extend(candidates.iter().filter(holds));
            }
            marks.clear(&candidates);
            candidates = distinct(left);
        }
        Ok(distinct(candidates))
    }

    fn recent_in<'a>(&self, zone: Zone, clause: &'a Clause<'_>) -> &'a [Posting] {
        let by_zone = clause.by_zone.get_or_init(|| {
            let usual = clause.postings.len() / self.zones as usize;
            let mut by_zone = Vec::from_iter((0..self.zones).map(|_| Vec::with_capacity(usual)));
            self.recent.made(clause.postings).for_each(|posting| {
                by_zone[self.shape.split(posting.entity).0 as usize].push(posting);
            });
            by_zone
        });
        &by_zone[zone as usize]
    }

    /// For a candidate of the zone where the clause's page was last read.
    fn holds(&self, clause: &Clause<'_>, entity: Entity) -> bool {
        let offset = self.shape.split(entity).1;
        clause.columns.iter().any(|&column| {
            let has =
                |(its, list): &(_, Vec<_>)| *its == column && list.binary_search(&offset).is_ok();
            let settled = || clause.settled.iter().any(has);
            self.recent.has(clause.postings, entity, column).unwrap_or_else(settled)
        })
    }
}

impl Clause<'_> {
    fn settled(&self) -> impl Iterator<Item = Offset> {
        self.settled.iter().flat_map(|(_, offsets)| offsets).copied()
    }
}

fn distinct(mut offsets: Vec<Offset>) -> Vec<Offset> {
    offsets.sort();
    offsets.dedup();
    offsets
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use meridian_model::query::{Query, Search};
    use meridian_model::{Attributes, Buckets, Changes, Key, Position, StoreKind, ValueRef};

    use super::*;
    use crate::index::Index;
    use crate::index::rows::Table;
    use crate::{AnswerError, EngineStore, Medium, MemoryDisk, Spec, Store, Tuning};

    #[test]
    fn a_common_term_is_read_only_where_the_page_lies() {
        let (attributes, tuning) = (Attributes::freight(), Tuning::tiny());
        let spec = Spec { kind: StoreKind::Index, buckets: Buckets::ALL, attributes, tuning };
        let engine = Medium::Memory(&MemoryDisk::default()).engine(&tuning).unwrap();
        let store = EngineStore::<Index>::open(engine.clone(), &spec).unwrap();
        let fish = Changes::from_iter([("description", Some(ValueRef::String("fish")))]);
        let entities = (0..1_000).map(|number| (Key::from(number.to_string()), fish.clone()));
        store.import(&entities.collect::<BTreeMap<_, _>>(), &0.into()).unwrap();
        let shape = tuning.index.shape;
        for zone in (0..shape.zones(1_000)).filter(|zone| *zone != 3) {
            engine.put(&Table::Pages.key(zone, shape.hash(Term::word("fish").as_bytes())), &[9]);
        }

        let ask = |limit| {
            let search = Search { text: "fish".into(), ..Search::default() };
            let after = Some(Ordinal(shape.join(3, 0).into()));
            store.answer(Position::ZERO, &Query::Search { search, after, limit })
        };
        assert!(matches!(ask(100), Ok(Answer::Hits { hits, more: true }) if hits.len() == 100));
        assert!(matches!(ask(200), Err(AnswerError::Store(StoreError::Damaged(_)))));
    }
}
