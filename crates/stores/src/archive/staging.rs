//! Takes in a backup's history while the log is still empty, and adopts it when the log's first entry
//! turns out to be its [`Restore`].
//!
//! No manifest lists a staged file. So a restore that is given up changes nothing, and a restart
//! before the adoption has been saved drops all that was staged.

use std::sync::Arc;

use meridian_model::{FoldNumber, Position, Restore, RestoredHistory};
use meridian_protocol::records::{FeedBatch, Watermark};

use super::catalog::Catalog;
use super::transfer::{ArchiveRestore, ChunkBody};
use super::{Archive, ArchiveWriter};
use crate::{Chunk, Result, StoreError, lock};

impl Archive {
    pub(super) fn stage_chunk(&self, history: RestoredHistory, chunk: &Chunk) -> Result<()> {
        let mut writer = lock(&self.writer);
        if lock(&self.live).applied.position > Position::ZERO {
            return Err(StoreError::BadCheckpoint);
        }
        let begun = writer.staging.take();
        let begun = begun.filter(|(of, it)| (*of, it.chunks) == (history, chunk.number));
        let mut incoming = begun.map(|(_, it)| it).ok_or(StoreError::BadCheckpoint);
        match ChunkBody::unpack(chunk)? {
            ChunkBody::Begin(_) => {
                (lock(&self.live).staged, writer.incoming) = (None, None);
                writer.remove_all_orphans(&*self.blobs)?;
                incoming = Ok(ArchiveRestore::onto(Catalog::default(), false));
            }
            ChunkBody::End(mark, time) if mark.position == history.through => {
                let catalog = writer.publish(incoming?.end(mark, time)?);
                lock(&self.live).staged = Some((history, catalog));
                return Ok(());
            }
            body => {
                let mut taking = incoming?;
                incoming = taking.take(&*self.blobs, self.sizes, body).map(|_| taking);
            }
        }
        writer.staging = Some((history, incoming?));
        Ok(())
    }

    /// Makes the staged history the archive's contents. `batch` must be applied before the next save.
    pub(super) fn adopt(
        &self,
        writer: &mut ArchiveWriter,
        restore: Restore,
        (fold, batch): (FoldNumber, &FeedBatch),
    ) -> Result<()> {
        let mut live = lock(&self.live);
        let staged = live.staged.take().filter(|(history, _)| *history == restore.history);
        let replaced = || StoreError::Import("a backup whose upload has been replaced".into());
        let mut catalog = Arc::unwrap_or_clone(staged.ok_or_else(replaced)?.1);
        // A sibling that is seeded from here takes on each object's watermark in turn.
        let end = Watermark { fold, position: batch.through, hash: batch.hash };
        for object in catalog.objects.iter_mut().map(Arc::make_mut) {
            object.saved.0 = Watermark::midway(object.last_position, end);
        }
        (live.current, live.imported) = (Some(writer.publish(catalog)), true);
        Ok(())
    }
}
