//! The cluster recovers from a storm, or from the loss of a region, while its clients go on.
//!
//! Other scenarios stop their clients before they wait for recovery. They would pass a replica that
//! never catches up with a log that grows, or a transfer that starts over whenever the log is trimmed.

use std::time::Duration;

use meridian_model::api::Ack;
use meridian_protocol::status::Status;

use crate::clients::probe;
use crate::disaster;
use crate::faults::{Fault, Nemesis};
use crate::load::SteadyLoad;
use crate::scenario::{self, CONVERGENCE};
use crate::tasks::{Sim, TaskHandle};

const STORM: Duration = Duration::from_secs(6);
const GAP: Duration = Duration::from_secs(1);
/// How long the probes go on, once every role has recovered.
const PROBING: Duration = Duration::from_secs(1);

/// With no `faults`, a region is destroyed and rebuilt.
pub(crate) async fn run(sim: &Sim, faults: &[Fault], write_bytes: u32) -> Vec<TaskHandle> {
    let (load, mut rng, cluster) = (SteadyLoad::new(sim), sim.rng(), &sim.plan.cluster);
    let mut tasks = Vec::new();
    for region in cluster.regions() {
        let ack = rng.pick(&[Ack::Regional, Ack::Global]);
        tasks.push(sim.spawn(load.clone().write(region, write_bytes, ack)));
        tasks.push(sim.spawn(load.clone().transact(region)));
    }
    if faults.is_empty() {
        sim.world().await_within("a region to be rebuilt under load", STORM + CONVERGENCE);
        sim.sleep(rng.up_to(STORM)).await;
        disaster::start_over(sim, Nemesis::new(sim).choose_victim()).await;
    } else {
        sim.join(&scenario::storm(sim, faults, GAP, STORM).await).await;
    }

    let head = sim.world().oracle.head();
    let has_recovered = |it: &Status| it.trouble().is_none() && it.position() >= head;
    sim.world().await_within("every role to recover under load", CONVERGENCE);
    sim.until(|world| scenario::all(sim, world, has_recovered)).await;
    sim.world().await_within("the clients to finish", PROBING + CONVERGENCE);
    let end = sim.now() + PROBING;
    let probe = |region| sim.spawn(probe::final_answers(sim.clone(), region, end, true));
    sim.join(&cluster.regions().map(probe).collect::<Vec<_>>()).await;
    load.stop();
    tasks
}
