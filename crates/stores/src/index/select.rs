//! Runs a search that has filters, a sort or a count, and so must look past its first hits.
//!
//! Each condition narrows a bitmap of the whole shard, so memory does not depend on the hits.

use meridian_model::query::{Filter, Hit, QueryAnswer, QueryError, Search, Sort, SortKey};
use meridian_model::{KeyScope, limits};

use super::Index;
use super::column_reader::{ColumnReader, ValueSink};
use super::doc_set::DocSet;
use super::key_page::KeyReader;
use super::rows::{ColumnId, DocId};
use super::search::HitPage;
use super::spans::Span;
use super::top_hits::TopHits;
use crate::{AnswerResult, QueryView, Term};

/// An unsorted page is sought in stretches of doc ids: first in a small part of a zone, and then in
/// ever longer ones.
const STRETCHES_IN_A_ZONE: DocId = 64;
const STRETCH_GROWTH: DocId = 4;

pub(super) struct Selector<'a> {
    pub(super) index: &'a Index,
    pub(super) view: &'a QueryView<'a>,
    pub(super) search: &'a Search,
    pub(super) entities: DocId,
}

impl<'a> Selector<'a> {
    pub(super) fn new(
        index: &'a Index,
        view: &'a QueryView<'a>,
        search: &'a Search,
    ) -> AnswerResult<Self> {
        Ok(Self { index, view, search, entities: index.retained(view)?.entities })
    }

    pub(super) fn answer(&self, after: Option<&Hit>, limit: u32) -> AnswerResult<QueryAnswer> {
        let (Search { sort, count, .. }, clauses) = (self.search, self.clauses());
        let (mut found, mut ranges) = (self.having(&clauses)?, self.ranges());
        if clauses.is_empty() && ranges.is_empty() {
            ranges.push(ValueRange::any(&sort.as_ref().ok_or(QueryError::Unsupported)?.attribute));
        }
        // Unless all must be counted, these are applied only as far as the page reaches.
        let (deferred, ranges): (Vec<_>, Vec<_>) = ranges
            .into_iter()
            .partition(|it| !count && sort.iter().all(|by| by.attribute == it.attribute));
        for range in &ranges {
            found = self.within(range, &found)?;
        }
        let count = if *count { self.count(&found)? } else { 0 };
        let (hits, more) = match sort {
            _ if limit == 0 => (Vec::new(), false),
            Some(sort) => self.sorted(sort, found, &deferred, after, limit.min(limits::PAGE))?,
            None => self.unsorted(&found, &deferred, after, limit)?,
        };
        Ok(QueryAnswer::Selected { hits, more, count })
    }

    /// A hit has one of each clause's terms, in one of its columns.
    fn clauses(&self) -> Vec<(Vec<Term>, &'a [ColumnId])> {
        let columns = &self.index.columns;
        let single = columns.wanted(self.search).into_iter().map(|(term, of)| (vec![term], of));
        let choices = self.search.filters.iter().filter_map(|(name, filter)| {
            let Filter::AnyOf(values) = filter else { return None };
            let terms = values.iter().map(|value| Term::exact(name, value.as_ref()));
            Some((terms.collect(), columns.only(name)))
        });
        single.chain(choices).collect()
    }

