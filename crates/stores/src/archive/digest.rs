//! The archive's digest, computed from every byte that it holds.
//!
//! The state needs all the writes of an attribute together, and those are spread over many objects.
//! So the attributes are processed one key range at a time: each pass replays the objects, oldest
//! first, reads only the row groups in its range, and narrows the range whenever it outgrows its
//! memory. A range may begin or end inside an entity, since an entity may be larger than memory.

use std::collections::BTreeMap;

use meridian_model::query::{Digest, DigestFloors, QueryAnswer};
use meridian_model::{Key, Mark, Position};
use xxhash_rust::xxh3::xxh3_64;

use super::columns::ArchiveRow;
use super::scan::EntityRange;
use super::snapshot::ArchiveSnapshot;
use crate::{AnswerResult, StoreSpec, digest};

/// A cell's memory in a B-tree whose nodes are about half full.
const CELL_BYTES: usize = 2 * size_of::<(u64, CellHash)>();
/// The same for what a cell that has a mark takes besides.
const MARK_BYTES: usize = 2 * size_of::<(u64, (Mark, u64))>();

/// An entity, and the hash of an attribute's name. The range that includes hash 0 sums the writes.
type AttributeBound = (Key, u64);

pub(super) fn digest(
    snapshot: &ArchiveSnapshot<'_>,
    floors: DigestFloors,
    &StoreSpec { tuning, purged_through, buckets, .. }: &StoreSpec,
) -> AnswerResult {
    // Only outside readers use the Parquet footers, so nothing else would notice corruption in one.
    for file in snapshot.catalog.files() {
        file.scrub(snapshot.blobs, &mut |_| true)?;
        snapshot.meter.report_progress(0, 1)?;
    }
    let (mut state, mut changes, mut tombstones, mut rows) = (0_u64, 0_u64, 0_u64, 0);
    let all_rows = snapshot.catalog.objects.iter().map(|object| object.rows).sum();
    let (mut next, mut unpurged) = (Some(AttributeBound::default()), 0);
    while let Some(first) = next {
        let (end, sums, bytes) = Default::default();
        let memory = tuning.save_bytes;
        let mut range = AttributeRange { first, end, sums, bytes, memory, floors, purged_through };
        for object in &snapshot.catalog.objects {
            range.replay(snapshot, object)?;
            snapshot.meter.report_progress(rows, all_rows)?;
        }
        range.replay_unsaved(snapshot)?;
        for (entity, sums) in &range.sums {
            state = state.wrapping_add(digest::stray(buckets, entity));
            for cell in sums.cells.values() {
                match cell {
                    CellHash::Present(hash) => state = state.wrapping_add(*hash),
                    CellHash::Removed(hash) => tombstones = tombstones.wrapping_add(*hash),
                }
            }
            tombstones = tombstones.wrapping_add(sums.removal);
            changes = changes.wrapping_add(sums.changes);
            rows += sums.rows;
            unpurged += sums.unpurged;
        }
        next = range.end;
    }
    let (state, changes, tombstones) = (Some(state), Some(changes), Some(tombstones));
    let digest = Digest { state, changes, tombstones, ..Digest::default() };
    Ok(match purged_through {
        Position::ZERO => QueryAnswer::Digest(digest),
        _ => QueryAnswer::PurgedDigest { digest, unpurged },
    })
}

/// The attributes from `first` up to, but not including, `end`.
struct AttributeRange {
    first: AttributeBound,
    end: Option<AttributeBound>,
    sums: BTreeMap<Key, EntitySums>,
    bytes: usize,
    memory: usize,
    floors: DigestFloors,
    purged_through: Position,
}

enum CellHash {
    Present(u64),
    Removed(u64),
}

/// One entity's part of the sums.
#[derive(Default)]
struct EntitySums {
    /// The hash of each attribute that is present or lately removed, by the hash of its name.
    cells: BTreeMap<u64, CellHash>,
    /// For those that have marks: the mark, and the [hash](digest::marked_value) that a loser leaves alone.
    marks: BTreeMap<u64, (Mark, u64)>,
    /// The hash of the whole entity's last removal, if that counts.
    removal: u64,
    changes: u64,
    rows: u64,
    /// Its rows that have values; and those of them that come before an erasure that has been purged.
    with_values: u64,
    unpurged: u64,
}

