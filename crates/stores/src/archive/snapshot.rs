//! The archive at one position, and the lookups of one entity in it.
//!
//! A lookup reads a block or so of each run of the index, and then only the row groups that add
//! something to its answer.

use std::collections::BTreeMap;
use std::sync::Arc;

use meridian_model::query::{Answer, Cell, EntityState, QueryError};
use meridian_model::{Key, Name, Position, Selection, ValueRef, Write, limits};

use super::catalog::Catalog;
use super::names::{Names, Touched};
use super::object::Group;
use super::postings::{GroupNumber, KeyHash, Posting};
use super::shelf::{Shelf, damaged};
use super::unsaved::{Packed, Unsaved};
use crate::{AnswerError, StoreError};

/// What an entity and a cell count for against the answer's size, as in the key-value store.
const ENTITY_OVERHEAD: usize = 16;
const CELL_OVERHEAD: usize = 20;

pub(super) struct Snapshot<'a> {
    pub(super) shelf: &'a dyn Shelf,
    pub(super) catalog: Arc<Catalog>,
    pub(super) unsaved: Unsaved,
    pub(super) at: Position,
}

impl Snapshot<'_> {
    pub(super) fn history(
        &self,
        entity: &str,
        after: Option<Position>,
        limit: u32,
    ) -> Result<Answer, StoreError> {
        let mut lookup = Lookup::new(self, entity, after);
        let saved = lookup.postings().flat_map(|posting| {
            match posting.and_then(|posting| lookup.writes(posting.group)) {
                Ok(writes) => writes.into_iter().map(Ok).collect(),
                Err(error) => vec![Err(error)],
            }
        });
        let unsaved = self.unsaved.of(entity).filter(|write| self.spans(after, write.position()));
        let (mut changes, mut bytes) = (Vec::new(), 0);
        for change in saved.chain(unsaved.map(Packed::unpack).map(Ok)) {
            let (position, write) = change?;
            bytes += write.weight();
            let full = changes.len() >= limit as usize || bytes > limits::ANSWER_BYTES;
            if full && !changes.is_empty() {
                return Ok(Answer::History { changes, more: true });
            }
            changes.push((position, write));
        }
        Ok(Answer::History { changes, more: false })
    }

    pub(super) fn get(&self, wanted: &[(Key, Selection)]) -> Result<Answer, AnswerError> {
        let mut room = limits::ANSWER_BYTES.saturating_sub(wanted.len() * ENTITY_OVERHEAD);
        let entities = (wanted.iter())
            .map(|(entity, selection)| self.state(entity, selection, &mut room))
            .collect::<Result<_, _>>()?;
        Ok(Answer::Entities { entities, removals_after: Position::ZERO })
    }

    /// Goes back through an entity's writes, passing over row groups that hold nothing but
    /// attributes whose last write it has already met.
    fn state(
        &self,
        entity: &str,
        selection: &Selection,
        room: &mut usize,
    ) -> Result<EntityState, AnswerError> {
        let mut rewind = Rewind::new(&self.catalog.names, selection, room);
        let unsaved = self.unsaved.of(entity).filter(|write| write.position() <= self.at);
        rewind.undo(unsaved.map(Packed::unpack))?;
        let mut lookup = Lookup::new(self, entity, None);
        let mut postings = lookup.postings();
        while rewind.removed_at.is_none()
            && let Some(posting) = postings.next_back().transpose()?
        {
            if posting.touched.meets(rewind.unknown) {
                rewind.undo(lookup.writes(posting.group)?.into_iter())?;
            }
        }
        Ok(EntityState {
            cells: rewind.cells.into_values().collect(),
            removed_at: rewind.removed_at,
        })
    }

    /// The only row group of the import that could hold `entity`.
    fn imported_group(&self, entity: &str) -> Result<Option<GroupNumber>, StoreError> {
        let objects = self.catalog.imported();
        let earlier = &objects[..objects.partition_point(|it| *it.first_entity <= *entity)];
        let Some(object) = earlier.last() else { return Ok(None) };
        let later = object.directory(self.shelf)?.partition_point(|it| *it.first_entity <= *entity);
        Ok(later.checked_sub(1).map(|nth| object.groups.start.plus(nth)))
    }

    fn spans(&self, after: Option<Position>, position: Position) -> bool {
        after < Some(position) && position <= self.at
    }
}

