//! One shard of a backup, read while a later run may be extending it.
//!
//! A reader takes no lock. A run deletes no object, but it does merge the files of the indexes. So
//! **a failed read counts only if the manifest that named the file is still the shard's.**

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use meridian_model::{Buckets, Position};

use super::{BackupSummary, Location};
use crate::archive::blob_store::{BlobStore, damaged};
use crate::archive::catalog::Catalog;
use crate::archive::columns::{ArchiveRow, ColumnChunks};
use crate::archive::date_index::DateIndex;
use crate::archive::file::FileRef;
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
}

/// Runs `work` on the shard's catalog, and again on each later one for as long as it fails.
fn on_newest<T>(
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
        let Catalog { mark, objects, dates, forgotten, .. } = on_newest(location, Ok)?;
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
        })
    }

    pub(super) fn check(&self, progress: &mut impl FnMut(usize)) -> Result<()> {
        let (mut sound, mut throttle) = (BTreeSet::new(), |bytes| {
            progress(bytes);
            true
        });
        let mut scrub = |file: &FileRef| -> crate::Result<()> {
            if !sound.contains(&file.path) {
                file.scrub(&*self.blobs, &mut throttle)?;
                sound.insert(file.path.clone());
            }
            Ok(())
        };
        if !self.is_readable_in_place {
            return Ok(self.objects.iter().try_for_each(|object| scrub(&object.file))?);
        }
        on_newest(&self.location, |catalog| catalog.files().try_for_each(&mut scrub))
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

    pub(super) fn row_groups(&self, object: &ObjectMeta) -> Result<Vec<ColumnChunks>> {
        let groups = ColumnChunks::of_object(&self.read(object)?);
        Ok(groups.map_err(|why| damaged(&object.file.path, why))?)
    }

    pub(super) fn scan(
        &self,
        object: &ObjectMeta,
        mut visit: impl FnMut(ArchiveRow<'_>),
    ) -> Result<()> {
        Ok(self
            .row_groups(object)?
            .iter()
            .try_for_each(|group| group.scan("", None, &mut visit))?)
    }
}
