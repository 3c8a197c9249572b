//! The archive's digest, worked out from every byte that it holds.
//!
//! The state needs all of an entity's writes together, and they lie in many objects. So the keys are
//! taken a *window* at a time: each pass replays the objects, oldest first, reading only the row
//! groups in its window, and narrows the window whenever it outgrows its memory.

use std::collections::BTreeMap;

use meridian_model::query::Digest;
use meridian_model::{Key, Position, Write};
use xxhash_rust::xxh3::xxh3_64;

use super::columns::Row;
use super::object::Object;
use super::snapshot::Snapshot;
use crate::{AnswerError, Gauge, digest};

pub(super) fn digest(
    snapshot: &Snapshot<'_>,
    changes_after: Position,
    memory: usize,
    gauge: &Gauge,
) -> Result<Digest, AnswerError> {
    // Only outside readers use the footers, so nothing else would notice damage in one.
    for file in snapshot.catalog.files() {
        file.verify(snapshot.shelf)?;
        gauge.show(0, 1)?;
    }
    let (mut state, mut changes, mut rows) = (0_u64, 0_u64, 0);
    let all_rows = snapshot.catalog.objects.iter().map(|object| object.rows).sum();
    let mut next = Some(Key::default());
    while let Some(first) = next {
        let tallies = BTreeMap::new();
        let mut window = Window { first, end: None, tallies, bytes: 0, memory, changes_after };
        for object in &snapshot.catalog.objects {
            window.replay(snapshot, object)?;
            gauge.show(rows, all_rows)?;
        }
        let unsaved = snapshot.unsaved.all().take_while(|(position, _)| *position <= snapshot.at);
        for (position, Write { entity, removed, changes }) in unsaved {
            if window.holds(&entity) {
                let changes = &Vec::from_iter(changes.iter());
                window.add(Row { position, entity: &entity, removed, changes });
            }
        }
        for tally in window.tallies.values() {
            state = tally.cells.iter().fold(state, |sum, (_, cell)| sum.wrapping_add(*cell));
            changes = changes.wrapping_add(tally.changes);
            rows += tally.rows;
        }
        next = window.end;
    }
    Ok(Digest { state: Some(state), terms: None, changes: Some(changes) })
}

/// The entities from `first` up to, but not including, `end`.
struct Window {
    first: Key,
    end: Option<Key>,
    tallies: BTreeMap<Key, Tally>,
    bytes: usize,
    memory: usize,
    changes_after: Position,
}

/// One entity's part of the sums.
struct Tally {
    /// The hash of each attribute's name, in order, with that of its cell; 0 if it is absent.
    cells: Vec<(u64, u64)>,
    changes: u64,
    rows: u64,
}

impl Window {
    fn replay(&mut self, snapshot: &Snapshot<'_>, object: &Object) -> Result<(), AnswerError> {
        if object.first_position > snapshot.at {
            return Ok(());
        }
        let groups = object.directory(snapshot.shelf)?;
        let later = groups.partition_point(|group| group.first_entity < self.first);
        for group in &groups[later.saturating_sub(1)..] {
            if self.ends_by(&group.first_entity) {
                break;
            }
            let (first, end) = (self.first.clone(), self.end.clone());
            object.scan(snapshot.shelf, group, &first, end.as_deref(), |row| {
                if row.position <= snapshot.at && self.holds(row.entity) {
                    self.add(row);
                }
            })?;
        }
        Ok(())
    }

    fn ends_by(&self, entity: &str) -> bool {
        self.end.as_deref().is_some_and(|end| end <= entity)
    }

    fn holds(&self, entity: &str) -> bool {
        *self.first <= *entity && !self.ends_by(entity)
    }

    fn add(&mut self, row: Row<'_>) {
        let entity = row.entity;
        let tally = self.tallies.entry(entity.into()).or_insert_with(|| {
            let tally = Tally { cells: Vec::with_capacity(row.changes.len()), changes: 0, rows: 0 };
            self.bytes += tally.weight(entity);
            tally
        });
        self.bytes -= tally.weight(entity);
        tally.add(row, self.changes_after);
        self.bytes += tally.weight(entity);
        while self.bytes > self.memory && self.tallies.len() > 1 {
            let (last, tally) = self.tallies.pop_last().expect("it has several");
            self.bytes -= tally.weight(&last);
            self.end = Some(last);
        }
    }
}

impl Tally {
    fn add(&mut self, row: Row<'_>, changes_after: Position) {
        let Row { position, entity, removed, changes } = row;
        self.rows += 1;
        if position > changes_after {
            self.changes = self.changes.wrapping_add(digest::write(position, &row.to_write()));
        }
        if removed {
            self.cells.clear();
        }
        for &(name, value) in changes {
            let cell = value.map_or(0, |value| digest::cell(entity, name, value, position));
            let name = xxh3_64(name.as_bytes());
            match self.cells.binary_search_by_key(&name, |(name, _)| *name) {
                Ok(at) => self.cells[at].1 = cell,
                Err(at) => self.cells.insert(at, (name, cell)),
            }
        }
    }

    fn weight(&self, entity: &str) -> usize {
        // The map's nodes are about half full.
        let own = 2 * size_of::<(Key, Self)>();
        own + entity.len() + self.cells.capacity() * size_of::<(u64, u64)>()
    }
}