/// One entity's saved writes after a position, through the snapshot's.
struct Lookup<'a> {
    snapshot: &'a Snapshot<'a>,
    entity: &'a str,
    after: Option<Position>,
    /// The directory that was read last, and which object it is of.
    directory: Option<(usize, Vec<Group>)>,
}

impl<'a> Lookup<'a> {
    fn new(snapshot: &'a Snapshot<'a>, entity: &'a str, after: Option<Position>) -> Self {
        Self { snapshot, entity, after, directory: None }
    }

    fn postings(&self) -> impl DoubleEndedIterator<Item = Result<Posting, StoreError>> + use<'a> {
        let Snapshot { shelf, catalog, at, .. } = self.snapshot;
        let objects = &catalog.objects;
        let edge = |nth: usize| objects.get(nth).map_or(catalog.groups(), |it| it.groups.start);
        let start = edge(objects.partition_point(|it| Some(it.last_position) <= self.after));
        let end = edge(objects.partition_point(|it| it.first_position <= *at));
        let (key, entity) = (KeyHash::of(self.entity.as_bytes()), self.entity);
        let snapshot = self.snapshot;
        let imported = self.after.is_none().then_some(()).into_iter().flat_map(move |()| {
            let posting = |group| Posting { key, group, touched: Touched::EVERYTHING };
            snapshot.imported_group(entity).map(|group| group.map(posting)).transpose()
        });
        imported.chain(catalog.runs.iter().flat_map(move |run| run.find(*shelf, key, start..end)))
    }

    fn writes(&mut self, number: GroupNumber) -> Result<Vec<(Position, Write)>, StoreError> {
        let Snapshot { shelf, catalog, at, .. } = self.snapshot;
        let nth = catalog.objects.partition_point(|object| object.groups.end <= number);
        let object = &catalog.objects[nth];
        let directory = match &mut self.directory {
            Some((of, directory)) if *of == nth => directory,
            other => &mut other.insert((nth, object.directory(*shelf)?)).1,
        };
        let group = directory.get((number.0 - object.groups.start.0) as usize);
        let group = group.ok_or_else(|| damaged(&object.file.path, "it lacks a row group"))?;
        if Some(group.most_position) <= self.after || group.least_position > *at {
            return Ok(Vec::new());
        }
        let (next_key, mut writes) = ([self.entity, "\0"].concat(), Vec::new());
        object.scan(*shelf, group, self.entity, Some(&next_key), |row| {
            if self.snapshot.spans(self.after, row.position) {
                writes.push((row.position, row.to_write()));
            }
        })?;
        Ok(writes)
    }
}

/// An entity's state, gathered from its newest write backwards.
struct Rewind<'a> {
    names: &'a Names,
    selection: &'a Selection,
    /// The bytes that the answer may still take.
    room: &'a mut usize,
    /// What an earlier write could still add.
    unknown: Touched,
    cells: BTreeMap<Name, Cell>,
    removed_at: Option<Position>,
}

impl<'a> Rewind<'a> {
    fn new(names: &'a Names, selection: &'a Selection, room: &'a mut usize) -> Self {
        let mut unknown = Touched::REMOVAL;
        match selection {
            Selection::All => unknown.add(Touched::EVERYTHING),
            Selection::Only(only) => only.iter().for_each(|name| unknown.add(names.bit(name))),
        }
        Self { names, selection, room, unknown, cells: BTreeMap::new(), removed_at: None }
    }

    /// `writes` are in order, and all earlier than those it has had.
    fn undo(
        &mut self,
        writes: impl DoubleEndedIterator<Item = (Position, Write)>,
    ) -> Result<(), QueryError> {
        for (version, write) in writes.rev() {
            for (name, value) in write.changes.iter() {
                if self.cells.contains_key(name) || !self.selection.contains(name) {
                    continue;
                }
                let bytes = CELL_OVERHEAD + name.len() + value.map_or(0, ValueRef::size);
                *self.room = self.room.checked_sub(bytes).ok_or(QueryError::TooLarge)?;
                self.unknown.take(self.names.bit(name));
                let (attribute, value) = (name.into(), value.map(ValueRef::to_owned));
                self.cells.insert(name.into(), Cell { attribute, version, value });
            }
            if write.removed {
                self.removed_at = Some(version);
                break;
            }
        }
        Ok(())
    }
}
