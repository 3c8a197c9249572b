//! The operator's side of rebuilding a destroyed region: which admin commands to send, and when.
//!
//! 1. The region's empty hubs abandon its current epoch, so that nobody can bootstrap that again.
//! 2. The merger closes the epoch, and every holder truncates its copy of the log to the epoch's
//!    end.
//! 3. The region's empty replicas start the next epoch from there.
//! 4. Its stripes are bootstrapped, and **last of all its sequencer**.
//!
//! Without a sequencer a region acks nothing. So until it has one, a rebuild can be restarted with
//! nothing lost; and once it has one, it is never rebuilt. An attempt bootstraps only an epoch that
//! began after the attempt did, and only the boots that it saw before. So no epoch is bootstrapped
//! twice, which would fork its log. And no epoch is both bootstrapped and closed, however many
//! attempts run at once: each takes a majority of the hubs, and a hub does only one or the other.

use std::collections::BTreeMap;

use meridian_model::{Cluster, Epoch, Origin, Peer, Region};

use crate::planted::Bug;
use crate::status::{GroupStatus, HubStatus, Status};
use crate::{AdminCommand, BootId, RegionHealth, ReplicaState};

/// The status of every role that answered, at about one time.
pub type StatusSnapshot<'a> = BTreeMap<Peer, &'a Status>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RebuildStep {
    /// Send these commands, and poll again. Commands may be lost or repeated.
    Wait(RebuildWait, Vec<(Peer, AdminCommand)>),
    /// The region is open, in this epoch.
    Done(Epoch),
    Refuse(RebuildRefusal),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RebuildWait {
    /// An answer from one of the region's hubs or stripe replicas.
    Answer(Peer),
    /// A merger with a leader.
    Merger,
    /// The region's hubs have yet to abandon the epoch that is to be closed.
    Abandonment,
    EpochEnd,
    /// A replica has yet to start the next epoch.
    NextEpoch(Peer),
    Stripes,
    Opening,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RebuildRefusal {
    /// There is nothing to rebuild it from.
    OnlyRegion,
    /// This hub holds the region's log, and so perhaps acks that have yet to be merged.
    NotEmpty(Peer),
}

#[derive(Debug)]
struct RebuildAttempt {
    closes: Origin,
    boots: Vec<BootId>,
    /// Its stripes have been bootstrapped, and its hubs are being.
    is_opening: bool,
}

#[derive(Debug)]
pub struct Rebuild {
    region: Region,
    attempt: Option<RebuildAttempt>,
}

impl Rebuild {
    pub fn of(region: Region) -> Self {
        Self { region, attempt: None }
    }

    pub fn next(&mut self, cluster: &Cluster, statuses: &StatusSnapshot<'_>) -> RebuildStep {
        let wait = |awaited| RebuildStep::Wait(awaited, Vec::new());
        if cluster.regions().len() == 1 {
            return RebuildStep::Refuse(RebuildRefusal::OnlyRegion);
        }
        let replicas = match replicas(cluster, statuses, self.region) {
            Ok(replicas) => replicas,
            Err(silent) => return wait(RebuildWait::Answer(silent)),
        };
        let log = latest_log(statuses, self.region);
        if let Some(hub) = sequencing(&replicas, log.epoch) {
            return if log.epoch == Epoch(0) {
                RebuildStep::Refuse(RebuildRefusal::NotEmpty(hub))
            } else if is_open(statuses, &replicas, log) {
                RebuildStep::Done(log.epoch)
            } else {
                wait(RebuildWait::Opening)
            };
        }
        let boots: Vec<BootId> = replicas.iter().map(|(_, group)| group.boot).collect();
        // Its commands name the old boots. One may yet arrive, so the hubs abandon its epoch first.
        self.attempt.take_if(|attempt| attempt.boots != boots);
        let leader = merger_leader(cluster, statuses);
        if self.attempt.is_none() && leader.is_none() {
            return wait(RebuildWait::Merger);
        }
        let attempt =
            self.attempt.get_or_insert(RebuildAttempt { closes: log, boots, is_opening: false });
        if log.epoch <= attempt.closes.epoch {
            let commands = abandon(&replicas, attempt.closes.epoch);
            if !commands.is_empty() && !Bug::CloseUnabandoned.is_planted() {
                return RebuildStep::Wait(RebuildWait::Abandonment, commands);
            }
            let commands = leader.map(|leader| (leader, AdminCommand::Close(attempt.closes)));
            return RebuildStep::Wait(RebuildWait::EpochEnd, Vec::from_iter(commands));
        }
        attempt.bootstrap(&replicas)
    }
}

impl RebuildAttempt {
    fn bootstrap(&mut self, replicas: &[GroupMember<'_>]) -> RebuildStep {
        let epoch = self.closes.next().epoch;
        let has_started =
            |group: &GroupStatus| group.epoch == epoch && group.term >= epoch.first_term();
        if let Some((peer, _)) = replicas.iter().find(|(_, group)| !has_started(group)) {
            return RebuildStep::Wait(RebuildWait::NextEpoch(*peer), Vec::new());
        }
        let all = replicas.iter().zip(&self.boots);
        // One that follows a leader has missed the bootstrap. It joins once the region is folded.
        let is_unfounded = |group: &GroupStatus| {
            group.replica_state == ReplicaState::Empty && group.leader.is_none()
        };
        let empty = all.filter(|((_, group), _)| is_unfounded(group));
        let commands =
            empty.map(|((peer, _), boot)| (*peer, AdminCommand::Rebootstrap(*boot, epoch)));
        let (hubs, stripes): (Vec<_>, Vec<_>) = commands.partition(|(peer, _)| is_hub(*peer));
        if !stripes.is_empty() && !self.is_opening {
            return RebuildStep::Wait(RebuildWait::Stripes, stripes);
        }
        self.is_opening = true;
        RebuildStep::Wait(RebuildWait::Opening, hubs)
    }
}

/// Commands for the hubs that could still be bootstrapped in this epoch.
fn abandon(replicas: &[GroupMember<'_>], epoch: Epoch) -> Vec<(Peer, AdminCommand)> {
    let has_decided = |group: &GroupStatus| {
        group.epoch == epoch && (group.abandoned || group.replica_state != ReplicaState::Empty)
    };
    let undecided = replicas.iter().filter(|(peer, group)| is_hub(*peer) && !has_decided(group));
    undecided.map(|(peer, _)| (*peer, AdminCommand::Abandon(epoch))).collect()
}

/// Whether a region needs rebuilding: all its hubs are up and none holds its log, although the
/// cluster has been bootstrapped and has other regions.
pub fn looks_destroyed(cluster: &Cluster, statuses: &StatusSnapshot<'_>, region: Region) -> bool {
    let sequencer = |lane| {
        let peer = Peer::Hub { region, lane };
        Some((peer, statuses.get(&peer)?.groups().next()?))
    };
    let sequencers: Option<Vec<GroupMember<'_>>> = cluster.lanes().map(sequencer).collect();
    let epoch = latest_log(statuses, region).epoch;
    sequencers.is_some_and(|sequencers| sequencing(&sequencers, epoch).is_none())
        && hubs(statuses).any(|(peer, hub)| peer.region() != region && hub.merger.has_history())
}

/// A member of one of the region's own groups.
type GroupMember<'a> = (Peer, &'a GroupStatus);

/// Fails with a replica that did not answer.
fn replicas<'a>(
    cluster: &Cluster,
    statuses: &StatusSnapshot<'a>,
    region: Region,
) -> Result<Vec<GroupMember<'a>>, Peer> {
    let holds_log = |peer: &Peer| is_hub(*peer) || matches!(peer, Peer::Stripe { .. });
    let peers = cluster.peers().filter(|peer| peer.region() == region).filter(holds_log);
    let group = |peer| statuses.get(&peer).and_then(|status| status.groups().next());
    peers.map(|peer| Ok((peer, group(peer).ok_or(peer)?))).collect()
}

/// A hub that shows that the sequencer has run in this epoch, or could start by itself.
fn sequencing(replicas: &[GroupMember<'_>], epoch: Epoch) -> Option<Peer> {
    let hubs = || replicas.iter().filter(|(peer, _)| is_hub(*peer));
    // An empty replica may have learned a term from a message that outlived its sender.
    let is_bootstrapped =
        |group: &GroupStatus| group.epoch == epoch && group.replica_state != ReplicaState::Empty;
    let bootstrapped = || hubs().filter(|(_, group)| is_bootstrapped(group));
    // One that has restarted counts only beside all the others.
    let has_restarted = |group: &GroupStatus| group.replica_state == ReplicaState::Unregistered;
    let of_a_quorum = (bootstrapped().filter(|(_, group)| !has_restarted(group)))
        .nth(hubs().count() / 2)
        .or(bootstrapped().nth(hubs().count() - 1));
    bootstrapped().find(|(_, group)| group.has_history()).or(of_a_quorum).map(|(peer, _)| *peer)
}

fn is_open(statuses: &StatusSnapshot<'_>, replicas: &[GroupMember<'_>], log: Origin) -> bool {
    let is_led = |(_, group): &GroupMember<'_>| group.epoch == log.epoch && group.leader.is_some();
    let mut own = hubs(statuses).filter(|(peer, _)| peer.region() == log.region);
    replicas.iter().all(is_led) && own.all(|(_, hub)| hub.health == RegionHealth::Open)
}

fn latest_log(statuses: &StatusSnapshot<'_>, region: Region) -> Origin {
    let known = hubs(statuses).filter_map(|(_, hub)| hub.blocks.get(region.index()));
    known.map(|block| block.origin).max().unwrap_or(Origin::first(region))
}

/// The hub that a quorum follows. One that only claims to lead may have missed the closing of an
/// epoch, and an attempt that trusted it would take the next epoch for its own.
fn merger_leader(cluster: &Cluster, statuses: &StatusSnapshot<'_>) -> Option<Peer> {
    let votes =
        || hubs(statuses).filter(|(_, hub)| hub.merger.replica_state != ReplicaState::Empty);
    let follows = |region, leader| {
        let there = votes().filter(|(peer, _)| peer.region() == region);
        there.filter(|(_, hub)| hub.merger.leader == Some(leader)).count()
            > cluster.lanes().len() / 2
    };
    let regions = |leader| cluster.regions().filter(|region| follows(*region, leader)).count();
    votes().map(|(peer, _)| peer).find(|peer| regions(*peer) > cluster.regions().len() / 2)
}

fn hubs<'a>(statuses: &'a StatusSnapshot<'_>) -> impl Iterator<Item = (Peer, &'a HubStatus)> + 'a {
    statuses.iter().filter_map(|(peer, status)| match status {
        Status::Hub(hub) => Some((*peer, hub)),
        _ => None,
    })
}

fn is_hub(peer: Peer) -> bool {
    matches!(peer, Peer::Hub { .. })
}
