//! The course of every run: bootstrap the cluster, run its scenario, and wait for it to converge.

use std::time::Duration;

use meridian_model::api::Call;
use meridian_model::durations::Scaled;
use meridian_model::{Peer, Region, Shard, StoreKind};
use meridian_protocol::status::Status;
use meridian_protocol::{AdminCommand, BootId, RegionHealth};
use meridian_replication::addressees_of_word;

use crate::clients::{self, probe};
use crate::faults::{Fault, Nemesis, Scope};
use crate::plan::{NetworkConditions, Scenario};
use crate::tasks::{Sim, TaskHandle};
use crate::world::{World, regions_of_nodes};
use crate::{
    busy_recovery, changes, disaster, fast_clocks, flood, fork, grey, operator, retention,
    rollback, snapshots,
};

/// What a cluster with nothing broken is given to settle down, however badly it was broken before.
pub(crate) const CONVERGENCE: Duration = Duration::from_secs(30);
const CALM: Duration = Duration::from_secs(4);
/// A single fault outlasts the longest stall that is allowed, so that waiting it out is a failure.
const LONG_FAULT: Duration = Duration::from_secs(5);
/// How long the probes go on after that, to see that the return stalls nobody either.
const RETURN: Duration = Duration::from_secs(2);

/// Runs the plan's scenario to its end.
pub(crate) async fn run(sim: &Sim) {
    sim.spawn(operator::attend(sim.clone()));
    let tasks = match sim.plan.scenario.clone() {
        Scenario::Calm => calm(sim),
        Scenario::Single(fault) => single(sim, fault).await,
        Scenario::Storm { faults, gap, length } => storm(sim, &faults, gap, length).await,
        Scenario::BusyRecovery { faults, write_bytes } => {
            busy_recovery::run(sim, &faults, write_bytes).await
        }
        Scenario::Measurement => unreachable!("a measurement brings its own script"),
        Scenario::Flood(flood) => return flood::run(sim, flood).await,
        Scenario::Disaster { faults } => disaster::run(sim, &faults).await,
        Scenario::Reshards => crate::reshards::run(sim).await,
        Scenario::Purges { .. } => crate::purges::run(sim).await,
        Scenario::Changes => changes::run(sim).await,
        Scenario::Retention { faults } => retention::run(sim, &faults).await,
        Scenario::Erosion => disaster::erosion(sim).await,
        Scenario::Restoration => disaster::restoration(sim).await,
        Scenario::Fork => fork::run(sim).await,
        Scenario::Rollback => return rollback::run(sim).await,
        Scenario::Snapshots(skew) => snapshots::run(sim, skew).await,
        Scenario::Grey(incident) => grey::run(sim, incident).await,
        Scenario::FastClocks { is_scattered } => return fast_clocks::run(sim, is_scattered).await,
    };
    sim.join(&tasks).await;
}

/// With every fault healed, all roles must reach the end of the log and return the right state.
pub(crate) async fn converge(sim: &Sim) {
    sim.world().network.conditions = NetworkConditions::default();
    sim.world().await_within("every role to reach the end of the log", CONVERGENCE);
    sim.until(has_converged).await;
    sim.world().await_within("every region to return its final state", CONVERGENCE);
    let read_final_state = |region| sim.spawn(probe::read_final_state(sim.clone(), region));
    sim.join(&sim.plan.cluster.regions().map(read_final_state).collect::<Vec<_>>()).await;
    sim.until(|world| world.oracle.is_current()).await;
}

pub(crate) async fn bootstrap(sim: &Sim) {
    sim.world().await_within("the cluster to be bootstrapped", CONVERGENCE);
    command(sim, sim.plan.cluster.peers(), AdminCommand::Bootstrap);
    sim.until(|world| all(sim, world, |status| status.trouble().is_none())).await;
    if sim.plan.import {
        let call = Call::Import { recipe: sim.rng().any().to_string() };
        let timeout = Duration::from_secs(2) + 2 * sim.plan.longest_round_trip();
        let gateway = sim.plan.cluster.peers().find(|peer| matches!(peer, Peer::Gateway { .. }));
        let gateway = gateway.expect("every region has a gateway");
        // Its first answer is taken to be lost.
        for _ in 0..2 {
            while sim.ask(gateway, call.clone(), timeout).await.is_none() {
                sim.sleep(Duration::from_millis(20)).await;
            }
        }
        sim.until(has_converged).await;
    }
}

