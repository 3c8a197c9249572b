//! A region comes back from snapshots of its disks, and nobody tells it.
//!
//! Some region may be cut off from before the snapshots, and another may be away when it returns.
//! It must give no wrong answer meanwhile. It then rejoins by itself if the others have no more of
//! its log than it has, and is otherwise rebuilt. Clients keep their bookmarks throughout, and
//! those for lost acks must be refused. In some runs it has merely lost power, and must rejoin.

use std::time::Duration;

use meridian_model::cluster::RoleName;
use meridian_model::{Peer, Region};
use meridian_protocol::Trouble;
use meridian_protocol::status::Status;

use crate::clients;
use crate::disaster::{self, LOAD};
use crate::faults::{Fault, Nemesis, Scope};
use crate::fork::keep_writing;
use crate::plan::{Scenario, SimPlan};
use crate::rng::SimRng;
use crate::scenario::{CONVERGENCE, vouch};
use crate::tasks::{Sim, TaskHandle};
use crate::world::{Backup, Link, NodeIndex, STRAGGLE, World, regions_of_nodes};

/// Shorter than a straggler is in flight, so that messages from the lost branch reach the new boots.
const RESTORING: Duration = Duration::from_secs(1);
const DEPOSING: Duration = Duration::from_millis(500);

/// In what order the snapshots are taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Skew {
    Any,
    /// During a cut, so the stripes are left with writes that follow blocks which nobody has.
    HubsFirst,
}

pub(crate) fn draw_skewed(rng: &mut SimRng) -> SimPlan {
    SimPlan::draw_snapshots(rng).with_scenario(Scenario::Snapshots(Skew::HubsFirst))
}

pub(crate) async fn run(sim: &Sim, skew: Skew) -> Vec<TaskHandle> {
    let (nemesis, mut rng, cluster) = (Nemesis::new(sim), sim.rng(), &sim.plan.cluster);
    sim.world().await_within("a region to be restored", LOAD * 2 + CONVERGENCE);
    let victim = nemesis.choose_victim();
    let restored = regions_of_nodes(cluster)[victim];
    let mut others = [1, 2].map(|step| Region((restored.0 + step) % 3));
    others.rotate_left(rng.below(2));
    let [partner, third] = others;
    let mut peers = nemesis.peers(Scope::Region, victim);
    if rng.chance(0.2) {
        peers.retain(|peer| !matches!(peer, Peer::Gateway { .. }));
    }

    // With no clients of its own its log stands still, and only its votes are old.
    let is_idle = skew == Skew::Any && rng.chance(0.25);
    let start_clients = || clients::start(sim, sim.now() + LOAD + STRAGGLE);
    let early_clients = (!is_idle).then(start_clients);
    sim.sleep(rng.millis(500..=1_500)).await;
    let isolated = if is_idle {
        Some(third)
    } else if skew == Skew::HubsFirst {
        Some(restored)
    } else {
        rng.pick(&[Some(restored), Some(restored), Some(third), None])
    };
    let isolated = cut_off(sim, isolated, &mut rng);
    sim.sleep(rng.millis(0..=1_000)).await;
    let snapshots = match skew {
        Skew::Any => take_snapshots(sim, victim, &mut rng).await,
        Skew::HubsFirst => take_hubs_first(sim, victim, &mut rng).await,
    };
    if rng.chance(0.3) {
        nemesis.inject(rng.pick(&[Fault::Resign, Fault::CutRoles]), victim, DEPOSING);
    }
    keep_writing(sim, if is_idle { partner } else { restored }, rng.millis(0..=2_000)).await;
    peers.iter().for_each(|peer| sim.world().crash(*peer));
    sim.sleep(RESTORING).await;

    let is_restored = rng.chance(0.85);
    if is_restored {
        let mut world = sim.world();
        world.narrate(format_args!("RESTORED r{restored}"));
        let is_declared = rng.chance(0.15);
        for (peer, disk) in snapshots.into_iter().filter(|(peer, _)| peers.contains(peer)) {
            world.swap_disk(peer, if is_declared { disk.declared(&mut rng) } else { disk });
        }
        world.restored(restored);
    }
    let away = rng.pick(&[Some(partner), Some(partner), Some(third), Some(restored), None]);
    let away = cut_off(sim, away, &mut rng);
    sim.world().network.heal(&isolated);
    peers.iter().for_each(|peer| sim.world().restart(*peer));
    let tasks = early_clients.unwrap_or_else(start_clients);
    keep_writing(sim, restored, rng.millis(0..=2_000)).await;
    if !is_restored && rng.chance(0.5) {
        sim.world().coverage.note("snapshots: a power cut was vouched for");
        vouch(sim, restored);
    } else if rng.chance(0.3) {
        peers.iter().for_each(|peer| sim.world().crash(*peer));
        peers.iter().for_each(|peer| sim.world().restart(*peer));
    }
    keep_writing(sim, restored, rng.millis(0..=4_000)).await;
    sim.world().network.heal(&away);

    let trouble = |world: &World, peer: &Peer| world.status(*peer).and_then(Status::trouble);
    let is_healthy = |world: &World| peers.iter().all(|peer| trouble(world, peer).is_none());
    let is_old = |world: &World| {
        let is_shown = |trouble| has_group_that_is(trouble, world, &peers);
        is_restored && (is_shown(Trouble::OldCopies) || is_shown(Trouble::Orphaned))
    };
    sim.until(|world| is_healthy(world) || is_old(world)).await;
    if is_healthy(&sim.world()) {
        let mut world = sim.world();
        let has_lost = world.oracle.lost_acks() > 0;
        world.coverage.note("snapshots: rejoined by itself");
        world.coverage.add("snapshots: rejoined without some acks", has_lost.into());
        world.await_within("the clients to finish", LOAD + CONVERGENCE);
    } else {
        let is_orphaned = has_group_that_is(Trouble::Orphaned, &sim.world(), &peers);
        sim.world().coverage.add("snapshots: a write followed a lost block", is_orphaned.into());
        sim.world().coverage.note("snapshots: rebuilt");
        disaster::start_over(sim, victim).await;
    }
    tasks
}

