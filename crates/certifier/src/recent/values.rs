//! Finds the writes in the conflict window that gave an attribute a certain value.
//!
//! Nothing is done as a write is remembered. A search indexes the spans of writes that it needs, for
//! its own attribute, so each write is looked at once for each attribute that is searched by.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use meridian_model::query::SortKey;
use meridian_model::{Changes, Name, Position, ValueRef, codec};
use meridian_protocol::flat::{FlatSearch, FlatWrite};

use super::pages::Number;
use super::{FoundWrite, RecentWrites, Search};
use crate::budget::{BudgetExceeded, TransactionBudget};
use crate::evaluate::are_equal;

/// So many writes in a row are indexed, and forgotten, together.
const SPAN: Number = 2_048;

/// By the number of the span, and then by attribute.
#[derive(Debug, Default)]
pub(super) struct ValueIndex(BTreeMap<Number, BTreeMap<Name, IndexedSpan>>);

#[derive(Debug, Default)]
struct IndexedSpan {
    /// The last write that has been looked at.
    through: Number,
    /// The hash of each value, with the write that set it, and where in that write's changes.
    values: BTreeMap<(u64, Number), u32>,
}

impl ValueIndex {
    pub(super) fn forget_through(&mut self, write: Number) {
        while self.0.first_key_value().is_some_and(|(span, _)| *span < (write + 1) / SPAN) {
            self.0.pop_first();
        }
    }
}

impl RecentWrites {
    /// Must come before [`Self::given_value`], with no write remembered in between.
    pub(crate) fn index_values(&mut self, search: &FlatSearch<'_>) {
        let mut index = std::mem::take(&mut self.values);
        let (first, last) = (self.first_after(search.checked_through()), self.writes.last());
        for span in first / SPAN..=last / SPAN {
            let indexed =
                index.0.entry(span).or_default().entry(search.attribute.into()).or_default();
            let from = (span * SPAN).max(indexed.through + 1);
            indexed.through = last.min((span + 1) * SPAN - 1);
            indexed.values.extend((from..=indexed.through).filter_map(|write| {
                let (_, offset, value) = self.value_set_by((write, 0), search.attribute)?;
                Some(((self.hash_of(value), write), offset))
            }));
        }
        self.values = index;
    }

    /// The entities that have been given the search's value since it was checked, whether or not they
    /// still have it. Only those writes are charged for, in the log's order.
    pub(crate) fn given_value(
        &self,
        search: &FlatSearch<'_>,
        budget: &mut TransactionBudget,
    ) -> Result<BTreeSet<&str>, BudgetExceeded> {
        let (first, last) = (self.first_after(search.checked_through()), self.writes.last());
        let (hash, mut entities) = (self.hash_of(search.equals), BTreeSet::new());
        for span in first / SPAN..=last / SPAN {
            let IndexedSpan { through, values } = &self.values.0[&span][search.attribute];
            assert_eq!(
                *through,
                last.min((span + 1) * SPAN - 1),
                "the index must cover every write"
            );
            for ((_, write), offset) in values.range((hash, first)..=(hash, Number::MAX)) {
                let (entity, _, value) =
                    self.value_set_by((*write, *offset), search.attribute).expect("it was indexed");
                if are_equal(value, search.equals) {
                    budget.scan_write(entity.len() + value.size())?;
                    entities.insert(str::from_utf8(entity).expect("a key is text"));
                }
            }
        }
        Ok(entities)
    }

    /// The last write to the search's attribute of this entity, since the search was checked.
    pub(crate) fn last_write_for<'a>(
        &'a self,
        search: &FlatSearch<'a>,
        entity: &'a str,
        budget: &mut TransactionBudget,
    ) -> Result<Option<FoundWrite<'a>>, BudgetExceeded> {
        let (entity, after) = (self.entity(entity.as_bytes()), search.checked_through());
        let mut last = None;
        if self.writes_to(entity, after).next().is_some() {
            let report = &mut |write| last = Some(write);
            Search { index: self, entity, after, budget, report }.look_up(&[search.attribute])?;
        }
        Ok(last)
    }

    fn first_after(&self, position: Position) -> Number {
        self.writes.last_where(|link| link.position <= position) + 1
    }

    /// With the entity's key, and the offset of the change, which is sought `from` that one on. `None` if
    /// the write is forgotten, or gives the attribute no value.
    fn value_set_by(
        &self,
        (write, from): (Number, u32),
        attribute: &str,
    ) -> Option<(&[u8], u32, ValueRef<'_>)> {
        let write = FlatWrite::first(self.encodings.starting_at(self.writes.get(write)?.place));
        let change = Changes::split(&write.changes[from as usize..]).find(|it| {
            #[cfg(test)]
            super::tests::count_step();
            it.name == attribute.as_bytes()
        })?;
        let value: Option<_> = codec::decode(change.value).expect("changes are well formed");
        Some((write.entity, from + change.offset as u32, value?))
    }

    /// Numbers that are equal have one hash.
    fn hash_of(&self, value: ValueRef<'_>) -> u64 {
        let hash = match value {
            ValueRef::String(text) => self.hasher.hash_one(text),
            other => self.hasher.hash_one(SortKey::of(other).0),
        };
        hash & self.hash_bits
    }
}
