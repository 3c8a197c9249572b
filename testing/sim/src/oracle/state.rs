//! The plain model of the data: every write that each entity has had, and nothing else.
//!
//! Whatever is asked of a position is worked out afresh by replaying that entity's writes.

use std::collections::BTreeMap;

use meridian_model::query::{Cell, Change, ChangeEvent, EntityState, KeyFilter, Search};
use meridian_model::{
    Attributes, Field, Key, Outcome, Position, Selection, Value, ValueRef, Write,
};

use super::order;
use super::rights::is_inside;
use super::serial::same;

#[derive(Debug, Default)]
pub(super) struct OracleState {
    histories: BTreeMap<Key, Vec<(Position, Write)>>,
    entries: Vec<ChangeEvent>,
    pub(super) erasures: Vec<Position>,
}

impl OracleState {
    pub(super) fn import(&mut self, write: Write) {
        self.histories.insert(write.entity.clone(), vec![(Position::ZERO, write)]);
    }

    pub(super) fn commit(&mut self, entry: ChangeEvent) {
        for write in &entry.writes {
            let history = self.histories.entry(write.entity.clone()).or_default();
            history.push((entry.position, write.clone()));
        }
        self.erasures.extend(entry.writes.iter().any(Write::is_erasure).then_some(entry.position));
        self.entries.push(entry);
    }

    /// Whether an entity that its values may have come from has been erased since.
    pub(super) fn may_show_erased(&self, outcome: &Outcome) -> bool {
        let sources = match outcome {
            Outcome::Rejected { conflicts, .. } => conflicts.iter().map(|it| &it.entity).collect(),
            Outcome::Declined { .. } => self.histories.keys().collect(),
            _ => Vec::new(),
        };
        sources.into_iter().any(|it| self.is_erased_after(it, outcome.position()))
    }

    pub(super) fn is_erased_after(&self, entity: &Key, position: Position) -> bool {
        let mut writes = self.histories.get(entity).into_iter().flatten();
        writes.any(|(at, write)| *at > position && write.is_erasure())
    }

    /// As it would be after a purge through this position.
    pub(super) fn purged(&self, through: Position) -> Self {
        let mut histories = self.histories.clone();
        for history in histories.values_mut() {
            let last = history.iter().rposition(|(at, it)| *at <= through && it.is_erasure());
            for (at, write) in &mut history[..last.unwrap_or(0)] {
                let marker = write.changes.iter().filter(|(name, _)| *name == "_meridian/erased");
                // An import is left as a write of nothing, so that each write keeps its place.
                (write.removed, write.changes) = (*at > Position::ZERO, marker.collect());
            }
        }
        Self { histories, entries: self.entries.clone(), erasures: self.erasures.clone() }
    }

    pub(super) fn writes(&self) -> impl Iterator<Item = &Write> {
        self.histories.values().flatten().map(|(_, write)| write)
    }

    /// Each write with its version. An import has version 0, but takes effect at position 1.
    pub(super) fn history(&self, key: &str, at: Position) -> &[(Position, Write)] {
        let history = self.histories.get(key).filter(|_| at > Position::ZERO);
        let history = history.map_or(&[][..], Vec::as_slice);
        &history[..history.partition_point(|(position, _)| *position <= at)]
    }

    /// The same, with each write's position, time and origin.
    pub(super) fn changes(&self, key: &str, at: Position) -> Vec<Change> {
        let change = |(version, write): (Position, Write)| {
            let position = version.max(Position(1));
            let nth = self.entries.binary_search_by_key(&position, |entry| entry.position);
            let entry = nth.ok().map(|nth| &self.entries[nth]);
            let (time, origin) = (entry.and_then(|it| it.time), entry.map(|it| it.origin));
            Change { position, time, origin, former_origin: None, forgotten: false, write }
        };
        self.history(key, at).iter().cloned().map(change).collect()
    }

    /// As a caller is shown it.
    pub(super) fn entity(&self, key: &str, selection: &Selection, at: Position) -> EntityState {
        let mut entity = self.stored_entity(key, selection, at);
        entity.cells.retain(|cell| cell.attribute != "_meridian/erased");
        entity
    }

