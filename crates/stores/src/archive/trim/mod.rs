//! Forgets the history that is older than the retention, by rewriting the oldest objects as a *base*.
//!
//! This is log compaction, as in Kafka. A base is ordinary objects that have only the
//! [surviving](survivors) cells, each at its own position. So a lookup, a digest, a seeding or a
//! replay reads it as it does any others, and finds the same state from the base's last position on.

mod daily_base;
mod survivors;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

pub(super) use daily_base::{BASE_FOLDER, BaseRenewal, DailyBase};
use meridian_model::Position;
use serde::{Deserialize, Serialize};
use survivors::Survivors;

use super::catalog::Catalog;
use super::object::{ObjectMeta, WritesChecksum};
use super::postings::{GroupNumber, RunMerge};
use super::{Archive, ArchiveState};
use crate::{Result, Tuning, lock};

/// A base is rewritten once this share of the archive has expired since: a quarter.
const EXPIRED_SHARE: u64 = 4;
/// Or else once a write has been expired for this long.
const LONGEST_DELAY: Duration = Duration::from_secs(24 * 60 * 60);
/// One trim takes the old base, as much again, and this many saves' worth. It holds a bit for each cell.
const MOST_SAVES: u64 = 64;
/// Above any tier that merges reach.
const BASE_TIER: u8 = u8::MAX;

/// What an archive no longer has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Forgotten {
    /// The state is known from this position on, and the changes after it.
    pub(super) through: Position,
    /// What its objects' checksums lack of the whole history's, by which copies are compared.
    pub(super) writes: WritesChecksum,
    /// It was built from other shards that had already forgotten some, so that sum is not known.
    pub(super) is_uncounted: bool,
}

fn stored_bytes(objects: &[Arc<ObjectMeta>]) -> u64 {
    objects.iter().map(|it| it.file.bytes).sum()
}

/// The first `based` objects, and as many more as [`MOST_SAVES`] allows.
fn within_one_pass<'a>(
    objects: &'a [Arc<ObjectMeta>],
    based: usize,
    tuning: &Tuning,
) -> &'a [Arc<ObjectMeta>] {
    let mut room = stored_bytes(&objects[..based]) + MOST_SAVES * tuning.save_bytes as u64;
    let taken = objects[based..].iter().take_while(|object| {
        let left = room.saturating_sub(object.file.bytes);
        std::mem::replace(&mut room, left) > 0
    });
    &objects[..based + taken.count()]
}

/// One rewriting, which nothing sees until its last step.
pub(super) struct Trim {
    /// The archive's first objects.
    old: Vec<Arc<ObjectMeta>>,
    survivors: Survivors,
    rewritten: usize,
    /// The new objects so far. It is published, so that they are not taken for orphans.
    base: Arc<Catalog>,
    index: Option<RunMerge>,
}

impl Trim {
    /// `None` unless one is due. An object must be old both by the log's dates and by log time, which
    /// the cluster has seen pass. So no one wrong clock deletes anything.
    pub(super) fn begin(
        archive: &Archive,
        catalog: &Catalog,
        retention: Duration,
    ) -> Result<Option<Self>> {
        let ArchiveState { date: now, time, written, ages_through, .. } = *lock(&archive.live);
        let time = time.min(ages_through.unwrap_or(time));
        let objects = &catalog.objects[..];
        let through = |position| objects.partition_point(|it| it.last_position <= position);
        let written_by = |it: &ObjectMeta| it.saved.1.min(written.unwrap_or(time));
        let older_than = |age: Duration| -> Result<usize> {
            let dated = catalog.dates.aged_through(&*archive.blobs, now, age)?;
            Ok(objects[..through(dated)].partition_point(|it| time - written_by(it) >= age))
        };
        let (based, expired) = (through(catalog.forgotten.through), older_than(retention)?);
        let is_due = based < expired
            && (EXPIRED_SHARE * stored_bytes(&objects[based..expired]) >= stored_bytes(objects)
                || based < older_than(retention.saturating_add(LONGEST_DELAY))?);
        if !is_due {
            return Ok(None);
        }
        let old = within_one_pass(&objects[..expired], based, &archive.spec.tuning).to_vec();
        let (survivors, rewritten, base, index) = Default::default();
        Ok(Some(Self { old, survivors, rewritten, base, index }))
    }

