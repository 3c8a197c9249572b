//! Tells, from every role's status, which groups are short of a quorum that `meridian vouch` would
//! give them, and which replicas that word may go to.

use std::collections::BTreeSet;

use meridian_model::{Cluster, Lane, Peer, Region};
use meridian_protocol::ReplicaState::{
    Empty, Registered, Restored, Superseded, Unregistered, Vouched,
};
use meridian_protocol::rebuild::StatusSnapshot;
use meridian_protocol::status::{GroupStatus, Status};
use meridian_protocol::{AdminCommand, RegionHealth};

use crate::VoterSet;

/// The restarted replicas without which their group has no quorum, and that count in full only once
/// its missing member is back, or an operator has said that their disks are intact.
pub fn awaiting_word(cluster: &Cluster, statuses: &StatusSnapshot<'_>) -> BTreeSet<Peer> {
    let in_region = |peer| statuses.get(&peer)?.groups().next();
    let in_merger = |peer| match statuses.get(&peer)? {
        Status::Hub(hub) if hub.health != RegionHealth::CutOff => Some(&hub.merger),
        _ => None,
    };
    let hubs = cluster.peers().filter(|peer| matches!(peer, Peer::Hub { .. }));
    let mut awaiting = BTreeSet::from_iter(needed(hubs, in_merger));
    for first in cluster.peers().filter(|peer| peer.lane().is_some_and(|lane| lane.0 == 0)) {
        awaiting.extend(needed(cluster.lanes().map(|lane| first.in_lane(lane)), in_region));
    }
    awaiting
}

/// The replicas that an operator's word for a region is given to: those that answer, if most of their
/// group does. A lone one may be intact only because it missed everything, and with the word it would
/// lead two old disks that were started later.
pub fn addressees_of_word(
    cluster: &Cluster,
    statuses: &StatusSnapshot<'_>,
    region: Region,
) -> Vec<Peer> {
    let is_in_majority = |peer: &Peer| {
        let answering = cluster.lanes().filter(|lane| statuses.contains_key(&peer.in_lane(*lane)));
        2 * answering.count() > cluster.lanes().len()
    };
    let replicas = statuses.keys().filter(|it| it.region() == region && it.lane().is_some());
    replicas.copied().filter(is_in_majority).collect()
}

/// Lets a group's suspended member take the place of one that is silent, empty or superseded.
#[derive(Debug)]
pub struct Waiver {
    /// **The waiver is safe only if no process that has counted as this replica still runs.** That one
    /// would miss what the others commit, and could then sponsor an old disk that has missed it too.
    pub missing: Peer,
    /// To be sent in turn, so that a sponsorship ends before the suspended member counts again.
    pub commands: Vec<(Peer, AdminCommand)>,
}

/// Those that the groups of these replicas need, besides a word for their disks.
pub fn waivers(cluster: &Cluster, statuses: &StatusSnapshot<'_>, replicas: &[Peer]) -> Vec<Waiver> {
    let waiver_for = |(first, in_merger): (Peer, bool)| {
        let members = || cluster.lanes().map(|lane| first.in_lane(lane));
        let status = |peer| statuses.get(&peer)?.groups().nth(in_merger.into());
        let (voters, others): (Vec<_>, Vec<_>) = members().partition(|peer| {
            status(*peer).is_some_and(|it| !matches!(it.replica_state, Empty | Superseded))
        });
        let is_suspended =
            |peer| voters.iter().filter_map(|it| status(*it)).any(|it| it.suspended == Some(peer));
        let [missing] = others[..] else { return None };
        let mut answers = Vec::from_iter(members().filter_map(|peer| Some((peer, status(peer)?))));
        answers.sort_by_key(|(peer, _)| is_suspended(*peer));
        let through = answers.iter().map(|(_, it)| it.last).max()?;
        let term = answers.iter().map(|(_, it)| it.term).max()?;
        let lane = missing.lane()?;
        let waive = |boot| AdminCommand::Waive { boot, missing: lane, through, term, in_merger };
        let commands = answers.iter().map(|(peer, it)| (*peer, waive(it.boot))).collect();
        voters.iter().any(|it| is_suspended(*it)).then_some(Waiver { missing, commands })
    };
    let firsts = BTreeSet::from_iter(replicas.iter().map(|it| it.in_lane(Lane(0))));
    // In a cluster of one region, the merger suspends its members too.
    let groups = firsts.into_iter().flat_map(|first| [(first, false), (first, true)]);
    groups.filter_map(waiver_for).collect()
}

fn needed<'a>(
    members: impl Iterator<Item = Peer>,
    status: impl Fn(Peer) -> Option<&'a GroupStatus>,
) -> Vec<Peer> {
    let members = Vec::from_iter(members);
    let answers = || members.iter().filter_map(|peer| status(*peer));
    let state = |peer| match status(peer).map_or(Empty, |it| it.replica_state) {
        Empty if status(peer).is_some_and(|it| it.stands_in) => Restored,
        Unregistered if answers().any(|it| it.sponsored == Some(peer)) => Vouched,
        Registered | Vouched if answers().any(|it| it.suspended == Some(peer)) => Unregistered,
        state => state,
    };
    let voters = VoterSet::of(members.iter().copied().enumerate());
    let has_quorum_without_word_for = |region: Option<Region>| {
        voters.is_quorum(|at| match state(members[at]) {
            Unregistered if Some(members[at].region()) != region => Vouched,
            state => state,
        })
    };
    let is_needed = |peer: &Peer| {
        state(*peer) == Unregistered && !has_quorum_without_word_for(Some(peer.region()))
    };
    let can_go_on = has_quorum_without_word_for(None);
    members.iter().copied().filter(|peer| can_go_on && is_needed(peer)).collect()
}