impl EntityRange for AttributeRange {
    fn first(&self) -> &Key {
        &self.first.0
    }

    fn last(&self) -> Option<&Key> {
        self.end.as_ref().map(|(entity, _)| entity)
    }

    fn overlaps(&self, entity: &str) -> bool {
        *self.first.0 <= *entity && !self.ends_by(entity, 0)
    }

    fn add(&mut self, row: ArchiveRow<'_>) {
        let ArchiveRow { position, entity, removed, precedence, changes, .. } = row;
        let least = if self.first.0 == entity { self.first.1 } else { 0 };
        let end = self.end.as_ref().filter(|end| end.0 == entity).map(|end| end.1);
        let sums = self.sums.entry(entity.into()).or_insert_with(|| {
            self.bytes += EntitySums::weight(entity);
            EntitySums::default()
        });
        let counts_removals = position > self.floors.removals_after;
        if least == 0 {
            sums.rows += 1;
            if position <= self.purged_through && row.is_erasure() {
                sums.unpurged = sums.with_values;
            }
            sums.with_values += u64::from(changes.iter().any(|(_, value)| value.is_some()));
            if removed && counts_removals {
                sums.removal = digest::tombstone(entity, None, position);
            }
            if position > self.floors.changes_after {
                let write = digest::write(position, &row.to_write());
                sums.changes = sums.changes.wrapping_add(write);
            }
        }
        self.bytes -= sums.cell_bytes();
        if removed {
            (sums.cells, sums.marks) = Default::default();
        }
        for &(name, value) in changes {
            let hash = xxh3_64(name.as_bytes());
            if hash < least || end.is_some_and(|end| end <= hash) {
                continue;
            }
            if let Some(mark) = precedence.mark() {
                let written = (mark, digest::marked_value(entity, name, value, mark));
                let stored = sums.marks.entry(hash).or_insert(written);
                if precedence.replaces(Some(stored.0)) {
                    *stored = written;
                }
                sums.cells.insert(hash, CellHash::Present(digest::marked_cell(stored.1, position)));
                continue;
            }
            sums.marks.remove(&hash);
            let tombstone = || CellHash::Removed(digest::tombstone(entity, Some(name), position));
            let present = |it| CellHash::Present(digest::cell(entity, name, it, position));
            match value.map(present).or_else(|| counts_removals.then(tombstone)) {
                Some(cell) => sums.cells.insert(hash, cell),
                None => sums.cells.remove(&hash),
            };
        }
        self.bytes += sums.cell_bytes();
        self.narrow();
    }
}

impl AttributeRange {
    fn ends_by(&self, entity: &str, name: u64) -> bool {
        self.end.as_ref().is_some_and(|end| (&*end.0, end.1) <= (entity, name))
    }

    /// Drops the last entities from the range; or if only one is left, its last attributes.
    fn narrow(&mut self) {
        while self.bytes > self.memory && self.sums.len() > 1 {
            let (last, sums) = self.sums.pop_last().expect("it has several");
            self.bytes -= EntitySums::weight(&last) + sums.cell_bytes();
            self.end = Some((last, 0));
        }
        while self.bytes > self.memory
            && let Some(mut only) = self.sums.first_entry().filter(|it| it.get().cells.len() > 1)
        {
            let (name, _) = only.get_mut().cells.pop_last().expect("it has several");
            self.bytes -= CELL_BYTES + only.get_mut().marks.remove(&name).map_or(0, |_| MARK_BYTES);
            self.end = Some((only.key().clone(), name));
        }
    }
}

impl EntitySums {
    fn cell_bytes(&self) -> usize {
        CELL_BYTES * self.cells.len() + MARK_BYTES * self.marks.len()
    }

    /// The memory of an entry with no cells.
    fn weight(entity: &str) -> usize {
        2 * size_of::<(Key, Self)>() + entity.len()
    }
}
