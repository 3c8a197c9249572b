//! The one place that answers "where is this role now". It is replaced whole at each configuration.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashMap;
use meridian_model::{Cluster, Peer};

use super::date::HeardDates;
use crate::executors::Executor;
use crate::executors::placement::Placement;
use crate::folder::stamps::RoleOwner;
use crate::inbox::{Inbox, Inboxes};

pub(crate) struct NodeLayout {
    pub(crate) cluster: Arc<Cluster>,
    /// Of this node's roles.
    pub(crate) inboxes: Inboxes,
    pub(super) dates: HeardDates,
    /// Every role that runs, with its node. Each message is looked up here.
    places: HashMap<Peer, Placement>,
}

impl NodeLayout {
    /// A role that ran here `before` keeps its inbox. A shard's number that a lost branch of the log
    /// gave to another set is a new role.
    pub(crate) fn new(
        cluster: Arc<Cluster>,
        me: usize,
        inbox_bytes: usize,
        before: Option<&Self>,
    ) -> Self {
        let places = HashMap::from_iter(Placement::of_all(&cluster));
        for (peer, place) in &places {
            let earlier = before.and_then(|it| it.placement(*peer));
            place.set_apart(earlier.is_some_and(Placement::is_apart));
        }
        let mut inboxes = Inboxes::new();
        for role in cluster.hosted_by(me) {
            let before = before
                .filter(|it| RoleOwner::of(&it.cluster, role) == RoleOwner::of(&cluster, role));
            let kept = before.and_then(|it| it.inboxes.get(&role));
            let inbox = kept.map_or_else(|| Inbox::new(inbox_bytes).into(), Arc::clone);
            inboxes.insert(role, inbox);
        }
        Self { dates: HeardDates::new(cluster.nodes().len()), cluster, inboxes, places }
    }

    /// `None` unless the role runs somewhere.
    pub(crate) fn placement(&self, peer: Peer) -> Option<&Placement> {
        self.places.get(&peer)
    }

    pub(crate) fn local_placements(&self) -> impl Iterator<Item = &Placement> {
        self.inboxes.keys().filter_map(|role| self.placement(*role))
    }

    /// The node of a role, and the executor there that carries its messages.
    pub(super) fn locate(&self, peer: Peer) -> Option<(usize, Executor)> {
        self.placement(peer).map(|it| (it.host, it.link_end()))
    }

    /// All that a node may use. The main one carries the node's own messages, whatever its roles.
    pub(super) fn executors(&self, node: usize) -> BTreeSet<Executor> {
        let places = self.cluster.hosted_by(node).filter_map(|role| self.placement(role));
        places.flat_map(Placement::executors).chain([Executor::MAIN]).collect()
    }

    /// How many connections `host` may have open to `me`: one for each link, and as many again
    /// that it has abandoned.
    pub(crate) fn most_connections(&self, me: usize, host: usize) -> usize {
        2 * 2 * self.executors(host).len() * self.executors(me).len()
    }
}
