//! One operator takes nodes to the next build and back at random, while another, who does not
//! know that, tries to finish the upgrade. The [world](crate::world) checks that no old build meets
//! anything in a new format.

use std::time::Duration;

use meridian_model::Edition;
use meridian_model::cluster::Amendment;
use meridian_steward::{Upgrade, UpgradeStep};

use crate::tasks::Sim;

/// Afterwards nodes only go forward.
const DITHERING: Duration = Duration::from_secs(14);

pub(crate) async fn run(sim: Sim) {
    let (mut rng, old) = (sim.rng(), sim.world().cluster().editions().written);
    let new = old.next().max(Edition::NEWEST);
    let (until, finisher) = (sim.now() + DITHERING, sim.spawn(finish(sim.clone(), new)));
    while !finisher.has_ended() {
        let cluster = sim.world().cluster();
        let outdated = sim.world().nodes_built_before(new);
        if !outdated.is_empty() {
            sim.world().install(rng.pick(&outdated), new);
        } else if sim.now() < until && cluster.editions().written == old && rng.chance(0.5) {
            sim.world().install(rng.pick(&Vec::from_iter(cluster.present_nodes())), old);
            sim.world().coverage.note("upgrade: node rolled back");
            sim.sleep(rng.millis(0..=2_000)).await;
        }
        sim.sleep(rng.millis(0..=500)).await;
    }
    sim.world().coverage.note("upgrade: finished");
    let outdated = sim.world().nodes_built_before(new);
    outdated.into_iter().for_each(|node| sim.world().install(node, new));
}

/// As `meridian upgrade finish` does, run again whenever it is refused.
async fn finish(sim: Sim, edition: Edition) {
    let mut rng = sim.rng();
    while sim.world().cluster().editions().written < edition {
        let cluster = sim.world().cluster();
        let step = Upgrade::of(&cluster, |node| sim.world().editions(node)).next_step();
        sim.sleep(rng.millis(50..=500)).await;
        if let UpgradeStep::Make(change) = step {
            let via = rng.pick(&Vec::from_iter(cluster.present_nodes()));
            sim.world()
                .propose(via, &Amendment { expects: cluster.version(), changes: vec![change] });
        }
    }
}
