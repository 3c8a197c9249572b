//! Lets a node that has no room to save its configuration delete an abandoned archive.
//!
//! That may be all that is left of a shard, so **it goes only while every serving shard has a whole copy in
//! the region.** A steward cannot tell, if one of those is on a node that gives no report, and may itself
//! be on such a node. So the node asks the archives' nodes, which answer whether or not they have room.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::cluster::RoleName;
use meridian_model::{Cluster, Instant, Peer, StoreKind};

use crate::{AgentEffect, NodeMessage, NodeReport};

/// An answer counts for this long after its question, as a report does.
const FRESH: Duration = Duration::from_secs(3);

/// When each shard of the archive was last known to be whole.
#[derive(Debug, Default)]
pub(crate) struct WholeArchives(BTreeMap<RoleName, Instant>);

impl WholeArchives {
    /// Orders the deletion of the abandoned archives among the node's leftovers, or asks whether it may.
    pub(crate) fn make_room(
        &self,
        now: Instant,
        (me, cluster, own): (usize, &Cluster, &NodeReport),
        effects: &mut Vec<AgentEffect>,
    ) {
        let is_archive = |it: &RoleName| matches!(it, RoleName::Store(StoreKind::Archive, _));
        let abandoned = own.leftovers.iter().copied().filter(is_archive);
        let abandoned = Vec::from_iter(abandoned.filter(|it| cluster.is_abandoned(*it)));
        let serving = cluster.serving(StoreKind::Archive);
        let is_whole = |shard| self.0.get(&shard).is_some_and(|at| now - *at < FRESH);
        if serving.roles().all(is_whole) {
            // Before any newer configuration is adopted.
            effects.splice(..0, abandoned.into_iter().map(AgentEffect::Discard));
        } else if !abandoned.is_empty() {
            let has_archive = |node: &usize| cluster.hosted_by(*node).any(|it| serving.has(it));
            let hosts = cluster.nodes_in(cluster.region_of(me)).filter(has_archive);
            let ask = NodeMessage::AskArchives { version: cluster.version(), asked: now };
            effects.extend(hosts.map(|node| AgentEffect::Send(node, ask.clone())));
        }
    }

    pub(crate) fn of(own: &NodeReport) -> Vec<RoleName> {
        let whole = own.roles.iter().filter(|it| it.is_refilled || it.continues_in_log);
        let whole =
            whole.filter(|it| matches!(it.peer, Peer::Store { kind: StoreKind::Archive, .. }));
        whole.map(|it| it.peer.into()).collect()
    }

    pub(crate) fn hear(&mut self, asked: Instant, whole: Vec<RoleName>) {
        self.0.extend(whole.into_iter().map(|shard| (shard, asked)));
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::ClusterId;
    use meridian_model::cluster::{Change, ClusterFile};

    use super::*;
    use crate::Placement;
    use crate::tests::running;

    #[test]
    fn a_full_node_keeps_an_abandoned_archive_unless_the_serving_one_was_whole_just_now() {
        let first = Cluster::new(ClusterFile::compact(ClusterId(1), &["east"], 3, 2)).unwrap();
        let mut plan = Placement::new(&first, [], []);
        plan.build(StoreKind::Archive, 4, Default::default()).unwrap();
        let leftovers = plan.cluster.eventual_set(StoreKind::Archive).roles().collect();
        plan.apply(Change::AbandonSet(StoreKind::Archive)).unwrap();
        let own = NodeReport { leftovers, ..NodeReport::default() };
        let discards = |are_whole: [bool; 2], age: Duration| {
            let copies = first.copies_in(first.serving(StoreKind::Archive)).zip(are_whole);
            let roles = copies.map(|(copy, is_whole)| running(copy, is_whole)).collect();
            let (mut whole, mut effects) = (WholeArchives::default(), Vec::new());
            whole.hear(Instant::ZERO, WholeArchives::of(&NodeReport { roles, ..own.clone() }));
            whole.make_room(Instant::ZERO + age, (0, &plan.cluster, &own), &mut effects);
            effects.iter().any(|it| matches!(it, AgentEffect::Discard(_)))
        };
        assert!(discards([true, true], FRESH / 2));
        assert!(!discards([true, false], FRESH / 2) && !discards([true, true], FRESH));
    }
}
