//! The key-value store's answers.

use std::iter::Peekable;
use std::ops::ControlFlow;

use meridian_model::query::{Answer, Filter, QueryError};
use meridian_model::{Key, Position, Selection, limits};

use super::Kv;
use super::answers::{self, Sums};
use super::merge::Merge;
use super::row::{self, Attribute};
use crate::engine::{Rows, prefix_end};
use crate::{AnswerError, StoreError, View};

impl Kv {
    /// Adds to `merge` an entity's rows from `at` back to its last image.
    pub(super) fn merge(
        &self,
        merge: &mut Merge,
        entity: &str,
        at: Position,
        wanted: impl Fn(Attribute<'_>) -> bool,
    ) -> Result<(), StoreError> {
        self.engine.versions(&row::key(entity), at, &mut |position, value| {
            merge.add(position, value, &wanted)?;
            Ok(if merge.wants_more() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })
    }

    pub(super) fn get(
        &self,
        view: &View<'_>,
        wanted: &[(Key, Selection)],
    ) -> Result<Answer, AnswerError> {
        let (mut entities, mut bytes) = (Vec::with_capacity(wanted.len()), 0);
        let mut merge = Merge::new();
        for (entity, selection) in wanted {
            let is_selected = |attribute: Attribute<'_>| match selection {
                Selection::All => true,
                // One that has no name is taken, so that it is reported.
                Selection::Only(names) => (self.columns.name(attribute).ok())
                    .is_none_or(|name| names.iter().any(|it| it == name)),
            };
            merge.clear();
            if entity.len() <= limits::KEY_BYTES {
                self.merge(&mut merge, entity, view.at, is_selected)?;
            }
            let state = merge.state(&self.columns)?;
            bytes += merge.weight;
            if bytes > limits::ANSWER_BYTES {
                return Err(QueryError::TooLarge.into());
            }
            entities.push(state);
        }
        Ok(Answer::Entities { entities, removals_after: view.check(view.at)?.removals_after })
    }

    pub(super) fn scan(
        &self,
        view: &View<'_>,
        filter: &Filter,
        after: Option<&Key>,
        limit: u32,
    ) -> Result<Answer, AnswerError> {
        let mut walk = Walk::new(self.rows_for(filter, after), view, Merge::new())?;
        answers::page(limit, || {
            while let Some(entity) = walk.next_entity(|entity| filter.matches(entity))? {
                let state = walk.merge.state(&self.columns)?;
                if walk.merge.has_given_up() || state.cells.borrowed().any(|(.., it)| it.is_some())
                {
                    return Ok(Some((entity, state)));
                }
            }
            Ok(None)
        })
    }

    fn rows_for(&self, filter: &Filter, after: Option<&Key>) -> Rows {
        let names = [filter.entity.as_ref(), Some(&filter.prefix)];
        if names.into_iter().flatten().any(|name| name.len() > limits::KEY_BYTES) {
            return Box::new(std::iter::empty());
        }
        let start = row::key(filter.entity.as_ref().unwrap_or(&filter.prefix));
        let end =
            filter.entity.as_ref().map_or_else(|| prefix_end(&start), |it| row::key_after(it));
        // No key lies between one that is too long and its first bytes.
        let after = after.map(|key| &key[..key.ceil_char_boundary(limits::KEY_BYTES)]);
        self.engine.range(&start.max(after.map(row::key_after).unwrap_or_default()), &end)
    }

    pub(super) fn digest(&self, view: &View<'_>) -> Result<Answer, AnswerError> {
        let mut walk =
            Walk::new(self.rows_for(&Filter::default(), None), view, Merge::of_any_size())?;
        let (mut sums, rows) = (Sums::default(), self.engine.approximate_rows());
        while let Some(entity) = walk.next_entity(|_| true)? {
            view.gauge.show(walk.passed, rows)?;
            sums.add(&self.attributes, &entity, &walk.merge.state(&self.columns)?);
        }
        Ok(sums.into())
    }
}

/// Goes through entities in key order, as they were at one position.
struct Walk {
    rows: Peekable<Rows>,
    at: Position,
    /// The entity that was last returned.
    merge: Merge,
    /// How many rows it has read.
    passed: u64,
}

impl Walk {
    /// `rows` cannot change now, so the walk may last longer than its position is kept.
    fn new(rows: Rows, view: &View<'_>, merge: Merge) -> Result<Self, QueryError> {
        view.check(view.at)?;
        Ok(Self { rows: rows.peekable(), at: view.at, merge, passed: 0 })
    }

    /// An entity that is not `wanted` comes out empty.
    fn next_entity(&mut self, wanted: impl Fn(&str) -> bool) -> Result<Option<Key>, StoreError> {
        let Some(first) = self.rows.peek() else { return Ok(None) };
        let key = first.as_ref().map_err(Clone::clone)?.key.clone();
        let entity = row::entity_of(&key)?;
        let is_wanted = wanted(&entity);
        self.merge.clear();
        while let Some(row) = self.rows.next_if(|row| !row.as_ref().is_ok_and(|it| it.key != key)) {
            let row = row?;
            self.passed += 1;
            if is_wanted && row.version <= self.at && self.merge.wants_more() {
                self.merge.add(row.version, &row.value, |_| true)?;
            }
        }
        Ok(Some(entity))
    }
}