fn cut_off(sim: &Sim, region: Option<Region>, rng: &mut SimRng) -> Vec<Link> {
    let homes = regions_of_nodes(&sim.plan.cluster);
    let node = homes.iter().position(|home| Some(*home) == region);
    let links = node.map(|node| Nemesis::new(sim).links(Fault::Isolate(Scope::Region), node, rng));
    let links = links.unwrap_or_default();
    sim.world().network.cut(&links);
    links
}

/// Those of different machines are often not of one moment.
async fn take_snapshots(sim: &Sim, victim: NodeIndex, rng: &mut SimRng) -> Vec<(Peer, Backup)> {
    let (nemesis, mut snapshots) = (Nemesis::new(sim), Vec::new());
    let gap = Duration::from_millis(rng.pick(&[0, 0, 5, 100]));
    let mut nodes = nemesis.nodes(Scope::Region, victim);
    while !nodes.is_empty() {
        snapshots.extend(nemesis.copy_disks(nodes.swap_remove(rng.below(nodes.len())), true));
        sim.sleep(rng.up_to(gap)).await;
    }
    snapshots
}

async fn take_hubs_first(sim: &Sim, victim: NodeIndex, rng: &mut SimRng) -> Vec<(Peer, Backup)> {
    let (hubs, mut others): (Vec<Peer>, Vec<Peer>) = Nemesis::new(sim)
        .peers(Scope::Region, victim)
        .into_iter()
        .partition(|peer| matches!(peer, Peer::Hub { .. }));
    let back_up = |peer: Peer| (peer, sim.world().back_up(peer));
    clients::write_in_turn(sim, hubs[0].region(), sim.now() + Duration::from_millis(500));
    sim.sleep(rng.millis(0..=200)).await;
    let mut snapshots = Vec::from_iter(hubs.into_iter().map(back_up));
    let gap = Duration::from_millis(rng.pick(&[5, 20, 100]));
    while !others.is_empty() {
        let next = others.swap_remove(rng.below(others.len()));
        if matches!(next, Peer::Stripe { .. }) {
            sim.sleep(rng.up_to(gap)).await;
        }
        snapshots.push(back_up(next));
    }
    snapshots
}

/// Whether every replica of some group has this trouble, for which `status` says to rebuild the region.
fn has_group_that_is(trouble: Trouble, world: &World, peers: &[Peer]) -> bool {
    let is_old = |it: &Peer| world.status(*it).and_then(Status::trouble) == Some(trouble);
    let group = |of: Peer| peers.iter().filter(move |it| RoleName::from(**it) == of.into());
    peers.iter().any(|peer| group(*peer).all(is_old))
}
