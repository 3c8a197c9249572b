//! Leaves erased values out of a replay into a purged set.
//!
//! A row that comes before its entity's last marker becomes a bare removal. It keeps its position, time
//! and id, from which a restore works out the ids that were used and the gaps in the log.
//!
//! The markers are found first. The postings say which row groups may have one, so only those are read.

use std::collections::BTreeSet;
use std::ops::Range;

use meridian_model::{Buckets, Changes, Key, Position, StoreKind, UnorderedMap, Write, erasure};
use meridian_protocol::planted::Bug;

use super::blob_store::{BlobStore, damaged};
use super::catalog::Catalog;
use super::columns::ArchiveRow;
use super::names::AttributeMask;
use super::postings::{GroupNumber, RunReader};
use crate::{ReplayTarget, Result};

pub(super) struct Redaction {
    buckets: Buckets,
    into: ReplayTarget,
    /// The row groups whose markers the archive itself has not been purged for.
    span: Range<GroupNumber>,
    /// The postings that have yet to be searched, and then the row groups.
    runs: Vec<RunReader>,
    groups: BTreeSet<GroupNumber>,
    last_markers: UnorderedMap<Key, Position>,
    /// The greatest of those.
    pub(super) last: Position,
}

impl Redaction {
    /// The archive has been purged through `done`.
    pub(super) fn new(
        catalog: &Catalog,
        (buckets, done): (Buckets, Position),
        into: ReplayTarget,
    ) -> Self {
        let objects = &catalog.objects;
        let edge = |nth: usize| objects.get(nth).map_or(catalog.groups(), |it| it.groups.start);
        let span = edge(objects.partition_point(|it| it.last_position <= done))
            ..edge(objects.partition_point(|it| it.first_position <= into.purged_through));
        let needs_markers = done < into.purged_through
            && into.kind != StoreKind::Stream
            && catalog.names.bit_if_met(erasure::MARKER).is_some();
        let runs = catalog.runs.iter().filter(|run| {
            needs_markers
                && run.header.groups.start < span.end
                && span.start < run.header.groups.end
        });
        let runs = runs.map(RunReader::new).collect();
        let (groups, last_markers, last) = Default::default();
        Self { buckets, into, span, runs, groups, last_markers, last }
    }

    pub(super) fn is_ready(&self) -> bool {
        self.runs.is_empty() && self.groups.is_empty()
    }

    /// The entities whose markers it has found, in order.
    pub(super) fn into_erased(self) -> Vec<Key> {
        self.last_markers.into_sorted_keys()
    }

    /// Searches about this many more bytes for markers.
    pub(super) fn step(
        &mut self,
        blobs: &dyn BlobStore,
        catalog: &Catalog,
        bytes: usize,
    ) -> Result<()> {
        let (marker, mut read) = (catalog.names.bit(erasure::MARKER), 0);
        while read < bytes {
            if let Some(run) = self.runs.last_mut() {
                let Some(postings) = run.next_block(blobs, blobs.sequential_bytes())? else {
                    self.runs.pop();
                    continue;
                };
                read += size_of_val(&postings[..]);
                let marked = postings.into_iter().filter(|it| {
                    it.touched.overlaps(marker) && it.touched.overlaps(AttributeMask::REMOVAL)
                });
                self.groups.extend(marked.map(|it| it.group).filter(|it| self.span.contains(it)));
            } else if let Some(group) = self.groups.pop_first() {
                // Each costs two round trips to a remote store, however small it is.
                read += self.read_markers(blobs, catalog, group)?.max(bytes / 32);
            } else {
                break;
            }
        }
        Ok(())
    }

    /// Returns the row group's size. The groups must be read in order.
    fn read_markers(
        &mut self,
        blobs: &dyn BlobStore,
        catalog: &Catalog,
        number: GroupNumber,
    ) -> Result<usize> {
        let object = &catalog.objects[catalog.object_with(number)];
        let directory = object.directory(blobs)?;
        let group = directory.get((number.0 - object.groups.start.0) as usize);
        let group = group.ok_or_else(|| damaged(&object.file.path, "it lacks a row group"))?;
        object.scan((group, blobs.read(&object.file.path, group.range())?), "", None, |row| {
            if row.is_erasure()
                && row.position <= self.into.purged_through
                && self.buckets.holds(row.entity)
            {
                self.erase(row.entity, row.position);
            }
        })?;
        Ok(group.stored_bytes())
    }

    /// Leaves out the entity's values from before this position.
    pub(super) fn erase(&mut self, entity: &str, position: Position) {
        self.last_markers.insert(entity.into(), position);
        self.last = self.last.max(position);
    }

    pub(super) fn is_erased(&self, row: ArchiveRow<'_>) -> bool {
        self.last_markers.get(row.entity).is_some_and(|last| row.position < *last)
    }

    /// What the target is given of a row. A stream begins after the purge, and an import has no removals.
    pub(super) fn of(&self, row: ArchiveRow<'_>) -> Option<Write> {
        match self.is_erased(row) {
            _ if self.into.kind == StoreKind::Stream => {
                (row.position > self.into.purged_through).then(|| row.to_write())
            }
            false
                if Bug::PurgeEveryEntity.is_planted()
                    && self.into.kind == StoreKind::Archive
                    && row.position < self.into.purged_through =>
            {
                None
            }
            false => Some(row.to_write()),
            true if row.position == Position::ZERO => None,
            true if row.is_erasure() => Some(Write::erasure(row.entity)),
            true => Some(Write {
                entity: row.entity.into(),
                removed: true,
                changes: Changes::default(),
            }),
        }
    }
}
