//! The one place that answers "where is this role now". It is replaced whole at each configuration.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashMap;
use meridian_model::{Cluster, Peer};

use super::date::HeardDates;
use crate::executors::Executor;
use crate::folder::stamps::RoleOwner;
use crate::inbox::{Inbox, Inboxes};

pub(crate) struct NodeLayout {
    pub(crate) cluster: Arc<Cluster>,
    /// Of this node's roles.
    pub(crate) inboxes: Inboxes,
    pub(super) dates: HeardDates,
    /// Every role that runs, with its node. Each message is looked up here.
    places: HashMap<Peer, (usize, Executor)>,
}

impl NodeLayout {
    /// A role that ran here `before` keeps its inbox and its thread. Other nodes may take it to be
    /// on another thread, which costs only a wake-up. A shard's number that a lost branch of the log
    /// gave to another set is a new role.
    pub(crate) fn new(
        cluster: Arc<Cluster>,
        me: usize,
        inbox_bytes: usize,
        before: Option<&Self>,
    ) -> Self {
        let locate = |(peer, executor)| Some((peer, (cluster.host(peer)?, executor)));
        let mut places =
            HashMap::from_iter(Executor::plan(&cluster).into_iter().filter_map(locate));
        let mut inboxes = Inboxes::new();
        for role in cluster.hosted_by(me) {
            let before = before
                .filter(|it| RoleOwner::of(&it.cluster, role) == RoleOwner::of(&cluster, role));
            let kept = before.and_then(|it| it.inboxes.get(&role).zip(it.locate(role)));
            places.extend(kept.map(|(_, place)| (role, place)));
            let inbox = kept.map_or_else(|| Inbox::new(inbox_bytes).into(), |it| Arc::clone(it.0));
            inboxes.insert(role, inbox);
        }
        Self { dates: HeardDates::new(cluster.nodes().len()), cluster, inboxes, places }
    }

    /// The node and the executor of a role, if the role runs anywhere.
    pub(crate) fn locate(&self, peer: Peer) -> Option<(usize, Executor)> {
        self.places.get(&peer).copied()
    }

    /// The main one carries the node's own messages, whatever its roles.
    pub(super) fn executors(&self, node: usize) -> BTreeSet<Executor> {
        let of_roles = self.cluster.hosted_by(node).filter_map(|role| Some(self.locate(role)?.1));
        of_roles.chain([Executor::MAIN]).collect()
    }

    /// How many connections `host` may have open to `me`: one for each link, and as many again
    /// that it has abandoned.
    pub(crate) fn most_connections(&self, me: usize, host: usize) -> usize {
        2 * 2 * self.executors(host).len() * self.executors(me).len()
    }
}
