//! Archives trim their history and renew their bases within seconds, among faults. Then every
//! key-value store and index is lost, and must be replayed from what the archives have kept.

use std::time::Duration;

use meridian_model::Peer;
use meridian_model::api::Ack;
use meridian_model::cluster::Change;
use meridian_steward::Placement;

use crate::clients::Action;
use crate::faults::Fault;
use crate::plan::{Scenario, SimPlan};
use crate::rng::SimRng;
use crate::scenario::storm;
use crate::tasks::{Sim, TaskHandle};
use crate::world::Backup;

const GAP: Duration = Duration::from_millis(1_500);
const BEFORE_THE_LOSS: Duration = Duration::from_secs(12);
const AFTER_THE_LOSS: Duration = Duration::from_secs(4);

pub(crate) fn draw(rng: &mut SimRng) -> SimPlan {
    let mut plan = SimPlan::draw(rng);
    let reads = [Action::Read, Action::History, Action::Search, Action::Verify];
    plan.actions.extend([[Action::Write(Ack::Regional); 4], reads].concat());
    plan.tiny = true;
    let age = rng.chance(0.75).then(|| rng.millis(1_000..=9_000));
    set(&mut plan, age);
    plan.with_scenario(Scenario::Retention { faults: rng.some(&Fault::ALL, 0.3) })
}

pub(crate) fn set(plan: &mut SimPlan, age: Option<Duration>) {
    let mut amended = Placement::new(&plan.cluster, [], []);
    amended.apply(Change::SetRetention(age)).expect("any age may be set");
    plan.cluster = amended.cluster.into();
}

pub(crate) async fn run(sim: &Sim, faults: &[Fault]) -> Vec<TaskHandle> {
    sim.spawn(lose_replayable_stores(sim.clone()));
    storm(sim, faults, GAP, BEFORE_THE_LOSS + AFTER_THE_LOSS).await
}

async fn lose_replayable_stores(sim: Sim) {
    sim.sleep(BEFORE_THE_LOSS).await;
    sim.world().narrate(format_args!("FAULT every key-value store and index loses its disk"));
    let is_replayable = |it: &Peer| matches!(it, Peer::Store { kind, .. } if kind.is_replayable());
    for peer in sim.plan.cluster.peers().filter(is_replayable) {
        let mut world = sim.world();
        world.crash(peer);
        world.swap_disk(peer, Backup::default());
        world.restart(peer);
    }
}
