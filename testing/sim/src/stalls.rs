//! Every machine freezes now and then for some milliseconds, as those of a crowded host do, to
//! measure the latency of uncontended transactions.
//!
//! Gateways keep running, since failing over between them is up to the client, which is not simulated.

use std::time::Duration;

use meridian_model::Peer;
use meridian_model::api::Ack;
use meridian_model::durations::Scaled;

use crate::faults::Nemesis;
use crate::load::SteadyLoad;
use crate::tasks::{Sim, TaskHandle};
use crate::world::{NodeIndex, World};

/// The merger's leadership takes a moment to find the best region.
const WARM_UP: Duration = Duration::from_millis(2_500);
const LENGTH: Duration = Duration::from_secs(10);
/// Each machine is frozen for 10 to 50 ms at a time, and for a fiftieth of its time in all.
const STALL_MS: (u64, u64) = (10, 50);
const SHARE: f64 = 0.02;

/// One region's latencies, each list sorted.
#[derive(Clone, Debug, Default)]
pub struct RegionLatencies {
    pub reads: Vec<Duration>,
    /// From the read to the verdict.
    pub transactions: Vec<Duration>,
}

pub(crate) async fn run(sim: &Sim) -> Vec<RegionLatencies> {
    let (cluster, whole) = (&sim.plan.cluster, SteadyLoad::new(sim));
    sim.world().await_within("the stalls to end", 2 * (WARM_UP + LENGTH));
    sim.sleep(WARM_UP).await;
    let span = sim.now()..sim.now() + LENGTH;
    let stall = |node| sim.spawn(stall_until(sim.clone(), node, span.end));
    let mut tasks: Vec<TaskHandle> = (0..cluster.nodes().len()).map(stall).collect();
    let loads: Vec<SteadyLoad> = cluster.regions().map(|_| whole.apart()).collect();
    for (region, load) in cluster.regions().zip(&loads) {
        tasks.push(sim.spawn(load.clone().write(region, 8, Ack::Global)));
        tasks.push(sim.spawn(load.clone().transact(region)));
    }
    sim.sleep(LENGTH).await;
    whole.stop();
    sim.join(&tasks).await;

    let latencies = |load: &SteadyLoad| RegionLatencies {
        reads: load.reads(),
        transactions: load.latencies(span.clone()),
    };
    loads.iter().map(latencies).collect()
}

async fn stall_until(sim: Sim, node: NodeIndex, end: Duration) {
    let (mut rng, nemesis, (least, most)) = (sim.rng(), Nemesis::new(&sim), STALL_MS);
    let freezes = |peer: &Peer| !matches!(peer, Peer::Gateway { .. });
    let peers: Vec<Peer> = sim.plan.cluster.hosted_by(node).filter(freezes).collect();
    let mean_gap = Duration::from_millis((least + most) / 2).scaled((1.0 - SHARE) / SHARE);
    loop {
        let gap = mean_gap.scaled(-(1.0 - rng.fraction()).ln());
        if sim.now() + gap >= end {
            return;
        }
        sim.sleep(gap).await;
        nemesis.hold(&peers, rng.millis(least..=most), World::pause, World::resume).await;
    }
}
