//! A region is restored from backups while it is cut off, and an operator wrongly vouches for it.
//! It takes writes, and then rejoins.
//!
//! No promise covers that, and nothing can stop it from forking its log. But the fork must stay in that
//! region, the other regions must go on, and `status` must say what to do.

use std::time::Duration;

use meridian_model::{Peer, Region};
use meridian_protocol::Trouble;
use meridian_protocol::status::Status;

use crate::clients::{self, SimClient, probe};
use crate::disaster::{self, LOAD};
use crate::faults::{Fault, Nemesis, Scope};
use crate::scenario::{CONVERGENCE, vouch};
use crate::tasks::{Sim, TaskHandle};
use crate::world::regions_of_nodes;

/// Longer than any message is in flight, so the region starts with nothing from the others.
const RESTORING: Duration = Duration::from_secs(1);
/// Longer than a replica waits for the holders that do not answer.
const REJOINING: Duration = Duration::from_secs(3);

/// Which disks are old. Backups of different machines are not taken at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum OldDisks {
    All,
    Hubs,
    Stripes,
    /// And the hubs were down meanwhile, so no block names what the stripes have lost.
    UnsealedStripes,
}

pub(crate) async fn run(sim: &Sim) -> Vec<TaskHandle> {
    let (nemesis, mut rng, cluster) = (Nemesis::new(sim), sim.rng(), &sim.plan.cluster);
    let end = sim.now() + LOAD;
    let mut tasks = clients::start(sim, end);
    sim.world().await_within("a region to be rebuilt", LOAD * 2 + CONVERGENCE);
    let victim = nemesis.choose_victim();
    let (region, peers) = (regions_of_nodes(cluster)[victim], nemesis.peers(Scope::Region, victim));
    let spared = cluster.regions().filter(|other| *other != region);
    tasks.extend(spared.map(|at| sim.spawn(probe::final_answers(sim.clone(), at, end, true))));
    let old = rng.pick(&[
        OldDisks::All,
        OldDisks::All,
        OldDisks::Hubs,
        OldDisks::Stripes,
        OldDisks::UnsealedStripes,
    ]);
    let is_hub = |peer: &Peer| matches!(peer, Peer::Hub { .. });
    let is_old = |peer: &&Peer| old == OldDisks::All || is_hub(peer) == (old == OldDisks::Hubs);

    sim.sleep(rng.millis(300..=1_500)).await;
    let backup = |peer: &Peer| (*peer, sim.world().back_up(*peer));
    let backups: Vec<_> = peers.iter().filter(is_old).map(backup).collect();
    let (early, late): (Vec<Peer>, Vec<Peer>) =
        peers.iter().partition(|peer| is_hub(peer) && old == OldDisks::UnsealedStripes);
    early.iter().for_each(|peer| sim.world().crash(*peer));
    keep_writing(sim, region, rng.millis(300..=1_500)).await;
    late.iter().for_each(|peer| sim.world().crash(*peer));
    let links = nemesis.links(Fault::Isolate(Scope::Region), victim, &mut rng);
    sim.world().network.cut(&links);
    sim.sleep(RESTORING).await;

    {
        let mut world = sim.world();
        world.narrate(format_args!("RESTORED {old:?} of r{region}, which is cut off"));
        backups.into_iter().for_each(|(peer, backup)| world.swap_disk(peer, backup));
        world.allow_fork(region);
        peers.iter().for_each(|peer| world.restart(*peer));
    }
    vouch(sim, region);
    keep_writing(sim, region, rng.millis(1_000..=5_000)).await;
    if rng.chance(0.3) {
        // Its disks now look like good ones that are merely ahead.
        peers.iter().for_each(|peer| sim.world().crash(*peer));
        peers.iter().for_each(|peer| sim.world().restart(*peer));
    }
    sim.world().network.heal(&links);
    keep_writing(sim, region, REJOINING).await;

    let trouble = |peer: &Peer| sim.world().status(*peer).and_then(Status::trouble);
    let worst = peers.iter().filter_map(trouble).min();
    let ending = match (worst, sim.world().oracle.has_forked()) {
        (Some(Trouble::Forked), true) => "fork: found by comparing",
        (Some(Trouble::OldCopies), true) => "fork: found by its length",
        (Some(Trouble::OldCopies), false) => "fork: prevented",
        ending => panic!("r{region} has old disks, and ends with {ending:?}"),
    };
    sim.world().coverage.note(ending);
    disaster::start_over(sim, victim).await;
    tasks
}

/// Whatever the plan's clients do, each branch of the log must grow.
pub(crate) async fn keep_writing(sim: &Sim, region: Region, span: Duration) {
    let (mut writer, end) = (SimClient::new(sim, region, "writer"), sim.now() + span);
    while sim.now() < end {
        writer.fire_write(Duration::ZERO);
        sim.sleep(Duration::from_millis(20)).await;
    }
}
