//! Promises 19 and 22, as stories that no seed is likely to draw.
//!
//! [`crate::grey`] strikes a healthy cluster all at once. Here the logs have a history, the load
//! stays on, and links may have a bandwidth.

mod backlogs;
mod bursts;
mod cadence;
mod catching_up;
mod congestion;
mod library;
mod lone_node;
mod long_cuts;
mod lost_positions;
mod noisy_chains;
mod noisy_fleet;
mod noisy_load;
mod noisy_rejoin;
mod rebuilds;
mod recovery;
mod replays;
mod resends;
mod resharded;
mod returns;
mod slow_machines;
mod tails;
mod texts;
mod two_regions;
mod watches;
mod wipes;

use std::time::Duration;

use meridian_model::api::Ack;
use meridian_model::cluster::{NodeConfig, RoleName};
use meridian_model::{Lane, Peer, Region, Stripe};

use crate::clients::probe::{RequiredService, held_to};
use crate::grey::Incident;
use crate::plan::{SimPlan, complete, demo_file};
use crate::rng::SimRng;
use crate::scenario::CONVERGENCE;
use crate::tasks::Sim;
use crate::world::{Link, NodeIndex, both_ways};

const EAST: Region = Region(0);
const CENTRAL: Region = Region(1);
const WEST: Region = Region(2);

/// The demo's regions, with each replica on a node of its own.
fn spread_out() -> SimPlan {
    SimPlan::for_incident(Incident::AllDistant, &mut SimRng::new(1))
}

/// The demo, with this role on a fourth machine in each region, and on no other.
fn with_own_machine(role: RoleName) -> SimPlan {
    let mut file = demo_file(1);
    file.nodes.iter_mut().for_each(|node| node.roles.retain(|it| *it != role));
    let beside = |first: &NodeConfig| NodeConfig {
        name: format!("{}-4", first.region),
        roles: vec![role],
        ..first.clone()
    };
    let added = Vec::from_iter(file.nodes.iter().step_by(3).map(beside));
    file.nodes.extend(added);
    SimPlan::quiet(complete(file))
}

/// The story begins once the merger's leadership has moved to the best region.
fn tell(seed: u64, plan: SimPlan, story: impl AsyncFnOnce(&Sim) + 'static) {
    let ending = crate::measure(seed, plan, async move |sim| {
        sim.world().await_within("the story to end", 6 * CONVERGENCE);
        sim.sleep(Duration::from_secs(3) + 4 * sim.plan.longest_round_trip()).await;
        story(sim).await;
    });
    ending.unwrap();
}

/// The longest stall that promise 19 allows.
fn bound(sim: &Sim) -> Duration {
    sim.plan.longest_stall()
}

/// For as long as the bound, no call that these regions are sent takes longer than that.
async fn go_on(sim: &Sim, regions: &[Region]) {
    let (end, mut probes) = (sim.now() + bound(sim), Vec::new());
    for gateway in regions.iter().map(|region| gateway(sim, *region)) {
        let writes = [Ack::Regional, Ack::Global].map(RequiredService::Writes);
        for service in writes.into_iter().chain([RequiredService::Transactions]) {
            probes.push(sim.spawn(held_to(sim.clone(), gateway, service, bound(sim), end)));
        }
    }
    sim.join(&probes).await;
}

/// The region commits a transaction before long.
async fn opens(sim: &Sim, region: Region) {
    let (gateway, end) = (gateway(sim, region), sim.now() + Duration::from_millis(1));
    held_to(sim.clone(), gateway, RequiredService::Transactions, CONVERGENCE, end).await;
}

fn gateway(sim: &Sim, region: Region) -> Peer {
    sim.plan.cluster.gateways(region)[0]
}

fn hub(region: Region, lane: u8) -> Peer {
    Peer::Hub { region, lane: Lane(lane % 3) }
}

fn replica(region: Region, lane: u8) -> Peer {
    Peer::Stripe { region, stripe: Stripe(0), lane: Lane(lane % 3) }
}

fn is_replica(peer: Peer) -> bool {
    matches!(peer, Peer::Stripe { .. })
}

fn peers(sim: &Sim, is_wanted: impl Fn(Peer) -> bool) -> Vec<Peer> {
    sim.plan.cluster.peers().filter(|peer| is_wanted(*peer)).collect()
}

fn nodes(sim: &Sim, is_wanted: impl Fn(Peer) -> bool) -> Vec<NodeIndex> {
    let hosts = |node: &NodeIndex| sim.plan.cluster.hosted_by(*node).any(&is_wanted);
    (0..sim.plan.cluster.nodes().len()).filter(hosts).collect()
}

/// Between a region and the others, both ways.
fn links_abroad(sim: &Sim, region: Region) -> Vec<Link> {
    both_ways(&nodes(sim, |it| it.region() == region), &nodes(sim, |it| it.region() != region))
}

/// Returns the roles that are now down.
fn crash(sim: &Sim, is_lost: impl Fn(Peer) -> bool) -> Vec<Peer> {
    let lost = peers(sim, is_lost);
    lost.iter().for_each(|peer| sim.world().crash(*peer));
    lost
}

fn restart(sim: &Sim, down: &[Peer]) {
    down.iter().for_each(|peer| sim.world().restart(*peer));
}

fn starve(sim: &Sim, peers: &[Peer], of: Option<Region>) {
    peers.iter().for_each(|peer| sim.world().starve(*peer, of));
}