    /// One for each attribute that has bounds.
    fn ranges(&self) -> Vec<ValueRange<'a>> {
        let mut ranges = Vec::<ValueRange<'_>>::new();
        for (attribute, filter) in &self.search.filters {
            let (value, is_lower, is_inclusive) = match filter {
                Filter::AnyOf(_) => continue,
                Filter::LessThan(value) => (value, false, false),
                Filter::AtMost(value) => (value, false, true),
                Filter::GreaterThan(value) => (value, true, false),
                Filter::AtLeast(value) => (value, true, true),
            };
            let bound = ValueBound { key: SortKey::of(value.as_ref()), is_lower, is_inclusive };
            match ranges.iter_mut().find(|it| it.attribute == attribute) {
                Some(range) => range.bounds.push(bound),
                None => ranges.push(ValueRange { attribute, bounds: vec![bound] }),
            }
        }
        ranges
    }

    fn new_set(&self, make: fn(DocId) -> DocSet) -> AnswerResult<DocSet> {
        self.view.meter.spend(self.entities as usize / 64)?;
        Ok(make(self.entities))
    }

    fn reader(&self, column: ColumnId, among: &'a DocSet) -> ColumnReader<'a> {
        ColumnReader { index: self.index, view: self.view, entities: self.entities, column, among }
    }

    fn ordered_column(&self, attribute: &str) -> Result<ColumnId, QueryError> {
        self.index.columns.named(attribute).ok_or(QueryError::Unsupported)
    }

    fn having(&self, clauses: &[(Vec<Term>, &[ColumnId])]) -> AnswerResult<DocSet> {
        let mut among = self.new_set(DocSet::full)?;
        for (terms, columns) in clauses {
            let mut found = self.new_set(DocSet::empty)?;
            columns.iter().try_for_each(|it| self.reader(*it, &among).find(terms, &mut found))?;
            among = found;
        }
        Ok(among)
    }

    fn within(&self, range: &ValueRange<'_>, among: &DocSet) -> AnswerResult<DocSet> {
        let mut sink = RangeMatches { range, found: self.new_set(DocSet::empty)? };
        self.reader(self.ordered_column(range.attribute)?, among).read_values(&mut sink)?;
        Ok(sink.found)
    }

    fn count(&self, found: &DocSet) -> AnswerResult<u64> {
        if self.search.key_scope == KeyScope::Unrestricted {
            return Ok(found.len());
        }
        let mut keys = KeyReader::new(&*self.index.engine);
        found.iter_from(0).try_fold(0, |count, entity| {
            let key = keys.get_metered(entity, self.view.meter)?;
            Ok(count + u64::from(self.search.key_scope.admits(&key)))
        })
    }

    fn unsorted(
        &self,
        found: &DocSet,
        ranges: &[ValueRange<'_>],
        after: Option<&Hit>,
        limit: u32,
    ) -> AnswerResult<(Vec<Hit>, bool)> {
        let mut next = after.map_or(Ok(0), |hit| self.index.next_after(self.search, &hit.key))?;
        let mut page = HitPage::new(&self.search.key_scope, next, limit);
        let (mut keys, meter) = (KeyReader::new(&*self.index.engine), self.view.meter);
        let mut stretch = self.index.layout.zone_size() as DocId / STRETCHES_IN_A_ZONE;
        while next < self.entities {
            let mut part = self.new_set(DocSet::empty)?;
            found
                .iter_from(next)
                .take_while(|it| *it < next + stretch)
                .for_each(|it| part.insert(it));
            let part = ranges.iter().try_fold(part, |part, range| self.within(range, &part))?;
            for entity in part.iter_from(next) {
                if !page.offer(entity, keys.get_metered(entity, meter)?, meter)? {
                    return Ok((page.into_hits(), true));
                }
            }
            (next, stretch) = (next + stretch, stretch * STRETCH_GROWTH);
        }
        Ok((page.into_hits(), false))
    }

    /// Only the sort's own attribute may have a range.
    fn sorted(
        &self,
        sort: &Sort,
        mut found: DocSet,
        ranges: &[ValueRange<'_>],
        after: Option<&Hit>,
        limit: u32,
    ) -> AnswerResult<(Vec<Hit>, bool)> {
        let (any, range) = (ValueRange::any(&sort.attribute), ranges.first());
        let mut top = TopHits::new(self, sort, range.unwrap_or(&any), after, limit);
        self.reader(self.ordered_column(&sort.attribute)?, &found).read_values(&mut top)?;
        if range.is_none() && !top.has_more() {
            found.remove_all(&self.within(&any, &found)?);
            found.iter_from(0).try_for_each(|entity| top.offer(entity, None))?;
        }
        Ok(top.into_page())
    }
}

/// The values of one attribute that meet all of some bounds.
pub(super) struct ValueRange<'a> {
    attribute: &'a str,
    bounds: Vec<ValueBound>,
}

struct ValueBound {
    key: SortKey,
    is_lower: bool,
    is_inclusive: bool,
}

impl<'a> ValueRange<'a> {
    fn any(attribute: &'a str) -> Self {
        Self { attribute, bounds: Vec::new() }
    }

    pub(super) fn contains(&self, value: &[u8]) -> bool {
        self.bounds.iter().all(|ValueBound { key: SortKey(key), is_lower, is_inclusive }| {
            let order = value.cmp(key);
            let is_met = if order.is_eq() { *is_inclusive } else { order.is_gt() == *is_lower };
            is_met && value.first() == key.first()
        })
    }

    /// It contains no value outside this, and every value that is strictly inside.
    pub(super) fn span(&self) -> Span {
        let each =
            self.bounds.iter().flat_map(|ValueBound { key: SortKey(key), is_lower, .. }| {
                let end_of_kind = key[0] + u8::from(*is_lower);
                [Span::beyond(key, *is_lower), Span::beyond(&[end_of_kind], !is_lower)]
            });
        each.fold(Span::ALL, Span::intersect)
    }
}

struct RangeMatches<'a> {
    range: &'a ValueRange<'a>,
    found: DocSet,
}

impl ValueSink for RangeMatches<'_> {
    fn span(&self) -> Span {
        self.range.span()
    }

    fn wants(&self, value: &[u8]) -> bool {
        self.range.contains(value)
    }

    fn matches(&mut self) -> Option<&mut DocSet> {
        Some(&mut self.found)
    }

    fn take(&mut self, entity: DocId, _: &[u8]) -> AnswerResult<()> {
        self.found.insert(entity);
        Ok(())
    }
}
