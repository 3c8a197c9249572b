//! Gives a moving hub back to its old node without the log, at an operator's word.
//!
//! In a cluster of one region, the merger is just three hubs. If one is lost or put back while another
//! is moving, nothing may commit, not even the change that would bring the moving one back.

use meridian_model::cluster::{Amendment, Change, ChangeError, RoleName, Stage, Version};
use meridian_model::{Cluster, Peer, Timeline};
use meridian_protocol::ReplicaState;
use meridian_protocol::rebuild::StatusSnapshot;
use meridian_protocol::status::Status;

use crate::RoleReport;

/// The hub that must be recalled, if one must. Its successor is known not to count, so its move
/// cannot have ended.
pub fn stranded_hub(cluster: &Cluster, statuses: &StatusSnapshot<'_>) -> Option<Peer> {
    let is_empty = |hub| statuses.get(&hub).is_some_and(|it| RoleReport::of(hub, it).is_empty);
    let mut hubs = cluster.moves().iter().filter(|it| RoleName::from(it.role) == RoleName::Hub);
    let away = hubs.find(|it| {
        it.stage == Stage::Draining || (it.stage == Stage::Joining && is_empty(it.role))
    })?;
    let mut others =
        cluster.holders(away.role.region(), RoleName::Hub).filter(|it| *it != away.role);
    let has_restarted = |hub| {
        matches!(statuses.get(&hub), Some(Status::Hub(it))
            if it.merger.replica_state == ReplicaState::Unregistered && it.merger.leader.is_none())
    };
    (cluster.regions().len() == 1
        && others.any(|hub| !statuses.contains_key(&hub) || is_empty(hub) || has_restarted(hub)))
    .then_some(away.role)
}

/// The result outranks whatever the merger's last leader may have left on its tape.
pub fn recall(cluster: &Cluster, expects: Version, hub: Peer) -> Result<Cluster, ChangeError> {
    let later = Timeline(cluster.version().timeline.0.saturating_add(1));
    cluster.amend(&Amendment { expects, changes: vec![Change::Abandon(hub)] }, later)
}
