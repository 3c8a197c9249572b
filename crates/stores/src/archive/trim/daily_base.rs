//! Bounds the time of a replay while all of history is kept.
//!
//! A *daily base* has the same [survivors](super::survivors) as a trim would leave, but lies beside
//! the objects that it condenses, and only a replay reads it. Objects that would not halve are left
//! out of it and replayed as they are, so data that is never overwritten is not stored twice.
//!
//! Replaying more than the survivors gives the same state. So any of a base's objects can be used
//! without the others, and each is listed as soon as it is written.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use meridian_model::Position;
use serde::{Deserialize, Serialize};

use super::survivors::Survivors;
use super::{EXPIRED_SHARE, stored_bytes, within_one_pass};
use crate::archive::Archive;
use crate::archive::catalog::Catalog;
use crate::archive::object::ObjectMeta;
use crate::archive::object_writer::ObjectWriter;
use crate::{Result, lock};

pub(in crate::archive) const BASE_FOLDER: &str = "base";

#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::archive) struct DailyBase {
    /// In order. Each one's `groups` are those of all the objects that it stands for.
    pub(in crate::archive) objects: Vec<Arc<ObjectMeta>>,
    /// A replay gives the right state from this position on.
    pub(in crate::archive) floor: Position,
    /// Where the last complete [`BaseRenewal`] ended.
    renewed_through: Position,
}

impl Catalog {
    /// The objects that a replay reads, in order.
    pub(in crate::archive) fn replayed_objects(&self) -> Vec<Arc<ObjectMeta>> {
        let base = &self.base.objects;
        let replayed = self.objects.iter().map(|object| {
            let next = base.get(base.partition_point(|it| it.groups.end <= object.groups.start));
            next.filter(|it| it.groups.start <= object.groups.start).unwrap_or(object)
        });
        replayed.dedup_by(|one, next| Arc::ptr_eq(one, next)).cloned().collect()
    }
}

/// One pass over the old base and the objects since.
pub(in crate::archive) struct BaseRenewal {
    old: Vec<Arc<ObjectMeta>>,
    survivors: Survivors,
    rewritten: usize,
}

impl BaseRenewal {
    /// One is due after [`Tuning::base_every`](crate::Tuning::base_every), if a quarter of what a
    /// replay reads has been written since the last.
    pub(in crate::archive) fn begin(archive: &Archive, catalog: &Catalog) -> Option<Self> {
        let tuning = &archive.spec.tuning;
        // A store that is replayed must still answer at the positions that its siblings do.
        let is_older = |it: &ObjectMeta, age| catalog.time - it.saved.1 >= tuning.retention + age;
        let renewed = catalog.base.renewed_through.max(catalog.forgotten.through);
        let based = |all: &[Arc<ObjectMeta>]| all.partition_point(|it| it.last_position <= renewed);
        let oldest = catalog.objects.get(based(&catalog.objects))?;
        let mut old = is_older(oldest, tuning.base_every).then(|| catalog.replayed_objects())?;
        old.truncate(old.partition_point(|it| is_older(it, Duration::ZERO)));
        let is_due = EXPIRED_SHARE * stored_bytes(&old[based(&old)..]) > stored_bytes(&old);
        let old = within_one_pass(&old, based(&old), tuning).to_vec();
        is_due.then(|| Self { old, survivors: Survivors::default(), rewritten: 0 })
    }

    /// Returns whether it has ended.
    pub(in crate::archive) fn step(&mut self, archive: &Archive) -> Result<bool> {
        if !self.survivors.are_complete() {
            self.survivors.step(&*archive.blobs, &self.old, archive.spec.tuning.save_bytes)?;
            return Ok(false);
        }
        if self.rewritten < self.old.len() {
            self.rewritten += self.condense(archive, &self.old[self.rewritten..])?;
            return Ok(false);
        }
        archive.amend(|catalog| {
            catalog.base.renewed_through = self.through();
            Ok(())
        })?;
        Ok(true)
    }

    fn through(&self) -> Position {
        self.old.last().expect("some are due").last_position
    }

    /// Lists the survivors of the first few objects in their place, if that pays. Returns how many.
    fn condense(&self, archive: &Archive, rest: &[Arc<ObjectMeta>]) -> Result<usize> {
        let blobs = &*archive.blobs;
        let (writes, count) = self.survivors.gather(blobs, rest, archive.spec.tuning.save_bytes)?;
        let Some((mut object, bytes)) = ObjectWriter::in_memory(&writes, archive.sizes)? else {
            return Ok(count);
        };
        let (start, last) = (rest[0].groups.start, &rest[count - 1]);
        // The next renewal tells row groups apart by their numbers.
        let has_numbers = object.groups.end.0 <= last.groups.end.0 - start.0;
        if !has_numbers || 2 * object.file.bytes > stored_bytes(&rest[..count]) {
            return Ok(count);
        }
        (object.groups, object.saved) = (start..last.groups.end, last.saved);
        object.last_position = last.last_position;
        // The extension keeps a reader of all the Parquet files from seeing a write twice.
        let path = format!("{BASE_FOLDER}/{:08}-{:016x}.base", start.0, object.source);
        object.file.path = blobs.unused_path(path);

        let mut writer = lock(&archive.writer);
        writer.remove_orphans(blobs, &[BASE_FOLDER])?;
        blobs.put(&object.file.path, bytes)?;
        archive.amend_as(&mut writer, |Catalog { base, .. }| {
            let place = |group| base.objects.partition_point(|it| it.groups.start < group);
            let replaced = place(object.groups.start)..place(object.groups.end);
            base.objects.splice(replaced, [object.into()]);
            base.floor = base.floor.max(self.through());
            Ok(())
        })?;
        Ok(count)
    }
}
