//! One machine dies or freezes under a stream of cold transactions, to measure their latency.
//!
//! Gateways keep running, since failing over between them is up to the client, which is not simulated.

use std::collections::BTreeSet;
use std::time::Duration;

use meridian_model::Peer;
use meridian_model::api::Ack;
use meridian_protocol::AdminCommand;
use meridian_protocol::status::Status;

use crate::load::SteadyLoad;
use crate::tasks::Sim;
use crate::world::World;

/// The merger's leadership takes a moment to find the best region.
const WARM_UP: Duration = Duration::from_millis(2_500);
const AFTERMATH: Duration = Duration::from_millis(1_500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailedMachine {
    /// One of nine that each run a lane's hub and stripe replicas, and so may lead several groups.
    Lane(usize),
    /// One of 24 that run stripe replicas and stores, beside nine that are only hubs.
    Worker(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutageKind {
    /// It dies in silence, as when it loses power.
    Kill,
    /// Its process dies, and its connections are closed.
    Exit,
    Pause(Duration),
    /// It hands over every group that it leads.
    Resign,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outage {
    pub machine: FailedMachine,
    pub kind: OutageKind,
    /// With no load, leaders are heard only at their heartbeats.
    pub is_busy: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FailoverResult {
    /// From a transaction's read to its verdict, in any region.
    pub longest_latency: Duration,
    /// In all groups together.
    pub elections: u64,
}

pub(crate) async fn run(sim: &Sim, outage: Outage) -> FailoverResult {
    let (cluster, load) = (&sim.plan.cluster, SteadyLoad::new(sim));
    sim.world().await_within("the outage to end", 4 * (WARM_UP + AFTERMATH));
    sim.sleep(WARM_UP).await;
    let (host, ack) = match outage.machine {
        FailedMachine::Lane(nth) => (hosts(sim, true).nth(nth), Ack::Regional),
        FailedMachine::Worker(nth) => (hosts(sim, false).nth(nth), Ack::Global),
    };
    let mut tasks = Vec::new();
    for region in cluster.regions().filter(|_| outage.is_busy) {
        tasks.extend([
            sim.spawn(load.clone().write(region, 8, ack)),
            sim.spawn(load.clone().transact(region)),
        ]);
    }
    sim.sleep(sim.rng().millis(300..=400)).await;

    let on_machine = |inject: fn(&mut World, Peer)| {
        let peers = cluster.hosted_by(host.expect("there are that many"));
        let failing = peers.filter(|peer| !matches!(peer, Peer::Gateway { .. }));
        failing.for_each(|peer| inject(&mut sim.world(), peer));
    };
    let leaders_before = leaders(sim);
    match outage.kind {
        OutageKind::Kill | OutageKind::Exit => {
            on_machine(if outage.kind == OutageKind::Exit { World::kill } else { World::crash });
            sim.sleep(AFTERMATH).await;
            on_machine(World::restart);
        }
        OutageKind::Pause(length) => {
            on_machine(World::pause);
            sim.sleep(length).await;
            on_machine(World::resume);
        }
        OutageKind::Resign => {
            on_machine(|world, peer| world.send_admin(peer, AdminCommand::StepDown))
        }
    }
    sim.sleep(AFTERMATH).await;
    load.stop();
    sim.join(&tasks).await;

    let longest_latency = load.latencies(Duration::ZERO..sim.now()).pop().unwrap_or_default();
    let elections = leaders_before.difference(&leaders(sim)).count() as u64;
    FailoverResult { longest_latency, elections }
}

/// The machines that run a hub, or those that do not.
fn hosts(sim: &Sim, with_hub: bool) -> impl Iterator<Item = usize> {
    let cluster = &sim.plan.cluster;
    let has_hub = |node| cluster.hosted_by(node).any(|peer| matches!(peer, Peer::Hub { .. }));
    (0..cluster.nodes().len()).filter(move |node| has_hub(*node) == with_hub)
}

/// Every leader, with the index of the group that it leads and its term.
pub(crate) fn leaders(sim: &Sim) -> BTreeSet<(Peer, usize, u64)> {
    let world = sim.world();
    let led_by = |peer| {
        let groups = world.status(peer).into_iter().flat_map(Status::groups).enumerate();
        let led = groups.filter(move |(_, group)| group.leader == Some(peer));
        led.map(move |(nth, group)| (peer, nth, group.term))
    };
    sim.plan.cluster.peers().flat_map(led_by).collect()
}
