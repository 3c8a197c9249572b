//! The archive's background work, in steps that no save waits for: merging runs of postings,
//! trimming old history, and renewing the daily base.
//!
//! A file is finished only under the writer's lock, and is in a published catalog before that is
//! released. So no save takes it for an orphan. The next save commits it.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use super::blob_store::BlobStore;
use super::catalog::{ArchiveSizes, Catalog};
use super::postings::{FAN_IN, RunMerge};
use super::trim::{BaseRenewal, Trim};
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
    rewriting: Option<Rewriting>,
    /// When that began.
    retention: Option<Duration>,
}

enum Rewriting {
    Trim(Box<Trim>),
    Base(Box<BaseRenewal>),
}

impl Rewriting {
    /// `None` unless one is due.
    fn begin(
        archive: &Archive,
        catalog: &Catalog,
        retention: Option<Duration>,
    ) -> Result<Option<Self>> {
        if let Some(retention) = retention
            && let Some(trim) = Trim::begin(archive, catalog, retention)?
        {
            return Ok(Some(Self::Trim(trim.into())));
        }
        Ok(BaseRenewal::begin(archive, catalog).map(|renewal| Self::Base(renewal.into())))
    }
}

impl Compaction {
    /// Returns whether there may be more to do.
    pub(super) fn step(&mut self, archive: &Archive, retention: Option<Duration>) -> Result<bool> {
        // Holding the catalog keeps its files from being deleted.
        let Some(catalog) = lock(&archive.live).current.clone() else { return Ok(false) };
        if !catalog.is_whole() {
            archive.amend(|catalog| catalog.read_pages(&*archive.blobs))?;
            lock(&archive.live).wants_save = true;
            return Ok(true);
        }
        if let Some(merge) = self.merges.step(&*archive.blobs, archive.sizes, &catalog)? {
            return archive.amend(|catalog| catalog.replace_runs(merge)).map(|()| true);
        }
        let has_ended = match &mut self.rewriting {
            Some(_) if self.retention != retention => true,
            Some(Rewriting::Trim(trim)) => trim.step(archive, &catalog)?,
            Some(Rewriting::Base(renewal)) => renewal.step(archive)?,
            None => {
                self.rewriting = Rewriting::begin(archive, &catalog, retention)?;
                self.retention = retention;
                false
            }
        };
        if has_ended {
            self.rewriting = None;
            lock(&archive.writer).has_orphans = true;
        }
        Ok(has_ended || self.rewriting.is_some() || !self.merges.0.is_empty())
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
