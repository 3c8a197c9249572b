//! The key-value store's answers.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::ops::ControlFlow;

use meridian_model::query::{Answer, Budget, CellRef, Filter};
use meridian_model::{Key, Name, Position, Selection, limits};
use meridian_storage::engine::{Limits, Rows, Slice, prefix_end};

use super::answers::{self, Found, Page, Sums, Wanted};
use super::merge::Merge;
use super::row::{self, Attribute};
use super::split::{self, SplitId};
use super::{Few, Kv};
use crate::{AnswerError, Gauge, ITEM_WORK, LOOKUP_WORK, View};

/// Stepping over a row that is later than the position asked at.
const STEP_WORK: usize = 32;

/// Starting on a range may mean sorting all that is unsaved, which is too much for a light get.
const RANGE_WORK: usize = Budget::Light.work() as usize;

impl Kv {
    /// Adds to `merge` the rows of `key` from `at` back to its last image.
    pub(super) fn merge(
        &self,
        merge: &mut Merge,
        (key, at): (&[u8], Position),
        gauge: &Gauge,
        wanted: impl Fn(Attribute<'_>) -> bool,
    ) -> Result<(), AnswerError> {
        gauge.spend(LOOKUP_WORK)?;
        // If it stops short, then it has counted more than is left, and the charge below fails.
        let (left, most_steps) = (gauge.left(), gauge.left() / STEP_WORK + 1);
        let mut limits = Limits { steps: most_steps, may_wait: gauge.may_wait() };
        self.engine.versions_within(key, at, &mut limits, &mut |position, value| {
            merge.add(position, value, &wanted)?;
            let goes_on = merge.wants_more() && merge.work <= left;
            Ok(if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })?;
        Ok(gauge.spend(merge.work + (most_steps - limits.steps) * STEP_WORK)?)
    }

    pub(super) fn get(
        &self,
        view: &View<'_>,
        asked: &[(Key, Selection)],
    ) -> Result<Answer, AnswerError> {
        answers::charge_for_names(view.gauge, asked)?;
        let (mut found, mut merge) = (Found::new(view.gauge, asked.len()), Merge::new());
        let mut order: Few<usize> = (0..asked.len()).collect();
        order.sort_unstable_by_key(|nth| &asked[*nth].0);
        // An entity is put together once, however often it is asked for.
        for same in order.chunk_by(|one, next| asked[*one].0 == asked[*next].0) {
            let (entity, selection) = &asked[same[0]];
            let mut wanted = Wanted::new(selection);
            // One that has no name is taken, so that it is reported.
            let is_wanted = |attribute: Attribute<'_>| {
                let is_selective = same.len() == 1 && wanted.names().is_some();
                !is_selective || self.columns.name(attribute).map_or(true, |it| wanted.contains(it))
            };
            merge.clear();
            if entity.len() <= limits::KEY_BYTES {
                self.merge(&mut merge, (&row::key(entity), view.at), view.gauge, is_wanted)?;
            }
            for &nth in same {
                if nth != same[0] {
                    view.gauge.spend(merge.work)?;
                    wanted = Wanted::new(&asked[nth].1);
                }
                match merge.split {
                    None => self.take(&mut merge, &wanted, &mut found)?,
                    Some(split) => self.get_split(view, split, &wanted, &mut found)?,
                }
                found.end_entity(nth, merge.removed_at);
            }
        }
        Ok(found.finish(view.at, view.check(view.at)?.removals_after))
    }

    fn take(
        &self,
        merge: &mut Merge,
        wanted: &Wanted<'_>,
        found: &mut Found<'_>,
    ) -> Result<(), AnswerError> {
        merge.unpack(&self.columns, |name| wanted.contains(name), |cell| Ok(found.push(cell)?))
    }

    #[cold]
    fn get_split(
        &self,
        view: &View<'_>,
        split: SplitId,
        wanted: &Wanted<'_>,
        found: &mut Found<'_>,
    ) -> Result<(), AnswerError> {
        let Some(names) = wanted.names() else {
            let mut walk = self.walk_attributes(view, split, None)?;
            while walk.next_key(|_| true)?.is_some() {
                self.take(&mut walk.merge, wanted, found)?;
            }
            return Ok(());
        };
        let mut merge = Merge::new();
        for name in names.iter().filter(|name| name.len() <= limits::NAME_BYTES) {
            merge.clear();
            self.merge(&mut merge, (&split.attribute_key(name), view.at), view.gauge, |_| true)?;
            self.take(&mut merge, wanted, found)?;
        }
        Ok(())
    }

    fn walk_attributes<'a>(
        &self,
        view: &'a View<'_>,
        split: SplitId,
        after: Option<&Name>,
    ) -> Result<Walk<'a>, AnswerError> {
        view.gauge.spend(RANGE_WORK)?;
        let first = split.attribute_key("");
        let start = after.map_or(first.clone(), |it| split.attribute_key(&format!("{it}\0")));
        Walk::new(self.engine.range(&start, &prefix_end(&first)), view)
    }

    pub(super) fn scan(
        &self,
        view: &View<'_>,
        filter: &Filter,
        (after, after_attribute): (Option<&Key>, Option<&Name>),
        limit: u32,
    ) -> Result<Answer, AnswerError> {
        let rows = self.rows_for(filter, after, after_attribute.is_some());
        let (mut walk, mut page) = (Walk::new(rows, view)?, Page::new(view.gauge, limit));
        let matches = |key: &[u8]| row::entity_of(key).map_or(true, |it| filter.matches(&it));
        while let Some(key) = walk.next_key(matches)? {
            let entity = row::entity_of(&key)?;
            let past = after_attribute.filter(|_| after == Some(&entity));
            let mut add = |merge: &mut Merge| {
                let is_wanted = |name: &str| past.is_none_or(|past| name > past.as_str());
                merge.unpack(&self.columns, is_wanted, |cell| {
                    Ok::<_, AnswerError>(page.push(&entity, cell)?)
                })?;
                Ok::<_, AnswerError>(page.is_full())
            };
            match walk.merge.split {
                None => _ = add(&mut walk.merge)?,
                Some(split) => {
                    let mut inside = self.walk_attributes(view, split, past)?;
                    while inside.next_key(|_| true)?.is_some() && !add(&mut inside.merge)? {}
                }
            }
            if page.is_full() {
                break;
            }
        }
        Ok(page.finish())
    }

    fn rows_for(&self, filter: &Filter, after: Option<&Key>, includes_after: bool) -> Rows {
        let names = [filter.entity.as_ref(), Some(&filter.prefix)];
        if names.into_iter().flatten().any(|name| name.len() > limits::KEY_BYTES) {
            return Box::new(std::iter::empty());
        }
        let start = row::key(filter.entity.as_ref().unwrap_or(&filter.prefix));
        let end = filter
            .entity
            .as_ref()
            .map_or_else(|| prefix_end(&start).into(), |it| row::key_after(it));
        // No key lies between one that is too long and its first bytes.
        let after = after.map(|key| &key[..key.ceil_char_boundary(limits::KEY_BYTES)]);
        let resume = after.map(if includes_after { row::key } else { row::key_after });
        self.engine.range(&start.max(resume.unwrap_or_default()), &end)
    }

    pub(super) fn digest(&self, view: &View<'_>) -> Result<Answer, AnswerError> {
        let mut attributes = Walk::new(split::all_attributes(&*self.engine), view)?;
        let mut entities = Walk::new(self.rows_for(&Filter::default(), None, false), view)?;
        let (mut sums, rows) = (Sums::new(&self.attributes), self.engine.approximate_rows());
        let mut add = |entity: &Key, merge: &mut Merge| {
            let add_cell = |cell: CellRef<'_>| {
                sums.add(entity, cell);
                Ok::<_, AnswerError>(())
            };
            merge.unpack(&self.columns, |_| true, add_cell)
        };
        let mut large = BTreeMap::new();
        while let Some(key) = entities.next_key(|_| true)? {
            view.gauge.show(entities.passed, rows)?;
            let entity = row::entity_of(&key)?;
            add(&entity, &mut entities.merge)?;
            large.extend(entities.merge.split.map(|split| (split, entity)));
        }
        while let Some(key) = attributes.next_key(|_| true)? {
            view.gauge.show(entities.passed + attributes.passed, rows)?;
            if let Some(entity) = large.get(&SplitId::in_key(&key)?) {
                add(entity, &mut attributes.merge)?;
            }
        }
        Ok(sums.into())
    }
}