    /// Returns whether it has ended.
    pub(super) fn step(&mut self, archive: &Archive, catalog: &Catalog) -> Result<bool> {
        if !self.survivors.are_complete() {
            self.survivors.step(&*archive.blobs, &self.old, archive.spec.tuning.save_bytes)?;
            return Ok(false);
        }
        if self.rewritten < self.old.len() {
            return self.write_object(archive).map(|()| false);
        }
        let mut index = match self.index.take() {
            Some(begun) => begun,
            None => self.begin_index(archive, catalog)?,
        };
        // A tier's merge may have taken the last of its inputs meanwhile. It then starts over.
        if !index.ends_with_one_of(&catalog.runs) {
            return Ok(false);
        }
        if !index.step(&*archive.blobs, archive.sizes.merge_postings)? {
            self.index = Some(index);
            return Ok(false);
        }
        archive.amend(|catalog| self.commit(catalog, index))?;
        // Or a restart, or a replay into new shards, would bring back what queries have seen forgotten.
        lock(&archive.live).wants_save = true;
        Ok(true)
    }

    fn last(&self) -> &ObjectMeta {
        self.old.last().expect("some have expired")
    }

    /// Writes the survivors of the next old objects as one.
    fn write_object(&mut self, archive: &Archive) -> Result<()> {
        let (blobs, rest) = (&*archive.blobs, &self.old[self.rewritten..]);
        let (writes, count) = self.survivors.gather(blobs, rest, archive.spec.tuning.save_bytes)?;
        let (mut base, last) = (Catalog::clone(&self.base), &rest[count - 1]);
        (base.mark, base.time) = last.saved;
        // The later objects keep their row groups' numbers, so the base may use no more than it replaces.
        let numbers = (last.groups.end.0 - base.groups().0) as usize;
        let mut sizes = archive.sizes;
        sizes.group_bytes = sizes.group_bytes.max(writes.text_bytes().div_ceil(numbers));
        // Names get their bits from the archive's own catalog, in turn with its saves.
        let mut writer = lock(&archive.writer);
        archive.amend_as(&mut writer, |catalog| {
            base.names = std::mem::take(&mut catalog.names);
            base.append(blobs, sizes, &writes)?;
            catalog.names = std::mem::take(&mut base.names);
            Ok(())
        })?;
        (self.base, self.rewritten) = (writer.publish(base), self.rewritten + count);
        Ok(())
    }

    /// One run takes the base's postings, and the later ones of the run that has the last old object's.
    fn begin_index(&self, archive: &Archive, catalog: &Catalog) -> Result<RunMerge> {
        let kept: GroupNumber = self.last().groups.end;
        let shared = catalog.runs.iter().find(|run| run.header.groups.end >= kept);
        let shared = shared.expect("only an import has no postings");
        let runs = Vec::from_iter(self.base.runs.iter().chain([shared]).cloned());
        let merge = RunMerge::begin(&*archive.blobs, &runs, BASE_TIER, archive.sizes.block_len)?;
        Ok(merge.with_last_input_from(kept))
    }

    fn commit(&self, catalog: &mut Catalog, index: RunMerge) -> Result<()> {
        assert!(catalog.objects.starts_with(&self.old), "only a seeding replaces objects");
        assert!(
            self.base.groups() <= self.last().groups.end,
            "row groups' numbers must not repeat"
        );
        let run = index.finish()?;
        let merged =
            catalog.runs.partition_point(|it| it.header.groups.end <= run.header.groups.end);
        catalog.runs.splice(..merged, [run.into()]);
        let whole = catalog.checksum();
        catalog.replace_first_objects(self.old.len(), &self.base.objects);
        catalog.forgotten.writes += whole - catalog.checksum();
        // A replay may have raised it since this began.
        catalog.forgotten.through = catalog.forgotten.through.max(self.last().last_position);
        catalog.base.objects.retain(|it| it.groups.start >= self.last().groups.end);
        catalog.dates.forget_before(catalog.forgotten.through);
        Ok(())
    }
}
