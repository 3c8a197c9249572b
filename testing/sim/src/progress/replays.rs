//! Every key-value store and index is lost at once, and rebuilt from the archives under load.

use std::time::Duration;

use meridian_protocol::status::Status;

use super::*;
use crate::faults::{Fault, Nemesis, Scope};
use crate::world::{Backup, World};
use crate::{clients, measure};

/// Several times what a tiny budget keeps of the log.
const HISTORY: Duration = Duration::from_secs(8);

fn is_replayable(peer: Peer) -> bool {
    matches!(peer, Peer::Store { kind, .. } if kind.is_replayable())
}

/// The oracle checks every answer meanwhile, and every store's final state. Returns whether a replay
/// was interrupted, which it cannot be if the archive is so small that each takes one step.
fn lose_every_copy(seed: u64) -> bool {
    let mut plan = SimPlan::draw(&mut SimRng::new(seed));
    (plan.tiny, plan.import) = (true, seed.is_multiple_of(2));
    let ending = measure(seed, plan, async move |sim| {
        sim.world().await_within("the stores to be rebuilt", 2 * HISTORY + 2 * CONVERGENCE);
        let mut tasks = clients::start(sim, sim.now() + 2 * HISTORY);
        sim.sleep(HISTORY).await;
        let lost = crash(sim, is_replayable);
        lost.iter().for_each(|peer| sim.world().swap_disk(*peer, Backup::default()));
        restart(sim, &lost);
        let is_midway = |world: &World, peer| matches!(world.status(peer), Some(Status::Store(it)) if it.applied.destination().is_some());
        let is_rebuilt = |world: &World, peer| matches!(world.status(peer), Some(Status::Store(it)) if it.seedings > 0);
        let is_any_midway = |world: &World| lost.iter().any(|peer| is_midway(world, *peer));
        sim.until(|world| is_any_midway(world) || lost.iter().all(|it| is_rebuilt(world, *it)))
            .await;
        let is_interrupted = is_any_midway(&sim.world());
        restart(sim, &crash(sim, is_replayable));
        let faults = [Fault::Crash(Scope::Node), Fault::Pause(Scope::Node), Fault::NodeLink];
        let (nemesis, mut rng) = (Nemesis::new(sim), sim.rng());
        for _ in 0..4 {
            sim.sleep(rng.millis(0..=1_000)).await;
            let span = rng.millis(0..=4_000);
            tasks.push(nemesis.inject(rng.pick(&faults), nemesis.choose_victim(), span));
        }
        sim.join(&tasks).await;
        is_interrupted
    });
    ending.unwrap()
}

#[test]
fn every_key_value_store_and_index_is_rebuilt_from_the_archives() {
    assert_eq!((0..20).filter(|seed| lose_every_copy(*seed)).take(16).count(), 16);
}
