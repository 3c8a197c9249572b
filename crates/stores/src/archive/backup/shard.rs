//! One shard of a backup, read while a later run may be extending it.
//!
//! A reader takes no lock. A run deletes no object, but it does merge the files of the indexes. So
//! **a failed read counts only if the manifest that named the file is still the shard's.**

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use itertools::Itertools;
use meridian_model::{Buckets, Position, erasure};

use super::{BackupSummary, Location};
use crate::archive::blob_store::{BlobStore, damaged};
use crate::archive::catalog::Catalog;
use crate::archive::columns::{ArchiveRow, ColumnChunks};
use crate::archive::date_index::DateIndex;
use crate::archive::file::{FileRef, read_each};
use crate::archive::object::ObjectMeta;
use crate::{MANIFEST, lock};

pub(super) struct SavedShard {
    pub(super) location: Location,
    pub(super) blobs: Arc<dyn BlobStore>,
    pub(super) buckets: Buckets,
    /// The first position whose state it has, and the one that it is saved through.
    pub(super) start: Position,
    pub(super) end: Position,
    pub(super) objects: Vec<Arc<ObjectMeta>>,
    /// That of the last manifest that was read. Any has all the marks through `end`.
    pub(super) dates: Mutex<DateIndex>,
    /// Whether an archive can keep these objects as they are.
    pub(super) is_readable_in_place: bool,
    /// If not, no object has an entity of the ledger of erasures.
    pub(super) may_have_ledger: bool,
    pub(super) may_have_markers: bool,
}

/// Runs `work` on the shard's catalog, and again on each later one for as long as it fails.
pub(super) fn on_newest<T>(
    location: &Location,
    mut work: impl FnMut(Catalog) -> crate::Result<T>,
) -> Result<T> {
    let (blobs, mut manifest) = (location.reader(), location.read(MANIFEST)?);
    loop {
        let mut attempt = |mut sizes: BTreeMap<String, u64>| {
            sizes.extend(manifest.as_ref().map(|it| (MANIFEST.into(), it.len() as u64)));
            work(Catalog::load(&*blobs, &sizes)?)
        };
        let error = match blobs.list("").and_then(&mut attempt) {
            Ok(done) => return Ok(done),
            Err(error) => error,
        };
        if std::mem::replace(&mut manifest, location.read(MANIFEST)?) == manifest {
            return Err(error.into());
        }
    }
}

impl SavedShard {
    pub(super) fn open(
        location: &Location,
        buckets: Buckets,
        summary: &BackupSummary,
    ) -> Result<Self> {
        let Catalog { mark, objects, dates, forgotten, names, .. } = on_newest(location, Ok)?;
        let (end, is_empty) = (mark.position, summary.position == Position::ZERO);
        ensure!(is_empty || mark.hash.log == summary.log, "it is from another cluster");
        ensure!(end >= summary.position, "it ends at position {end}, before the backup does");
        ensure!(objects.iter().all(|it| buckets.holds(&it.first_entity)), "it is another shard");
        Ok(Self {
            location: location.clone(),
            blobs: location.reader(),
            buckets,
            start: forgotten.through,
            end,
            objects,
            dates: dates.into(),
            is_readable_in_place: true,
            may_have_ledger: names.bit_if_met(erasure::ERASED_AT).is_some(),
            may_have_markers: names.bit_if_met(erasure::MARKER).is_some(),
        })
    }

    pub(super) fn check(&self, progress: &mut impl FnMut(usize)) -> Result<()> {
        let (blobs, mut sound) = (&*self.blobs, BTreeSet::new());
        let mut check = |files: Vec<&FileRef>| -> crate::Result<()> {
            let unread = files.into_iter().filter(|file| !sound.contains(&file.path));
            // A file of the index may not fit in memory.
            let (small, large): (Vec<_>, Vec<_>) =
                unread.partition(|file| file.bytes <= blobs.sequential_bytes() as u64);
            for (file, bytes) in small.iter().zip(read_each(blobs, small.clone())) {
                progress(bytes?.len());
                sound.insert(file.path.clone());
            }
            for file in large {
                file.scrub(blobs, &mut |bytes| {
                    progress(bytes);
                    true
                })?;
                sound.insert(file.path.clone());
            }
            Ok(())
        };
        if !self.is_readable_in_place {
            return Ok(check(self.objects.iter().map(|object| &object.file).collect())?);
        }
        on_newest(&self.location, |catalog| check(catalog.files().collect()))
    }

    pub(super) fn read_dates<T>(
        &self,
        read: impl Fn(&DateIndex, &dyn BlobStore) -> crate::Result<T>,
    ) -> Result<T> {
        let mut dates = lock(&self.dates);
        let found = read(&dates, &*self.blobs).or_else(|_| {
            on_newest(&self.location, |catalog| {
                *dates = catalog.dates;
                read(&dates, &*self.blobs)
            })
        });
        found.with_context(|| self.location.to_string())
    }

    /// The whole object, once its checksum has been verified.
    pub(super) fn read(&self, object: &ObjectMeta) -> Result<Bytes> {
        let bytes = object.file.read_next(&*self.blobs, &mut FileRef::default(), usize::MAX);
        bytes.with_context(|| self.location.to_string())
    }

    /// The row groups of each of these objects, which are read a little ahead.
    pub(super) fn row_groups<'a>(
        &'a self,
        objects: impl Iterator<Item = &'a ObjectMeta> + Clone,
    ) -> impl Iterator<Item = Result<Vec<ColumnChunks>>> {
        let files = objects.map(|object| &object.file);
        files.clone().zip(read_each(&*self.blobs, files)).map(|(file, bytes)| {
            let bytes = bytes.with_context(|| self.location.to_string())?;
            Ok(ColumnChunks::of_object(&bytes).map_err(|why| damaged(&file.path, why))?)
        })
    }

    pub(super) fn scan<'a>(
        &'a self,
        objects: impl Iterator<Item = &'a ObjectMeta> + Clone,
        mut visit: impl FnMut(ArchiveRow<'_>),
    ) -> Result<()> {
        let mut groups = self.row_groups(objects).flatten_ok();
        groups.try_for_each(|group| Ok(group?.scan("", None, &mut visit)?))
    }

    /// Those that have any write after this position, in order.
    pub(super) fn objects_after(
        &self,
        after: Position,
    ) -> impl Iterator<Item = &ObjectMeta> + Clone {
        let first = self.objects.partition_point(|object| object.last_position <= after);
        self.objects[first..].iter().map(AsRef::as_ref)
    }
}
