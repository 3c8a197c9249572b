//! Reads the ledger of erasures from a backup, and finds the values that a restore must leave out.
//!
//! **A restore stages no value that comes before an erasure,** whether the backup has that erasure or the
//! restore is to repeat it. So it takes no backup's word for having been purged, and shows nothing that
//! was erased even if it is interrupted.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use meridian_model::query::EntityState;
use meridian_model::{Buckets, Erasure, Key, Position, StoreKind, erasure};

use super::Backup;
use super::shard::{SavedShard, on_newest};
use crate::ReplayTarget;
use crate::archive::catalog::Catalog;
use crate::archive::redaction::Redaction;

/// The first key that comes after every key of the ledger.
const PAST_LEDGER: &str = "_meridian/erased0";

impl Backup {
    /// The last erasure of each entity through a position, in key order. A shard may know of some that
    /// come after the backup's end.
    pub fn erasures(&self, through: Position) -> Result<Vec<Erasure>> {
        let mut records = self.ledger(through)?;
        records
            .retain(|it| !self.summary.is_before_edition_3 || it.position > self.summary.position);
        Ok(records)
    }

    /// Whether it is from before erasures, and has writes that a later cluster would take for them.
    pub fn has_false_erasures(&self, through: Position) -> Result<bool> {
        if !self.summary.is_before_edition_3 {
            return Ok(false);
        }
        let mut has_any = !self.ledger(through)?.is_empty();
        for shard in &self.shards {
            has_any |= !shard.markers((shard.buckets, through))?.last.is_zero();
        }
        Ok(has_any)
    }

    fn ledger(&self, through: Position) -> Result<Vec<Erasure>> {
        let mut last = BTreeMap::new();
        for shard in self.shards.iter().filter(|shard| shard.may_have_ledger) {
            shard.read_ledger(through, &mut last).with_context(|| shard.location.to_string())?;
        }
        let mut records = Vec::from_iter(last.into_values());
        records.sort_unstable_by(|a, b| a.entity.cmp(&b.entity));
        Ok(records)
    }

    /// Has a restore stage none of these entities' values, since it is to erase them again.
    pub fn leave_out(&mut self, entities: Vec<Key>) {
        self.left_out = entities;
    }

    /// For the rows of one shard that are in `buckets`.
    pub(super) fn redaction(
        &self,
        shard: &SavedShard,
        (buckets, through): (Buckets, Position),
    ) -> Result<Redaction> {
        let through = if self.summary.is_before_edition_3 { Position::ZERO } else { through };
        let mut redaction = shard.markers((buckets, through))?;
        let held = self.left_out.iter().filter(|it| buckets.holds(it) && shard.buckets.holds(it));
        held.for_each(|entity| redaction.erase(entity, Position(u64::MAX)));
        Ok(redaction)
    }
}

impl SavedShard {
    fn markers(&self, (buckets, through): (Buckets, Position)) -> Result<Redaction> {
        let into = ReplayTarget { kind: StoreKind::Archive, purged_through: through };
        let find = |catalog: Catalog| {
            let mut redaction = Redaction::new(&catalog, (buckets, Position::ZERO), into);
            while !redaction.is_ready() {
                redaction.step(&*self.blobs, &catalog, self.blobs.sequential_bytes())?;
            }
            Ok(redaction)
        };
        if !self.may_have_markers {
            return Ok(find(Catalog::default())?);
        }
        on_newest(&self.location, find).with_context(|| self.location.to_string())
    }

    /// An object's rows are in order of key, so only the few row groups around the ledger are read.
    fn read_ledger(
        &self,
        through: Position,
        last: &mut BTreeMap<Key, Erasure>,
    ) -> crate::Result<()> {
        for object in self.objects.iter().filter(|object| !object.is_imported()) {
            let groups = object.directory(&*self.blobs)?;
            let starting_before = |key: &str| groups.partition_point(|it| *it.first_entity < *key);
            let first = starting_before(erasure::LEDGER_PREFIX).saturating_sub(1);
            for group in &groups[first..starting_before(PAST_LEDGER)] {
                let bytes = self.blobs.read(&object.file.path, group.range())?;
                object.scan((group, bytes), erasure::LEDGER_PREFIX, Some(PAST_LEDGER), |row| {
                    let mut state = EntityState::default();
                    state.apply(row.position, &row.to_write());
                    let mut cells = [erasure::ENTITY, erasure::ERASED_AT].iter();
                    match Erasure::from_ledger(row.entity, &state) {
                        Some(it) if it.position <= through => {
                            _ = last.insert(row.entity.into(), it)
                        }
                        // Nobody can undo a real record. This one was a write through release 0.3.0.
                        None if state.removed_at.is_some()
                            || cells.any(|it| state.cell(it).is_some()) =>
                        {
                            last.remove(row.entity);
                        }
                        _ => {}
                    }
                })?;
            }
        }
        Ok(())
    }
}
