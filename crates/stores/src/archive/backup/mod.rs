//! A backup: one more copy of each shard of the archive, kept outside the cluster.
//!
//! ```text
//! backup.json     which log this is, and the position that every shard has reached
//! shard-N/        an archive, which each run extends as a lagging sibling would be
//! ```
//!
//! `backup.json` is written last, and a shard only ever gains writes. So an interrupted run leaves
//! the last complete backup intact, and the next goes on from the last whole object.

mod location;
mod regroup;
mod summary;
#[cfg(test)]
mod tests;
mod unreleased;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
pub use location::Location;
use meridian_model::{Buckets, Date, Position, RestoredHistory, codec};
pub use summary::BackupSummary;

use super::blob_store::{BlobStore, damaged};
use super::catalog::Catalog;
use super::columns::{ArchiveRow, ColumnChunks};
use super::date_index::{DateIndex, DateMark};
use super::file::FileRef;
use super::object::ObjectMeta;
use super::transfer::ChunkBody;
use crate::Chunk;

/// A complete backup, opened for reading. All of its files are there, with the right sizes.
pub struct Backup {
    pub summary: BackupSummary,
    shards: Vec<SavedShard>,
}

struct SavedShard {
    location: Location,
    blobs: Arc<dyn BlobStore>,
    buckets: Buckets,
    /// The first position whose state it has, and the one that it is saved through.
    start: Position,
    end: Position,
    objects: Vec<Arc<ObjectMeta>>,
    dates: DateIndex,
    /// Whether an archive can keep these objects as they are.
    is_readable_in_place: bool,
}

/// Whether a donor that sends this chunk would replace all that its recipient has.
pub fn replaces_history(chunk: &Chunk) -> bool {
    chunk.number == 0 && matches!(ChunkBody::unpack(chunk), Ok(ChunkBody::Begin(None)))
}

impl Backup {
    pub fn open(location: &Location) -> Result<Self> {
        let Some(summary) = BackupSummary::read(location)? else {
            let absent = || format!("{location} holds no finished backup: it has no backup.json");
            return unreleased::open(location)?.with_context(absent);
        };
        let open = |nth| {
            let location = location.shard(nth);
            let shard = SavedShard::open(&location, Buckets::part(nth, summary.shards), &summary);
            shard.with_context(|| location.to_string())
        };
        Ok(Self { shards: (0..summary.shards).map(open).collect::<Result<_>>()?, summary })
    }

    /// The size of its objects.
    pub fn bytes(&self) -> u64 {
        self.shards.iter().flat_map(|it| &it.objects).map(|object| object.file.bytes).sum()
    }

    /// The cluster had forgotten the history before this position when it was first backed up.
    fn start(&self) -> Position {
        self.shards.iter().map(|shard| shard.start).max().unwrap_or_default()
    }

    /// The last position that any shard has.
    pub fn last_known(&self) -> Position {
        self.shards.iter().map(|shard| shard.end).max().unwrap_or_default()
    }

    /// Reads every file against its checksum. `progress` is given the size of each piece.
    pub fn check(&self, mut progress: impl FnMut(usize)) -> Result<()> {
        let mut throttle = |bytes| {
            progress(bytes);
            true
        };
        self.shards.iter().try_for_each(|shard| {
            let mut check = || {
                let scrub = |file: &FileRef| file.scrub(&*shard.blobs, &mut throttle).map(drop);
                shard.files()?.iter().try_for_each(scrub)
            };
            check().with_context(|| shard.location.to_string())
        })
    }

    /// What a restore at this position brings back.
    pub fn history(&self, through: Position) -> Result<RestoredHistory> {
        let BackupSummary { cluster, log, position, .. } = self.summary;
        ensure!(through <= position, "the backup ends at position {position}, before {through}");
        let start = self.start();
        ensure!(through >= start, "the backup starts at position {start}, after {through}");
        ensure!(through > Position::ZERO, "there is nothing to restore: position 0 is empty");
        Ok(RestoredHistory { source: codec::fingerprint(&(cluster, log)), through })
    }

    /// The last position that was merged at or before `date`.
    pub fn position_at(&self, date: Date) -> Result<Position> {
        let end = self.summary.time.context("this backup has no times: name a position")?;
        ensure!(date <= end, "the backup ends at {end}, before {date}");
        let SavedShard { blobs, dates, .. } = &self.shards[0];
        let found = dates.position_at(&**blobs, date)?;
        let found = found.with_context(|| format!("the backup has no entry as early as {date}"))?;
        Ok(found.min(self.summary.position))
    }

    /// The next of the date index's marks after `after`, as if the log had ended at `through`.
    fn next_dates(&self, after: Position, through: Position) -> Result<Vec<DateMark>> {
        let SavedShard { blobs, dates, location, .. } = &self.shards[0];
        let mut marks = dates.next_marks(&**blobs, after).with_context(|| location.to_string())?;
        marks.truncate(marks.partition_point(|mark| mark.1 < through) + 1);
        marks.last_mut().into_iter().for_each(|last| last.1 = last.1.min(through));
        Ok(marks)
    }
}

impl SavedShard {
    fn open(location: &Location, buckets: Buckets, summary: &BackupSummary) -> Result<Self> {
        let blobs = location.reader();
        let Catalog { mark, objects, dates, forgotten, .. } =
            Catalog::load(&*blobs, &blobs.list("")?)?;
        let (end, is_empty) = (mark.position, summary.position == Position::ZERO);
        ensure!(is_empty || mark.hash.log == summary.log, "it is from another cluster");
        ensure!(end >= summary.position, "it ends at position {end}, before the backup does");
        ensure!(objects.iter().all(|it| buckets.holds(&it.first_entity)), "it is another shard");
        let location = location.clone();
        Ok(Self {
            location,
            blobs,
            buckets,
            start: forgotten.through,
            end,
            objects,
            dates,
            is_readable_in_place: true,
        })
    }

    fn files(&self) -> crate::Result<Vec<FileRef>> {
        if !self.is_readable_in_place {
            return Ok(self.objects.iter().map(|object| object.file.clone()).collect());
        }
        Ok(Catalog::load(&*self.blobs, &self.blobs.list("")?)?.files().cloned().collect())
    }

    /// The whole object, once its checksum has been verified.
    fn read(&self, object: &ObjectMeta) -> Result<Bytes> {
        let bytes = object.file.read_next(&*self.blobs, &mut FileRef::default(), usize::MAX);
        bytes.with_context(|| self.location.to_string())
    }

    fn row_groups(&self, object: &ObjectMeta) -> Result<Vec<ColumnChunks>> {
        let groups = ColumnChunks::of_object(&self.read(object)?);
        Ok(groups.map_err(|why| damaged(&object.file.path, why))?)
    }

    fn scan(&self, object: &ObjectMeta, mut visit: impl FnMut(ArchiveRow<'_>)) -> Result<()> {
        Ok(self
            .row_groups(object)?
            .iter()
            .try_for_each(|group| group.scan("", None, &mut visit))?)
    }
}
