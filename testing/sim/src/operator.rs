//! The operator who attends every drawn run, and acts only where promise 19 lets a group wait.
//!
//! That is a group that `status` says is waiting though all its members are up, one of which really
//! has been given an empty or an old disk. A group with a member down must wait for that member, and
//! one that refuses an intact disk has a bug. Each act is counted, under `operator:`.

use std::collections::BTreeSet;
use std::time::Duration;

use meridian_model::{Cluster, Peer};
use meridian_protocol::AdminCommand;
use meridian_protocol::ReplicaState::{Empty, Superseded};
use meridian_protocol::rebuild::{StatusSnapshot, looks_destroyed};
use meridian_protocol::status::Status;
use meridian_replication::{awaiting_word, waivers};

use crate::scenario::command;
use crate::tasks::Sim;
use crate::world::World;

/// A wait is acted on when it is seen twice, this far apart.
const ROUNDS: Duration = Duration::from_secs(2);

pub(crate) async fn attend(sim: Sim) {
    let mut seen = BTreeSet::new();
    loop {
        sim.sleep(ROUNDS).await;
        let waiting = excused(&sim, &sim.world());
        let lasting = Vec::from_iter(waiting.intersection(&seen).copied());
        if !lasting.is_empty() {
            sim.world().narrate(format_args!("the operator vouches for {lasting:?}"));
            sim.world().coverage.note("operator: vouched beside a bad disk");
            give_word(&sim, &lasting);
        }
        seen = waiting;
    }
}

/// Those that have suspended any of these replicas must be told too.
pub(crate) fn give_word(sim: &Sim, replicas: &[Peer]) {
    let has_suspended_one = |status: &Status| {
        status.groups().any(|it| it.suspended.is_some_and(|it| replicas.contains(&it)))
    };
    let world = sim.world();
    let others = statuses(sim, &world).into_iter().filter(|(peer, status)| {
        has_suspended_one(status) && !replicas.contains(peer) && !world.was_put_back(*peer)
    });
    let told = Vec::from_iter(replicas.iter().copied().chain(others.map(|(peer, _)| peer)));
    drop(world);
    vouch_for(sim, &told);
}

/// What `meridian vouch` sends, for an operator who names as stopped every replica that is.
pub(crate) fn vouch_for(sim: &Sim, replicas: &[Peer]) {
    let waivers = waivers(&sim.plan.cluster, &statuses(sim, &sim.world()), replicas);
    command(sim, replicas.iter().copied(), AdminCommand::Vouch);
    for (peer, waiver) in waivers.into_iter().flat_map(|it| it.commands) {
        sim.world().send_admin(peer, waiver);
    }
}

/// The replicas that wait for a word which would be true, and which the promises let them need.
fn excused(sim: &Sim, world: &World) -> BTreeSet<Peer> {
    let (cluster, statuses) = (&sim.plan.cluster, statuses(sim, world));
    let is_refused = |peer: &Peer| {
        statuses[peer].groups().any(|it| matches!(it.replica_state, Empty | Superseded))
    };
    let is_wronged = |peer: &Peer| {
        let looks_empty = statuses[peer].groups().any(|it| it.replica_state == Empty);
        (is_refused(peer) && world.has_own_disk(*peer))
            || (looks_empty && world.was_overtaken(*peer))
    };
    let has_bad_disk = |peer: &Peer| is_refused(peer) && !is_wronged(peer);
    let is_excused = |peer: &Peer| {
        let members = members_beside(cluster, *peer);
        members.iter().all(|it| statuses.contains_key(it))
            && members.iter().any(has_bad_disk)
            // A bad disk among the hubs abroad excuses no refusal of an intact one at home.
            && !members.iter().any(|it| it.region() == peer.region() && is_wronged(it))
            && !world.was_put_back(*peer)
            && !looks_destroyed(cluster, &statuses, peer.region())
    };
    awaiting_word(cluster, &statuses).into_iter().filter(is_excused).collect()
}

/// The members of a replica's groups, itself included. For a hub, those are all the merger's.
pub(crate) fn members_beside(cluster: &Cluster, replica: Peer) -> Vec<Peer> {
    let is_member = |other: &Peer| match (replica, *other) {
        (Peer::Hub { .. }, Peer::Hub { .. }) => true,
        _ => other.lane().is_some_and(|lane| replica.in_lane(lane) == *other),
    };
    cluster.peers().filter(is_member).collect()
}

pub(crate) fn statuses<'a>(sim: &Sim, world: &'a World) -> StatusSnapshot<'a> {
    sim.plan.cluster.peers().filter_map(|peer| Some((peer, world.status(peer)?))).collect()
}
