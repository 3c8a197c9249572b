//! The archive's background work, in steps that no save waits for: merging runs of postings, and
//! trimming old history.
//!
//! A file is finished only under the writer's lock, and is in a published catalog before that is
//! released. So no save takes it for an orphan. The next save commits it.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use super::blob_store::BlobStore;
use super::catalog::{ArchiveSizes, Catalog};
use super::postings::{FAN_IN, RunMerge};
use super::trim::Trim;
use super::{Archive, ArchiveWriter};
use crate::{Result, lock};

/// S3 takes a file in at most 10,000 parts.
const LARGEST_RUN_BYTES: u64 = 64 << 30;

/// The merges that are under way, by the tier of their inputs.
#[derive(Default)]
pub(super) struct TierMerges(BTreeMap<u8, RunMerge>);

impl TierMerges {
    /// Advances the merge of the oldest runs in each full tier, and stops at one that is complete.
    pub(super) fn step(
        &mut self,
        blobs: &dyn BlobStore,
        sizes: ArchiveSizes,
        catalog: &Catalog,
    ) -> Result<Option<RunMerge>> {
        self.0.retain(|_, merge| merge.place_among(&catalog.runs).is_some());
        let tiers = catalog.runs.chunk_by(|one, next| one.header.tier == next.header.tier);
        for runs in tiers.rev().filter_map(|runs| runs.get(..FAN_IN)) {
            let bytes: u64 = runs.iter().map(|run| run.header.file.bytes).sum();
            let tier = runs[0].header.tier;
            let merge = match self.0.entry(tier) {
                Entry::Occupied(begun) => begun.into_mut(),
                Entry::Vacant(_) if bytes > LARGEST_RUN_BYTES => continue,
                Entry::Vacant(none) => none.insert(RunMerge::begin(
                    blobs,
                    runs,
                    tier.saturating_add(1),
                    sizes.block_len,
                )?),
            };
            if merge.step(blobs, sizes.merge_postings)? {
                return Ok(self.0.remove(&tier));
            }
        }
        Ok(None)
    }
}

#[derive(Default)]
pub(super) struct Compaction {
    merges: TierMerges,
    trim: Option<Trim>,
}

impl Compaction {
    /// Returns whether there may be more to do.
    pub(super) fn step(&mut self, archive: &Archive, retention: Option<Duration>) -> Result<bool> {
        // Holding the catalog keeps its files from being deleted.
        let Some(catalog) = lock(&archive.live).current.clone() else { return Ok(false) };
        if let Some(merge) = self.merges.step(&*archive.blobs, archive.sizes, &catalog)? {
            return archive.amend(|catalog| catalog.replace_runs(merge)).map(|()| true);
        }
        match (&mut self.trim, retention) {
            (Some(trim), _) => {
                if Some(trim.retention) != retention || trim.step(archive, &catalog)? {
                    self.trim = None;
                    lock(&archive.writer).has_orphans = true;
                    return Ok(true);
                }
            }
            (None, Some(retention)) => self.trim = Trim::begin(archive, &catalog, retention)?,
            (None, None) => {}
        }
        Ok(self.trim.is_some() || !self.merges.0.is_empty())
    }
}

impl Archive {
    /// Changes the catalog that queries read, and that the next save extends.
    pub(super) fn amend(&self, change: impl FnOnce(&mut Catalog) -> Result<()>) -> Result<()> {
        self.amend_as(&mut lock(&self.writer), change)
    }

    pub(super) fn amend_as(
        &self,
        writer: &mut ArchiveWriter,
        change: impl FnOnce(&mut Catalog) -> Result<()>,
    ) -> Result<()> {
        let Some(mut catalog) = lock(&self.live).current.as_deref().cloned() else { return Ok(()) };
        change(&mut catalog)?;
        lock(&self.live).current = Some(writer.publish(catalog));
        Ok(())
    }
}
