//! What a node tells its region's stewards about itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meridian_model::cluster::{RoleName, Version};
use meridian_model::{FoldNumber, Index, LogHistory, LogPoint, Peer, Position, Timeline};
use meridian_protocol::status::{LogCheck, LoggedConfiguration, StateDigest, Status};
use meridian_protocol::{RegionHealth, ReplicaState};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    /// It had saved this version, and stopped the roles that it has lost, before it asked the rest.
    pub version: Version,
    /// See [`Agent::is_confirmed`](crate::Agent::is_confirmed).
    #[serde(default)]
    pub is_unconfirmed: bool,
    /// Those that answered.
    pub roles: Vec<RoleReport>,
    /// The folders of roles that it does not run.
    pub leftovers: BTreeSet<RoleName>,
    /// How far the stores among those had saved the log, if that can be read.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub leftover_points: BTreeMap<RoleName, LogPoint>,
    pub disk: Option<DiskUse>,
    /// Those that its certificate has, if that is known.
    pub balancer_names: Option<BTreeSet<String>>,
    /// From a hub's node: the nodes that do not answer it, and for how long they have not.
    pub silences: BTreeMap<usize, Duration>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUse {
    /// What it can take before it is low on space.
    pub spare_bytes: u64,
    pub folders: BTreeMap<RoleName, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleReport {
    pub peer: Peer,
    /// See [`Status::is_refilled`].
    pub is_refilled: bool,
    /// See [`StoreStatus::continues_in_log`](meridian_protocol::status::StoreStatus::continues_in_log).
    #[serde(default)]
    pub continues_in_log: bool,
    /// It holds what its log does not, which may be the only copy of acked writes.
    #[serde(default)]
    pub is_diverged: bool,
    /// It is a replica that has yet to join its group.
    pub is_empty: bool,
    /// It is superseded, or is empty and does not stand in.
    pub lacks_a_vote: bool,
    /// It is a hub that takes no part in the global log, and so learns of no configuration there.
    pub is_isolated: bool,
    /// It is a hub that has caught up with the global log since it started. This stays on its node.
    #[serde(skip)]
    pub is_registered: bool,
    /// A hub's. This stays on its node too.
    #[serde(skip)]
    pub logged: Option<LoggedConfiguration>,
    /// And so does this.
    #[serde(skip)]
    pub history: Option<Arc<LogHistory>>,
    /// Its region's own group first.
    pub groups: Vec<GroupReport>,
    /// How far it has certified, fed or applied the global log.
    pub reached: FoldNumber,
    /// The same, but a store counts only what it has saved.
    pub kept: FoldNumber,
    /// See [`StoreStatus::unread_for`](meridian_protocol::status::StoreStatus::unread_for).
    pub unread_for: Option<Duration>,
    /// How far a store has applied the log.
    #[serde(default, skip_serializing_if = "Position::is_zero")]
    pub position: Position,
    /// See [`NodeMessage::DigestState`](crate::NodeMessage::DigestState).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub state_digest: Option<(Position, StateDigest)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupReport {
    pub leads: bool,
    pub committed: Index,
    pub last: Index,
}

impl RoleReport {
    pub fn of(peer: Peer, status: &Status) -> Self {
        let groups = status.groups().map(|group| GroupReport {
            leads: group.leader == Some(peer),
            committed: group.committed,
            last: group.last,
        });
        let reached = status.mark().unwrap_or_default().fold;
        let hub = if let Status::Hub(hub) = status { Some(hub) } else { None };
        let store = if let Status::Store(store) = status { Some(store) } else { None };
        Self {
            peer,
            is_refilled: status.is_refilled(),
            continues_in_log: matches!(status, Status::Store(it) if it.continues_in_log),
            is_diverged: status.log_check() == LogCheck::Diverged,
            is_empty: status.groups().any(|group| group.replica_state == ReplicaState::Empty),
            lacks_a_vote: status.groups().any(|it| {
                matches!(it.replica_state, ReplicaState::Empty | ReplicaState::Superseded)
                    && !it.stands_in
            }),
            is_isolated: hub.is_some_and(|it| it.health >= RegionHealth::CutOff),
            is_registered: hub
                .is_some_and(|it| it.merger.replica_state == ReplicaState::Registered),
            logged: hub.map(|it| it.logged),
            history: hub.map(|it| Arc::clone(&it.history)),
            groups: groups.collect(),
            reached,
            kept: store.map_or(reached, |it| it.saved.fold),
            unread_for: store.and_then(|it| it.unread_for),
            position: store.map_or(Position::ZERO, |it| it.applied.position),
            state_digest: store.and_then(|it| it.state_digest),
        }
    }

    /// One that a hub's log had come to by the end of its history, which lists none that has no entry.
    pub(crate) fn certified_timeline(&self) -> Option<Timeline> {
        let committed = FoldNumber::from(self.groups.get(1)?.committed);
        Some(self.logged.filter(|_| self.reached >= committed)?.timeline)
    }

    /// The last fold that it knows of, committed or not.
    pub(crate) fn last_fold(&self) -> FoldNumber {
        self.groups.get(1).map_or(self.reached, |merger| self.reached.max(merger.last.into()))
    }
}

impl NodeReport {
    pub(crate) fn role(&self, peer: Peer) -> Option<&RoleReport> {
        self.roles.iter().find(|role| role.peer == peer)
    }
}
