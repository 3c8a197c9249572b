//! Finds the shards that have no copy left, which no single copy can know.

use std::collections::BTreeMap;

use meridian_model::cluster::RoleName;
use meridian_model::{Peer, Shard, StoreKind};
use meridian_protocol::Trouble;

use crate::ClusterStatus;
use crate::diagnosis::{Cause, Symptom};

impl ClusterStatus {
    /// Each with its copies.
    pub(crate) fn shards_whose_copies_all_have(
        &self,
        trouble: Trouble,
    ) -> BTreeMap<(StoreKind, Shard), Vec<Peer>> {
        let troubled = self.roles().filter(|(_, status)| status.trouble() == Some(trouble));
        let mut shards = BTreeMap::<_, Vec<Peer>>::new();
        for (copy, _) in troubled.filter(|(copy, _)| !self.cluster.is_in_reserve(*copy)) {
            if let Peer::Store { kind, shard, .. } = copy {
                shards.entry((kind, shard)).or_default().push(copy);
            }
        }
        shards.retain(|_, copies| copies.len() > self.cluster.siblings(copies[0]).len());
        shards
    }

    /// A copy that does not answer may be whole, so a shard is lost only if all of them wait for a donor.
    /// One that can be replayed is lost only with its archive.
    pub(crate) fn lost_shards(&self) -> Vec<Symptom> {
        let waiting = self.shards_whose_copies_all_have(Trouble::NoDonor);
        let is_lost = |copies: &&Vec<Peer>| {
            let mut archives = waiting.iter().filter(|((kind, _), _)| *kind == StoreKind::Archive);
            matches!(copies[0], Peer::Store { kind: StoreKind::Archive, .. })
                || archives.any(|(_, archive)| self.cluster.may_seed(copies[0], archive[0]))
        };
        let symptom = |copies: &Vec<Peer>| {
            let (shard, count) = (RoleName::from(copies[0]), copies.len());
            let text = format!(
                "{shard} has no copy left: the log has been trimmed past all {count} of them"
            );
            Symptom { cause: Cause::NoCopyLeft, region: None, node: None, text }
        };
        waiting.values().filter(is_lost).map(symptom).collect()
    }
}
