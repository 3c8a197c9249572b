//! A replica's machine is replaced, and the old one goes on running.
//!
//! Each node's address for the replica leads to one process or the other. Now and then the network
//! also splits along that line, so that each process has just enough peers for a quorum.

use std::time::Duration;

use meridian_model::Peer;
use meridian_protocol::ReplicaState;
use meridian_protocol::status::Status;

use crate::faults::{Nemesis, Scope};
use crate::operator::members_beside;
use crate::rng::SimRng;
use crate::tasks::Sim;
use crate::world::{Backup, NodeIndex, World, both_ways};

/// Time for the successor to hear from a leader, or to miss one.
const SETTLING: Duration = Duration::from_secs(2);

pub(crate) async fn run(sim: &Sim, nemesis: &Nemesis, victim: NodeIndex, span: Duration) {
    let mut rng = sim.rng();
    let replicas = sim.plan.cluster.hosted_by(victim).filter(|peer| peer.lane().is_some());
    let replicas: Vec<Peer> = replicas.filter(|peer| sim.world().status(*peer).is_some()).collect();
    let Some(peer) = (!replicas.is_empty()).then(|| rng.pick(&replicas)) else { return };
    if !nemesis.weaken(peer) {
        return;
    }
    let is_registered =
        |it: &Status| it.groups().all(|it| it.replica_state == ReplicaState::Registered);
    let had_caught_up = sim.world().status(peer).is_some_and(is_registered);
    let disk = if rng.chance(0.5) { sim.world().back_up(peer) } else { Backup::default() };
    sim.world().replace(peer, disk);
    let all = nemesis.nodes(Scope::Everything, victim);
    let end = sim.now() + span;
    // In some runs the old machine is heard before its successor has been registered.
    if rng.chance(0.3) {
        sim.world().route_to_old_machine(peer, rng.some(&all, 0.4));
        sim.sleep(rng.up_to(span / 4)).await;
        sim.world().route_to_old_machine(peer, Vec::new());
    }
    sim.sleep(rng.millis(0..=600)).await;
    while sim.now() < end {
        let old_side = old_side(nemesis, victim, &mut rng);
        let mut new_side = all.clone();
        new_side.retain(|node| *node != victim && !old_side.contains(node));
        let links = if rng.chance(0.7) { both_ways(&new_side, &old_side) } else { Vec::new() };
        sim.world().route_to_old_machine(peer, old_side);
        nemesis.cut(&links, rng.millis(500..=2_500)).await;
    }
    let last_status = sim.world().stop_old_machine(peer);
    await_successor(sim, peer, &last_status, had_caught_up).await;
    nemesis.await_recovery(peer).await;
}

/// The successor must catch up with no help. But an old machine that had yet to catch up was a
/// second bad disk, and may have been registered last. If the successor says so, it is restarted.
async fn await_successor(sim: &Sim, peer: Peer, old: &Status, had_caught_up: bool) {
    let mut members = members_beside(&sim.plan.cluster, peer);
    members.retain(|other| *other != peer);
    let is_superseded = |world: &World| {
        let mut groups = world.status(peer).into_iter().flat_map(Status::groups);
        !had_caught_up && groups.any(|group| group.replica_state == ReplicaState::Superseded)
    };
    sim.sleep(SETTLING).await;
    sim.until(|world| is_caught_up(world, peer, old, &members) || is_superseded(world)).await;
    let mut world = sim.world();
    if is_superseded(&world) {
        world.coverage.note("operator: restarted a successor");
        world.crash(peer);
        world.restart(peer);
    }
}

/// Whether the successor has committed all that the old machine had, or else all that its group has.
fn is_caught_up(world: &World, successor: Peer, old: &Status, members: &[Peer]) -> bool {
    let Some(new) = world.status(successor) else { return false };
    new.groups().zip(old.groups()).enumerate().all(|(nth, (new, old))| {
        // A hub's first group is its own region's, and its second is the merger.
        let members = members.iter().filter(|it| nth > 0 || it.region() == successor.region());
        let last = |it: &Peer| Some(world.status(*it)?.groups().nth(nth)?.last);
        let furthest = members.map(|it| last(it).unwrap_or(old.last)).max().unwrap_or(old.last);
        let has_all = new.committed >= old.last.min(furthest);
        new.replica_state == ReplicaState::Registered && new.leader.is_some() && has_all
    })
}

/// Another member of the victim's group, and perhaps a second region, which the merger would need as well.
fn old_side(nemesis: &Nemesis, victim: NodeIndex, rng: &mut SimRng) -> Vec<NodeIndex> {
    let home = nemesis.nodes(Scope::Region, victim);
    let other = rng.pick(&nemesis.nodes(Scope::Everything, victim));
    let mut side = vec![rng.pick(&nemesis.group_members(victim))];
    if !home.contains(&other) {
        side.extend(nemesis.nodes(Scope::Region, other));
    }
    side
}