/// Goes through entities, or the attributes of large ones, as they were at one position.
struct Walk<'a> {
    rows: Peekable<Rows>,
    at: Position,
    gauge: &'a Gauge,
    /// The rows of the key that was last returned.
    merge: Merge,
    /// How many rows it has read.
    passed: u64,
}

impl<'a> Walk<'a> {
    /// `rows` cannot change now, so the walk may last longer than its position is kept.
    fn new(rows: Rows, view: &'a View<'_>) -> Result<Self, AnswerError> {
        view.check(view.at)?;
        let (at, gauge) = (view.at, view.gauge);
        Ok(Self { rows: rows.peekable(), at, gauge, merge: Merge::new(), passed: 0 })
    }

    /// A key that is not `wanted` comes out empty.
    fn next_key(&mut self, wanted: impl Fn(&[u8]) -> bool) -> Result<Option<Slice>, AnswerError> {
        let Some(first) = self.rows.peek() else { return Ok(None) };
        let key = first.as_ref().map_err(Clone::clone)?.key.clone();
        let is_wanted = wanted(&key);
        self.merge.clear();
        while let Some(row) = self.rows.next_if(|row| !row.as_ref().is_ok_and(|it| it.key != key)) {
            let row = row?;
            self.passed += 1;
            self.gauge.spend(ITEM_WORK + row.value.len())?;
            if is_wanted && row.version <= self.at && self.merge.wants_more() {
                self.merge.add(row.version, &row.value, |_| true)?;
            }
        }
        self.gauge.spend(self.merge.work)?;
        Ok(Some(key))
    }
}
