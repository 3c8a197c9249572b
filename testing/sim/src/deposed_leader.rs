//! The merger's leader is deposed while its certifiers are asking about folds that will never
//! commit.
//!
//! Its region is cut off, and goes on folding its own traffic, so its screens fill with speculative writes. The
//! cut ends just as the successor's first folds are on their way: any later, and the region would
//! copy their verdict batches instead of certifying them. Plain writes come only to the losing side, so
//! the competing folds often have the same (empty) runs, and yet end at different positions.

use std::time::Duration;

use meridian_model::{Peer, Region};
use meridian_protocol::status::Status;

use crate::clients::SimClient;
use crate::faults::{Fault, Nemesis, Scope};
use crate::tasks::Sim;
use crate::world::World;

/// Other faults may keep a successor from being elected at all.
const LONGEST: Duration = Duration::from_secs(2);

pub(crate) async fn run(sim: &Sim, nemesis: &Nemesis) {
    let (cluster, mut rng) = (&sim.plan.cluster, sim.rng());
    let Some((term, deposed)) = leader(sim, &sim.world()) else { return };
    let (Some(node), home) = (cluster.host(deposed), deposed.region()) else { return };
    let links = nemesis.links(Fault::Isolate(Scope::Region), node, &mut rng);
    let client = |region: Region| (region, SimClient::new(sim, region, "partisan"));
    let mut clients: Vec<_> = cluster.regions().map(client).collect();
    let writes_from = sim.now() + rng.millis(0..=200);
    let (mut end, aftermath) = (sim.now() + LONGEST, rng.millis(0..=150));

    sim.world().network.cut(&links);
    while sim.now() < end {
        for (region, client) in &mut clients {
            client.fire_transaction();
            if *region == home && sim.now() >= writes_from {
                client.fire_write(Duration::ZERO);
            }
        }
        sim.sleep(rng.millis(5..=40)).await;
        if leader(sim, &sim.world()).is_some_and(|(later, _)| later > term) {
            end = end.min(sim.now() + aftermath);
        }
    }
    sim.world().network.heal(&links);
}

/// The hub that claims to lead the merger in the latest term.
fn leader(sim: &Sim, world: &World) -> Option<(u64, Peer)> {
    let claim = |peer| match world.status(peer)? {
        Status::Hub(hub) if hub.merger.leader == Some(peer) => Some((hub.merger.term, peer)),
        _ => None,
    };
    sim.plan.cluster.peers().filter_map(claim).max()
}