    pub(super) fn stored_entity(
        &self,
        key: &str,
        selection: &Selection,
        at: Position,
    ) -> EntityState {
        let mut last_writes = BTreeMap::new();
        let mut removed_at = None;
        for (position, write) in self.history(key, at) {
            if write.removed {
                last_writes.clear();
                removed_at = Some(*position);
            }
            let selected = write.changes.iter().filter(|(name, _)| selection.contains(name));
            let (as_of, set_as_of) = write.changes.precedence().fields();
            for (name, value) in selected {
                let written = (value, as_of.or(set_as_of));
                let stored = last_writes.get(name).map_or(written, |(_, stored)| *stored);
                let has_lost = as_of.is_some() && as_of < stored.1;
                last_writes.insert(name, (*position, if has_lost { stored } else { written }));
            }
        }
        let cells = last_writes.into_iter().map(|(name, (version, (value, mark)))| Cell {
            mark,
            attribute: name.into(),
            version,
            value: value.map(ValueRef::to_owned),
        });
        EntityState { cells: cells.collect(), removed_at }
    }

    pub(super) fn value(&self, field: &Field, at: Position) -> Option<Value> {
        self.entity(&field.entity, &Selection::only([&*field.attribute]), at).cells.pop()?.value
    }

    /// Whether the entity's last write through this position has an `as_of`.
    pub(super) fn may_have_lost(&self, key: &str, at: Position) -> bool {
        self.history(key, at).last().is_some_and(|(_, write)| write.changes.as_of().is_some())
    }

    /// The entities that have any attribute, or with `marks` any mark, in key order.
    pub(super) fn entities(
        &self,
        at: Position,
        marks: bool,
    ) -> impl Iterator<Item = (&Key, EntityState)> {
        let states = self.histories.keys().map(move |k| (k, self.entity(k, &Selection::All, at)));
        states.filter(move |(_, state)| {
            state.cells.iter().any(|cell| cell.value.is_some() || (marks && cell.mark.is_some()))
        })
    }

    /// In the order of its sort, and otherwise of keys.
    pub(super) fn search(&self, search: &Search, kinds: &Attributes, at: Position) -> Vec<Key> {
        let has_no_condition =
            search.equals.is_empty() && search.filters.is_empty() && search.text.is_empty();
        let only_sort = search.sort.as_ref().filter(|_| has_no_condition);
        let matches = |state: &EntityState| {
            let texts = kinds.text.iter().filter_map(|name| state.value(name)?.as_str());
            let found: Vec<String> = texts.flat_map(words).collect();
            search
                .equals
                .iter()
                .all(|(name, value)| state.value(name).is_some_and(|it| same(it, value)))
                && words(&search.text).all(|word| found.contains(&word))
                && search.filters.iter().all(|(name, filter)| {
                    state.value(name).is_some_and(|it| order::passes(it, filter))
                })
                && only_sort.is_none_or(|sort| state.value(&sort.attribute).is_some())
        };
        let visible = self.entities(at, false).filter(|(key, _)| is_inside(&search.key_scope, key));
        let mut hits = Vec::from_iter(visible.filter(|(_, state)| matches(state)));
        if let Some(sort) = &search.sort {
            hits.sort_by(|(_, a), (_, b)| order::compare(sort, a, b));
        }
        hits.into_iter().map(|(key, _)| key.clone()).collect()
    }

    pub(super) fn events(
        &self,
        filter: &KeyFilter,
        after: Position,
        through: Position,
    ) -> Vec<ChangeEvent> {
        let range = after.next()..=through;
        let entries = self.entries.iter().filter(|entry| range.contains(&entry.position));
        let filtered = entries.map(|entry| {
            let writes = entry.writes.iter().filter(|write| filter.matches(&write.entity));
            ChangeEvent {
                writes: writes.cloned().collect(),
                id: entry.id.clone(),
                values: Vec::new(),
                ..*entry
            }
        });
        filtered.filter(|entry| !entry.writes.is_empty()).collect()
    }
}

/// The clients write their texts in ASCII.
fn words(text: &str) -> impl Iterator<Item = String> {
    assert!(text.is_ascii(), "the oracle knows the words of no other text");
    let words = text.split(|letter: char| !letter.is_ascii_alphanumeric());
    words.filter(|word| !word.is_empty()).map(str::to_ascii_lowercase)
}