/// What `meridian vouch` does.
pub(crate) fn vouch(sim: &Sim, region: Region) {
    let cluster = &sim.plan.cluster;
    let addressees = addressees_of_word(cluster, &operator::statuses(sim, &sim.world()), region);
    operator::vouch_for(sim, &addressees);
}

/// Sends each replica a command that names its boot.
pub(crate) fn command(
    sim: &Sim,
    peers: impl Iterator<Item = Peer>,
    command: fn(BootId) -> AdminCommand,
) {
    for peer in peers {
        let mut world = sim.world();
        let boot = world.status(peer).and_then(|status| Some(status.groups().next()?.boot));
        boot.into_iter().for_each(|boot| world.send_admin(peer, command(boot)));
    }
}

fn calm(sim: &Sim) -> Vec<TaskHandle> {
    let end = sim.now() + CALM;
    sim.world().await_within("the clients to finish", CALM + CONVERGENCE);
    let probe = |region| sim.spawn(probe::final_answers(sim.clone(), region, end, true));
    let mut tasks = clients::start(sim, end);
    tasks.extend(sim.plan.cluster.regions().map(probe));
    if sim.plan.tiny {
        return tasks;
    }
    let (reader, later) = (sim.spawn(probe::slow_reader(sim.clone())), sim.clone());
    vec![sim.spawn(async move {
        later.join(&tasks).await;
        later.world().await_within("the slow reader to finish", probe::LONG_THINK_TIME);
        later.join(&[reader]).await;
    })]
}

async fn single(sim: &Sim, fault: Fault) -> Vec<TaskHandle> {
    let (cluster, nemesis) = (&sim.plan.cluster, Nemesis::new(sim));
    let (warm_up, end) = (sim.rng().millis(200..=1_000), LONG_FAULT + RETURN);
    let mut tasks = clients::start(sim, sim.now() + warm_up + end);
    sim.sleep(warm_up).await;
    sim.world().await_within("the clients to finish", end + CONVERGENCE);
    let victim = nemesis.choose_victim();
    let home = regions_of_nodes(cluster)[victim];
    tasks.push(nemesis.inject(fault, victim, LONG_FAULT));
    let regional = [Fault::Crash, Fault::Pause, Fault::Isolate, Fault::OneWay]
        .map(|kind| kind(Scope::Region))
        .contains(&fault);
    let spare_store = cluster.regions().len() > 1
        || cluster.copies(home, StoreKind::Kv, Shard(0)).len() > 1 && fault != Fault::NodeLink;
    for region in cluster.regions().filter(|region| !regional || *region != home) {
        let probe = probe::final_answers(sim.clone(), region, sim.now() + end, spare_store);
        tasks.push(sim.spawn(probe));
    }
    if fault == Fault::Isolate(Scope::Region) {
        tasks.push(sim.spawn(probe::while_cut_off(sim.clone(), home, sim.now() + LONG_FAULT)));
    }
    tasks
}

pub(crate) async fn storm(
    sim: &Sim,
    faults: &[Fault],
    gap: Duration,
    length: Duration,
) -> Vec<TaskHandle> {
    let (nemesis, mut rng, end) = (Nemesis::new(sim), sim.rng(), sim.now() + length);
    sim.world()
        .await_within("the clients to finish, and bad disks to catch up", length + CONVERGENCE);
    let mut tasks = clients::start(sim, end + Duration::from_secs(1));
    loop {
        sim.sleep(gap.scaled(rng.within(0..=200) as f64 / 100.0)).await;
        let Some(left) = end.checked_sub(sim.now()) else { return tasks };
        let span = rng.up_to(Duration::from_secs(8)).min(left);
        tasks.push(nemesis.inject(rng.pick(faults), nemesis.choose_victim(), span));
    }
}

/// Every ack is in the log, and every role is healthy and has reached the log's end.
fn has_converged(world: &World) -> bool {
    let head = world.oracle.head();
    let is_done = |status: &Status| {
        let idle = match status {
            Status::Hub(hub) => hub.backlog == 0,
            Status::Stripe(stripe) => stripe.waiting == 0,
            Status::Store(store) => store.waiting == 0,
            Status::Gateway(gateway) => {
                gateway.waiting == 0 && gateway.health == RegionHealth::Open
            }
        };
        idle && status.trouble().is_none() && status.position() == head
    };
    world.oracle.unmerged().is_none()
        && world.cluster().peers().all(|it| world.status(it).is_some_and(is_done))
}

pub(crate) fn all(sim: &Sim, world: &World, holds: impl Fn(&Status) -> bool) -> bool {
    sim.plan.cluster.peers().all(|peer| world.status(peer).is_some_and(&holds))
}
