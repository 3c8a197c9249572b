//! Finds the request ids that took effect in a backup's history, so that none runs again after a restore.

use std::collections::BTreeMap;

use anyhow::Result;
use meridian_model::codec::Trailing;
use meridian_model::{FormerLog, Position};

use super::Backup;

#[derive(Default)]
struct RecentNames {
    /// The last position of each client name, and its highest sequence.
    known: BTreeMap<u64, (Position, u64)>,
    has_forgotten: bool,
}

impl RecentNames {
    fn note(&mut self, name: u64, position: Position, sequence: u64) {
        let known = self.known.entry(name).or_default();
        *known = (position.max(known.0), sequence.max(known.1));
        if self.known.len() > 2 * FormerLog::MOST_NAMES {
            self.forget_oldest();
        }
    }

    fn forget_oldest(&mut self) {
        self.has_forgotten |= self.known.len() > FormerLog::MOST_NAMES;
        let mut names = Vec::from_iter(std::mem::take(&mut self.known));
        names.sort_unstable_by_key(|(_, (position, _))| *position);
        self.known.extend(names.into_iter().rev().take(FormerLog::MOST_NAMES));
    }
}

impl Backup {
    /// What a cluster that is restored through this position must know. This may read every write twice.
    ///
    /// If any entity is [left out](Self::leave_out), it is purged through a position past any other.
    pub fn former_log(&self, through: Position) -> Result<FormerLog> {
        let RecentNames { known, has_forgotten } = self.names(through)?;
        let sequences = known.into_iter().map(|(name, (_, sequence))| (name, sequence));
        let mut former = FormerLog::new(&self.gaps(through)?, sequences.collect());
        // The backup's word only says which values it may lack. Nothing is kept for it.
        let mut purged_through =
            self.summary.purged_through.max(self.summary.caveats.purged_through);
        for shard in &self.shards {
            purged_through =
                purged_through.max(self.redaction(shard, (shard.buckets, through))?.last);
        }
        former.purged_through = Trailing::unless_default(purged_through);
        former.lacks_names = has_forgotten;
        Ok(former)
    }

    fn names(&self, through: Position) -> Result<RecentNames> {
        let mut names = RecentNames::default();
        if self.start() > Position::ZERO {
            // Any name's highest sequence may be in a write that the retention has deleted.
            return Ok(RecentNames { has_forgotten: true, ..names });
        }
        let note = |name, position, sequence| names.note(name, position, sequence);
        let lacks_ids = self.visit_ids(through, note)?;
        let may_have_returned = names.has_forgotten;
        names.has_forgotten |= lacks_ids;
        names.forget_oldest();
        if may_have_returned {
            // A name that was forgotten and seen again has lost its earlier sequences.
            self.visit_ids(through, |name, _, sequence| {
                names.known.entry(name).and_modify(|it| it.1 = sequence.max(it.1));
            })?;
        }
        Ok(names)
    }

    /// Returns whether some write was archived without its id, as all were before release 0.2.0.
    fn visit_ids(
        &self,
        through: Position,
        mut visit: impl FnMut(u64, Position, u64),
    ) -> Result<bool> {
        let mut lacks_ids = false;
        for shard in &self.shards {
            let objects = shard.objects_after(Position::ZERO);
            shard.scan(objects.take_while(|it| it.first_position <= through), |row| {
                lacks_ids |= row.provenance.is_none() && row.position <= through;
                let id = row.provenance.and_then(|it| it.id);
                if let Some((client, sequence)) = id.filter(|_| row.position <= through) {
                    visit(FormerLog::hash_of(client), row.position, sequence);
                }
            })?;
        }
        Ok(lacks_ids)
    }
}
