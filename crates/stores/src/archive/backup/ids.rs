//! Finds the request ids that took effect in a backup's history, so that none runs again after a restore.

use std::collections::BTreeMap;

use anyhow::Result;
use meridian_model::{FormerLog, Position};

use super::Backup;

/// The last position of each client name, and its highest sequence.
#[derive(Default)]
struct RecentNames(BTreeMap<u64, (Position, u64)>);

impl RecentNames {
    fn note(&mut self, client: &str, position: Position, sequence: u64) {
        let known = self.0.entry(FormerLog::hash_of(client)).or_default();
        *known = (position.max(known.0), sequence.max(known.1));
        if self.0.len() > 2 * FormerLog::MOST_NAMES {
            self.forget_oldest();
        }
    }

    fn forget_oldest(&mut self) {
        let mut names = Vec::from_iter(std::mem::take(&mut self.0));
        names.sort_unstable_by_key(|(_, (position, _))| *position);
        self.0.extend(names.into_iter().rev().take(FormerLog::MOST_NAMES));
    }
}

impl Backup {
    /// What a cluster that is restored through this position must know. This reads every write.
    pub fn former_log(&self, through: Position) -> Result<FormerLog> {
        let mut names = RecentNames::default();
        for shard in &self.shards {
            let objects = shard.objects.iter().take_while(|it| it.first_position <= through);
            for object in objects.filter(|it| !it.is_imported()) {
                shard.scan(object, |row| {
                    let id = row.provenance.and_then(|it| it.id);
                    if let Some((client, sequence)) = id.filter(|_| row.position <= through) {
                        names.note(client, row.position, sequence);
                    }
                })?;
            }
        }
        names.forget_oldest();
        let sequences = names.0.into_iter().map(|(name, (_, sequence))| (name, sequence));
        Ok(FormerLog::new(&self.gaps(through)?, sequences.collect()))
    }
}
