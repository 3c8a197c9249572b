//! A region is restored from backups, and its hosts know it.
//!
//! While the third region is cut off, it helps another to commit folds. It is then restored from
//! before those, and meets the third while the other is cut off: together they must decide nothing.
//! If its own log had grown since the backups it must then be rebuilt. Otherwise it rejoins by itself.

use std::time::Duration;

use meridian_model::{Peer, Region};
use meridian_protocol::Trouble;
use meridian_protocol::status::Status;

use crate::disaster::{self, LOAD};
use crate::faults::{Fault, Nemesis, Scope};
use crate::fork::keep_writing;
use crate::scenario::CONVERGENCE;
use crate::tasks::Sim;
use crate::world::{World, regions_of_nodes};

/// Longer than any message is in flight.
const RESTORING: Duration = Duration::from_secs(1);
/// Time for a replica to give up on the holders that do not answer, and then for an election.
const HAZARD_WINDOW: Duration = Duration::from_secs(5);

pub(crate) async fn run(sim: &Sim) {
    let (nemesis, mut rng, cluster) = (Nemesis::new(sim), sim.rng(), &sim.plan.cluster);
    sim.world().await_within("a region to be restored", LOAD * 2 + CONVERGENCE);
    let victim = nemesis.choose_victim();
    let homes = regions_of_nodes(cluster);
    let restored = homes[victim];
    let [partner, absent] = [1, 2].map(|step| Region((restored.0 + step) % 3));
    let mut isolate = |region: Region| {
        let node = homes.iter().position(|home| *home == region).expect("a region has nodes");
        nemesis.links(Fault::Isolate(Scope::Region), node, &mut rng)
    };
    let (partners_links, absent_links) = (isolate(partner), isolate(absent));
    let peers = nemesis.peers(Scope::Region, victim);

    sim.sleep(RESTORING).await;
    sim.world().network.cut(&absent_links);
    let backups: Vec<_> = peers.iter().map(|peer| (*peer, sim.world().back_up(*peer))).collect();
    keep_writing(sim, rng.pick(&[partner, restored]), rng.millis(2_000..=3_000)).await;
    peers.iter().for_each(|peer| sim.world().crash(*peer));
    sim.world().network.cut(&partners_links);
    sim.sleep(RESTORING).await;

    sim.world().narrate(format_args!("RESTORED r{restored}"));
    for (peer, backup) in backups {
        sim.world().swap_disk(peer, backup.declared(&mut rng));
        sim.world().restart(peer);
    }
    sim.world().network.heal(&absent_links);
    keep_writing(sim, restored, HAZARD_WINDOW).await;
    sim.world().network.heal(&partners_links);

    let trouble = |world: &World, peer: &Peer| world.status(*peer).and_then(Status::trouble);
    let is_healthy = |world: &World| peers.iter().all(|peer| trouble(world, peer).is_none());
    let is_old =
        |world: &World| peers.iter().any(|it| trouble(world, it) == Some(Trouble::OldCopies));
    sim.until(|world| is_healthy(world) || is_old(world)).await;
    if is_healthy(&sim.world()) {
        sim.world().coverage.note("rollback: rejoined by itself");
    } else {
        sim.world().coverage.note("rollback: rebuilt");
        disaster::start_over(sim, victim).await;
    }
}
