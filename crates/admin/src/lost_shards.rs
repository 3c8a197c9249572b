//! Finds the shards that have no copy left, which no single copy can know.

use std::collections::BTreeMap;

use meridian_model::cluster::RoleName;
use meridian_model::{Peer, StoreKind};
use meridian_protocol::Trouble;

use crate::ClusterStatus;
use crate::diagnosis::{Cause, Symptom};

impl ClusterStatus {
    /// A copy that does not answer may be whole, so a shard is lost only if all of them wait for a donor.
    /// One that can be replayed is lost only with its archive.
    pub(crate) fn lost_shards(&self) -> Vec<Symptom> {
        let waits = self.roles().filter(|(_, status)| status.trouble() == Some(Trouble::NoDonor));
        let mut waiting = BTreeMap::<_, Vec<Peer>>::new();
        for (copy, _) in waits.filter(|(copy, _)| !self.cluster.is_in_reserve(*copy)) {
            if let Peer::Store { kind, shard, .. } = copy {
                waiting.entry((kind, shard)).or_default().push(copy);
            }
        }
        waiting.retain(|_, copies| copies.len() > self.cluster.siblings(copies[0]).len());
        let is_lost = |copies: &&Vec<Peer>| {
            let mut archives = waiting.iter().filter(|((kind, _), _)| *kind == StoreKind::Archive);
            !matches!(copies[0], Peer::Store { kind, .. } if kind.is_replayable())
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
