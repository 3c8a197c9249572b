//! Reads the ledger of erasures from a backup, so that a restore can repeat those that it undoes.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use meridian_model::query::EntityState;
use meridian_model::{Erasure, Key, erasure};

use super::Backup;
use super::shard::SavedShard;

/// The first key that comes after every key of the ledger.
const PAST_LEDGER: &str = "_meridian/erased0";

impl Backup {
    /// The last erasure of each entity, in key order. A shard may know of some that come after the
    /// backup's end, and they count too.
    pub fn erasures(&self) -> Result<Vec<Erasure>> {
        let mut last = BTreeMap::new();
        for shard in self.shards.iter().filter(|shard| shard.may_have_ledger) {
            shard.read_ledger(&mut last).with_context(|| shard.location.to_string())?;
        }
        Ok(last.into_values().collect())
    }
}

impl SavedShard {
    /// An object's rows are in order of key, so only the few row groups around the ledger are read.
    fn read_ledger(&self, last: &mut BTreeMap<Key, Erasure>) -> crate::Result<()> {
        for object in self.objects.iter().filter(|object| !object.is_imported()) {
            let groups = object.directory(&*self.blobs)?;
            let starting_before = |key: &str| groups.partition_point(|it| *it.first_entity < *key);
            let first = starting_before(erasure::LEDGER_PREFIX).saturating_sub(1);
            for group in &groups[first..starting_before(PAST_LEDGER)] {
                let bytes = self.blobs.read(&object.file.path, group.range())?;
                object.scan((group, bytes), erasure::LEDGER_PREFIX, Some(PAST_LEDGER), |row| {
                    let mut state = EntityState::default();
                    state.apply(row.position, &row.to_write());
                    last.extend(Erasure::from_ledger(&state).map(|it| (it.entity.clone(), it)));
                })?;
            }
        }
        Ok(())
    }
}
