//! The rules by which a purge replaces the sets of stores, and ends.
//!
//! **The archive is purged last.** Any other store may be rebuilt from it at any time, and must then
//! get the writes that its siblings had: an index orders its hits by them.

use super::ChangeError;
use crate::{Cluster, Edition, Position, StoreKind};

impl Cluster {
    /// Checks that a set of this kind may be purged through this position.
    pub fn may_purge(&self, kind: StoreKind, through: Position) -> Result<(), ChangeError> {
        allow!(
            self.editions().written >= Edition::THIRD,
            "a purge needs edition 3; run `meridian upgrade finish`"
        );
        allow!(
            through > self.serving(kind).purged_through,
            "the {kind} shards are already purged through position {through}"
        );
        let mut others = self.sets().filter(|set| set.kind != StoreKind::Archive);
        allow!(
            kind != StoreKind::Archive || others.all(|set| set.purged_through >= through),
            "the archive is purged only once the other stores' old shards have gone"
        );
        Ok(())
    }

    pub(super) fn end_purge(&mut self, through: Position) -> Result<(), ChangeError> {
        allow!(
            through <= self.sets_purged_through(),
            "some shards have yet to be purged through position {through}"
        );
        self.config.purged_through = self.config.purged_through.max(through);
        Ok(())
    }
}
