//! The reference model of the index: it keeps every state whole, and scans every entity. It uses no
//! terms, except to compute a digest.

use std::collections::BTreeMap;

use meridian_model::query::{Ordinal, Search};
use meridian_model::{Attributes, Key, Name, Position, Value, ValueRef, Write};
use meridian_stores::{Term, digest};

pub(crate) type ReferenceCells = BTreeMap<Name, Value>;

#[derive(Clone)]
pub(crate) struct ReferenceIndex {
    attributes: Attributes,
    /// Each entity's states, oldest first; entities in the order they became searchable.
    entities: Vec<(Key, Vec<(Position, ReferenceCells)>)>,
}

impl ReferenceIndex {
    pub(crate) fn new(attributes: Attributes) -> Self {
        Self { attributes, entities: Vec::new() }
    }

    pub(crate) fn write(&mut self, position: Position, write: &Write) {
        let searchable = |(name, value): (&str, Option<ValueRef<'_>>)| {
            value.is_some() && self.attributes.searchable().iter().any(|it| *it == name)
        };
        let known = self.entities.iter().position(|(key, _)| *key == write.entity);
        if known.is_none() {
            if !write.changes.iter().any(searchable) {
                return;
            }
            self.entities.push((write.entity.clone(), Vec::new()));
        }
        let at = known.unwrap_or(self.entities.len() - 1);
        let states = &mut self.entities[at].1;
        let kept = states.last().filter(|_| !write.removed);
        let mut cells = kept.map_or_else(ReferenceCells::new, |(_, cells)| cells.clone());
        for (name, value) in write.changes.iter() {
            match value {
                Some(value) => cells.insert(name.into(), value.to_owned()),
                None => cells.remove(name),
            };
        }
        states.push((position, cells));
    }

    pub(crate) fn search(&self, at: Position, search: &Search) -> Vec<(Ordinal, Key)> {
        self.matching(at, search).map(|(ordinal, key, _)| (ordinal, key.clone())).collect()
    }

    /// The entities that have the search's values and words, whatever its filters.
    pub(crate) fn matching(
        &self,
        at: Position,
        search: &Search,
    ) -> impl Iterator<Item = (Ordinal, &Key, &ReferenceCells)> {
        let matches = |cells: &ReferenceCells| {
            crate::common::is_hit(search, |name| cells.get(name), &self.attributes.text)
        };
        self.state(at).filter(move |(_, key, cells)| search.key_scope.admits(key) && matches(cells))
    }

    pub(crate) fn digest(&self, at: Position) -> u64 {
        let hashes = self.state(at).flat_map(|(_, key, cells)| {
            let present = cells.iter().map(|(name, value)| (name.as_str(), value.as_ref()));
            let terms = Term::of_entity(&self.attributes, present);
            terms.into_iter().map(|term| digest::term(key, &term))
        });
        hashes.fold(0, u64::wrapping_add)
    }

    fn state(&self, at: Position) -> impl Iterator<Item = (Ordinal, &Key, &ReferenceCells)> {
        self.entities.iter().zip(0..).filter_map(move |((key, states), ordinal)| {
            let (_, cells) = states.iter().rfind(|(position, _)| *position <= at)?;
            Some((Ordinal(ordinal), key, cells))
        })
    }
}
