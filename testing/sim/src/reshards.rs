//! An operator splits and merges shards, adds and drops indexes, and gives some of that up, all at
//! random, among the moves and faults of [`changes`]. Afterwards every new set must serve, and every
//! old one's folders must be gone.

use std::time::Duration;

use meridian_model::cluster::{Change, ChangeError};
use meridian_model::{IndexKind, Name, StoreKind};
use meridian_steward::Placement;

use crate::plan::{Scenario, SimPlan};
use crate::rng::SimRng;
use crate::tasks::{Sim, TaskHandle};
use crate::{changes, retention};

/// As long as the clients of [`changes`] run.
const LENGTH: Duration = Duration::from_secs(20);
const SETTLING: Duration = Duration::from_secs(120);
/// The clients' searches need some of these, and the rest change what a word finds.
const ATTRIBUTES: [&str; 5] = ["status", "carrier", "description", "weight", "holder"];

pub(crate) fn draw(rng: &mut SimRng) -> SimPlan {
    let mut plan = SimPlan::draw_changes(rng);
    retention::set(&mut plan, rng.chance(0.4).then(|| rng.millis(1_000..=9_000)));
    plan.with_scenario(Scenario::Reshards)
}

pub(crate) async fn run(sim: &Sim) -> Vec<TaskHandle> {
    let requests = sim.spawn(make_requests(sim.clone()));
    let tasks = changes::run(sim).await;
    sim.world().await_within("every new set of shards to take over", SETTLING);
    sim.join(&[requests]).await;
    // The final state is read with a search by word.
    while sim.world().cluster().eventual_set(StoreKind::Index).attributes.text.is_empty() {
        let (mut plan, first) = (Placement::new(&sim.world().cluster(), [], []), &sim.plan.cluster);
        if plan.build(StoreKind::Index, first.file().stripes, first.attributes().clone()).is_ok() {
            changes::propose(sim, plan, &mut sim.rng());
        }
        sim.sleep(Duration::from_secs(1)).await;
    }
    sim.until(|world| world.cluster().changing_sets().count() == 0 && !world.has_leftovers()).await;
    tasks
}

async fn make_requests(sim: Sim) {
    let (mut rng, end) = (sim.rng(), sim.now() + LENGTH);
    while sim.now() < end {
        sim.sleep(rng.millis(1..=5_000)).await;
        let mut plan = Placement::new(&sim.world().cluster(), [], []);
        for kind in rng.some(&StoreKind::ALL, 0.4) {
            // It is refused while the last one is under way.
            let _ = draw_request(&mut plan, kind, &mut rng);
        }
        changes::propose(&sim, plan, &mut rng);
    }
}

fn draw_request(
    plan: &mut Placement,
    kind: StoreKind,
    rng: &mut SimRng,
) -> Result<(), ChangeError> {
    if plan.cluster.building(kind).is_some() && rng.chance(0.15) {
        return plan.apply(Change::AbandonSet(kind));
    }
    let mut attributes = plan.cluster.serving(kind).attributes.clone();
    if kind == StoreKind::Index && rng.chance(0.7) {
        let (list, name) = (attributes.with_mut(rng.pick(&IndexKind::ALL)), rng.pick(&ATTRIBUTES));
        if !list.remove(name) {
            list.insert(Name::from(name));
        }
    }
    plan.build(kind, plan.cluster.file().stripes * rng.pick(&[1, 1, 2, 3]), attributes)
}
