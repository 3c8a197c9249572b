//! Lays a transaction's buffered writes over its snapshot.
//!
//! What a write leaves may depend on stored values: the one that it adds to, copies, or is pointed
//! by. Each that is looked at is noted, and the caller must read it for the answer to hold.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::query::{Cell, EntityState, SortKey};
use meridian_model::{
    Decline, Edit, Field, FieldRef, Key, Name, Position, SearchRead, Selection, Value, WriteIntent,
    WriteTarget,
};

pub(crate) struct OwnWrites<'a> {
    writes: &'a [WriteIntent],
    /// `None` if the attribute is absent, or has yet to be fetched.
    stored: &'a dyn Fn(FieldRef<'_>) -> Option<Value>,
    used: BTreeMap<Key, BTreeSet<Name>>,
}

impl<'a> OwnWrites<'a> {
    pub(crate) fn new(
        writes: &'a [WriteIntent],
        stored: &'a dyn Fn(FieldRef<'_>) -> Option<Value>,
    ) -> Self {
        Self { writes, stored, used: BTreeMap::new() }
    }

    /// The stored attributes that the answers so far depend on.
    pub(crate) fn used(self) -> Vec<(Key, Selection)> {
        self.used.into_iter().map(|(entity, names)| (entity, Selection::only(names))).collect()
    }

    /// The selected attributes of an entity whose state at `snapshot` is `stored`.
    pub(crate) fn entity(
        &mut self,
        (entity, selection): &(Key, Selection),
        stored: &EntityState,
        snapshot: Position,
    ) -> Result<EntityState, Decline> {
        let names: BTreeSet<&Name> = match selection {
            Selection::Only(names) => names.iter().collect(),
            Selection::All => {
                let written = self.writes.iter().flat_map(|it| &it.edits).map(|(name, _)| name);
                stored.cells.iter().map(|cell| &cell.attribute).chain(written).collect()
            }
        };
        let mut cells = Vec::new();
        for attribute in names {
            let field = FieldRef { entity, attribute };
            if let Some(value) = self.written(field)? {
                cells.push(Cell {
                    attribute: attribute.clone(),
                    version: snapshot,
                    value,
                    mark: None,
                });
                continue;
            }
            if *selection != Selection::All {
                self.note(field);
            }
            cells.extend(stored.cell(attribute).cloned());
        }
        Ok(EntityState { cells, removed_at: stored.removed_at })
    }

    /// The result of a search of the snapshot, as the writes leave it, in key order.
    pub(crate) fn hits(&mut self, search: &SearchRead) -> Result<Vec<Key>, Decline> {
        let SearchRead { attribute, equals, .. } = search;
        let mut hits = BTreeSet::from_iter(search.hits.iter().cloned());
        let is_equal = |value: Value| SortKey::of(value.as_ref()) == SortKey::of(equals.as_ref());
        for WriteIntent { target, remove, edits, .. } in self.writes {
            let entity = match target {
                _ if !remove && edits.iter().all(|(name, _)| name != attribute) => continue,
                WriteTarget::Key(key) => key.clone(),
                WriteTarget::From(pointer) => match self.look_up(pointer.as_ref()) {
                    Some(Value::String(key)) => key,
                    _ => continue,
                },
            };
            let value = self.written(FieldRef { entity: &entity, attribute })?.flatten();
            _ = if value.is_some_and(is_equal) {
                hits.insert(entity)
            } else {
                hits.remove(&entity)
            };
        }
        Ok(Vec::from_iter(hits))
    }

    /// The cluster takes pointers and copies from the state before the transaction. This fills in
    /// those that earlier writes have changed. `None` if the write is to be skipped.
    pub(crate) fn resolve(&mut self, next: &WriteIntent) -> Result<Option<WriteIntent>, Decline> {
        let mut next = next.clone();
        if let WriteTarget::From(pointer) = &next.target {
            match self.written(pointer.as_ref())? {
                None => {}
                Some(None) => return Ok(None),
                Some(Some(Value::String(key))) => next.target = WriteTarget::Key(key),
                Some(found) => return Err(Decline::WrongType { field: pointer.clone(), found }),
            }
        }
        for (_, edit) in &mut next.edits {
            if let Edit::Copy(source) = edit
                && let Some(value) = self.written(source.as_ref())?
            {
                *edit = value.map_or(Edit::Remove, Edit::Set);
            }
        }
        Ok(Some(next))
    }

    /// What the writes leave in a field; `None` if they do not change it.
    fn written(&mut self, field: FieldRef<'_>) -> Result<Option<Option<Value>>, Decline> {
        let (mut start, mut amounts) = (None, Vec::new());
        for WriteIntent { target, remove, edits, .. } in self.writes.iter().rev() {
            let edit = || edits.iter().find(|(name, _)| name == field.attribute).map(|it| &it.1);
            let changes_it = match target {
                WriteTarget::Key(key) => key == field.entity && (*remove || edit().is_some()),
                WriteTarget::From(pointer) => {
                    (*remove || edit().is_some()) && self.points_to(pointer, field.entity)
                }
            };
            if !changes_it {
                continue;
            }
            start = match edit() {
                None | Some(Edit::Remove) => Some(None),
                Some(Edit::Set(value)) => Some(Some(value.clone())),
                Some(Edit::Copy(source)) => Some(self.look_up(source.as_ref())),
                Some(Edit::Add(amount) | Edit::ChainedAdd(amount)) => {
                    amounts.push(amount);
                    remove.then_some(None)
                }
            };
            if start.is_some() {
                break;
            }
        }
        if amounts.is_empty() {
            return Ok(start);
        }
        let start = start.unwrap_or_else(|| self.look_up(field));
        let add = |found: Option<Value>, amount| field.sum(found.as_ref(), amount).map(Some);
        amounts.into_iter().rev().try_fold(start, add).map(Some)
    }

    fn points_to(&mut self, pointer: &Field, entity: &Key) -> bool {
        matches!(self.look_up(pointer.as_ref()), Some(Value::String(key)) if key == *entity)
    }

    fn look_up(&mut self, field: FieldRef<'_>) -> Option<Value> {
        self.note(field);
        (self.stored)(field)
    }

    fn note(&mut self, FieldRef { entity, attribute }: FieldRef<'_>) {
        self.used.entry(entity.clone()).or_default().insert(attribute.clone());
    }
}
