//! Gives a moving hub of the only region back to its old node without the log, at an operator's word.
//!
//! A moving hub is its group's one bad disk. If a second is lost or put back meanwhile, the only region's
//! log may commit nothing, not even the change that would bring the moving one back. No other replica needs
//! this: the merger can go on without it, if need be once the other hubs have been vouched for.
//!
//! The log may only have looked stopped. If it commits a change that the recall did not know of, the
//! recall is [made again](redone) on top of that.

use meridian_model::cluster::{Amendment, Change, ChangeError, Move, RoleName, Stage, Version};
use meridian_model::{Cluster, Peer, Region, Timeline};
use meridian_protocol::ReplicaState::{Empty, Unregistered};
use meridian_protocol::rebuild::StatusSnapshot;
use meridian_protocol::status::{HubStatus, Status};

/// A hub of this region that must be recalled, if one must. Its successor is known not to count, so its move
/// cannot have ended.
pub fn stranded_replica(
    cluster: &Cluster,
    statuses: &StatusSnapshot<'_>,
    region: Region,
) -> Option<Peer> {
    let mut moves = cluster.moves().iter().filter(|it| it.role.region() == region);
    moves.find(|it| stops_the_only_merger(cluster, statuses, it)).map(|it| it.role)
}

fn stops_the_only_merger(cluster: &Cluster, statuses: &StatusSnapshot<'_>, away: &Move) -> bool {
    let is_empty = |hub| {
        let mut groups = statuses.get(&hub).into_iter().flat_map(|it| it.groups());
        groups.any(|it| it.replica_state == Empty)
    };
    let has_restarted = |hub| {
        hub_status(statuses, hub)
            .map(|it| &it.merger)
            .is_some_and(|it| it.replica_state == Unregistered && it.leader.is_none())
    };
    let mut others =
        cluster.holders(away.role.region(), RoleName::Hub).filter(|it| *it != away.role);
    cluster.regions().len() == 1
        && RoleName::from(away.role) == RoleName::Hub
        && (away.stage == Stage::Draining || (away.stage == Stage::Joining && is_empty(away.role)))
        && others.any(|hub| !statuses.contains_key(&hub) || is_empty(hub) || has_restarted(hub))
}

fn hub_status<'a>(statuses: &StatusSnapshot<'a>, hub: Peer) -> Option<&'a HubStatus> {
    if let Status::Hub(it) = statuses.get(&hub)? { Some(it) } else { None }
}

/// The result outranks whatever the merger's last leader may have left on its tape.
pub fn recall(cluster: &Cluster, expects: Version, replica: Peer) -> Result<Cluster, ChangeError> {
    let changes = vec![Change::Abandon(replica)];
    cluster.amend(&Amendment { expects, changes }, timeline_of_recall(cluster))
}

/// No leader's timeline comes between a configuration's and this.
fn timeline_of_recall(cluster: &Cluster) -> Timeline {
    Timeline(cluster.version().timeline.0.saturating_add(1))
}

pub(crate) fn could_have_made(version: Version, from: &Cluster) -> bool {
    let mut recalls = from.moves().iter().flat_map(|it| recall(from, from.version(), it.role));
    recalls.next().is_some_and(|it| it.version() == version)
}

/// If `recalled` is a recall's version that lacks a change of `logged`: what outranks both. Whoever
/// derives it gets the same. It gives back only a hub that the log may need, and leaves any other
/// replica to its steward, since the log goes on.
pub(crate) fn redone(recalled: Version, logged: &Cluster) -> Option<Cluster> {
    let expects = logged.version();
    if recalled.timeline != timeline_of_recall(logged) || recalled.includes(expects) {
        return None;
    }
    let is_needed = |it: &&Move| {
        logged.regions().len() == 1
            && RoleName::from(it.role) == RoleName::Hub
            && matches!(it.stage, Stage::Draining | Stage::Joining)
    };
    let needed = logged.moves().iter().filter(is_needed);
    let changes = needed.map(|it| Change::Abandon(it.role)).collect();
    logged.amend(&Amendment { expects, changes }, recalled.timeline).ok()
}
